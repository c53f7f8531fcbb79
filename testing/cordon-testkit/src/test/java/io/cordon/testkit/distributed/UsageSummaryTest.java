package io.cordon.testkit.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.testkit.report.ProcessUsage;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageSummaryTest {
  private static final double MIB = 1 << 20;

  @Test
  void countsOnlyThePartOfEachIntervalInsideTheWindow() {
    ProcessUsage usage =
        new UsageSummary(
                List.of(
                    createSample(4_000, "a", 14),
                    createSample(0, "a", 10),
                    createSample(0, "b", 5),
                    createSample(4_000, "b", 7)))
            .computeUsage(1_000, 3_000);
    assertThat(usage.cpuUs()).isEqualTo(3_000_000);
    assertThat(usage.signatureVerifications()).isEqualTo(300);
    assertThat(usage.maxRssMib()).isEqualTo(9);
    assertThat(usage.samples()).hasSize(2).containsOnly(new ProcessUsage.Sample(8, 16, 1, 2));
  }

  @Test
  void countsARestartedProcessFromZero() {
    ProcessUsage usage =
        new UsageSummary(List.of(createSample(0, "a", 50), createSample(20_000, "a", 2)))
            .computeUsage(0, 20_000);
    assertThat(usage.cpuUs()).isEqualTo(2_000_000);
    assertThat(usage.samples().get(9).totalRssMib()).isEqualTo(8);
    assertThat(usage.samples().get(10).totalRssMib()).isZero();
  }

  private static UsageSample createSample(long timeMs, String host, double cpuSeconds) {
    return new UsageSample(timeMs, host, cpuSeconds, 100 * cpuSeconds, 8 * MIB, 9 * MIB, MIB);
  }
}
