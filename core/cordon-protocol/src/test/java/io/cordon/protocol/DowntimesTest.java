package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Downtime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DowntimesTest {
  private static final List<Downtime> DOWNTIMES =
      List.of(
          Downtime.newBuilder().setStartMs(100).setEndMs(200).build(),
          Downtime.newBuilder().setStartMs(205).setEndMs(300).build());

  @ParameterizedTest
  @CsvSource({"300, 95", "305, 200", "309, 204", "310, 300", "400, 390"})
  void onlyTheDowntimesWithinTheIntervalExtendIt(long logTimeMs, long expectedTimeMs) {
    assertThat(Downtimes.subtractUptime(logTimeMs, 10, DOWNTIMES)).isEqualTo(expectedTimeMs);
  }

  @Test
  void aFullListKeepsTheDurationOfItsOldestDowntime() {
    List<Downtime> downtimes = Downtimes.appendDowntime(List.of(), 100, 1_000);
    for (long startMs = 1_010; startMs < 1_410; startMs += 20) {
      downtimes = Downtimes.appendDowntime(downtimes, startMs, startMs + 10);
    }

    assertThat(downtimes).hasSize(16);
    assertThat(Downtimes.subtractUptime(1_400, 250, downtimes)).isEqualTo(50);
  }
}
