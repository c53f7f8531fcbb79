package io.cordon.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RedundancyChargesTest {
  private final RedundancyCharges charges = new RedundancyCharges();

  @Test
  void replaysBeyondTheRecentVolumePayForTheirSize() {
    IntStream.range(0, 10_000).forEach(_ -> charges.recordUsefulBatch(1));

    assertThat(IntStream.range(0, 4).map(_ -> charges.chargeBatch(64)))
        .containsExactly(3, 3, 16, 16);
  }

  @Test
  void repeatingFiftyRoundsOfABusyShardCostsOnlyTheMinimum() {
    IntStream.range(0, 200).forEach(_ -> charges.recordUsefulBatch(32));

    assertThat(IntStream.range(0, 25).map(_ -> charges.chargeBatch(64))).containsOnly(3);
  }
}
