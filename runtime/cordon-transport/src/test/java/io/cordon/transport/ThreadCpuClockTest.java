package io.cordon.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ThreadCpuClockTest {
  private long monotonicNs = -5_000_000;
  private long cpuNs;
  private int systemCallCount;
  private final ThreadCpuClock clock =
      new ThreadCpuClock(
          () -> monotonicNs,
          () -> {
            systemCallCount++;
            return cpuNs;
          });

  @Test
  void theErrorStaysBoundedAcrossPreemptionsAndMostReadingsNeedNoSystemCall() {
    SplittableRandom random = new SplittableRandom(1);
    long previousNs = 0;
    for (int index = 0; index < 10_000; index++) {
      long runNs = random.nextLong(30_000);
      cpuNs += runNs;
      monotonicNs += runNs + (random.nextInt(10) == 0 ? random.nextLong(500_000) : 0);

      long timeNs = clock.getTimeNs();

      assertThat(timeNs)
          .isBetween(Math.max(previousNs, cpuNs), cpuNs + ThreadCpuClock.MAX_ERROR_NS);
      previousNs = timeNs;
    }
    assertThat(systemCallCount).isLessThan(2_000);
  }
}
