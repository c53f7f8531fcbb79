package io.cordon.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
  private final ElectionTimeout timeout = new ElectionTimeout();

  @Test
  void aLongSilenceEveryTwoSecondsLeavesTheMinimum() {
    for (int i = 0; i < 100; i++) {
      runGaps(1, 80);
      assertThat(timeout.getTicks()).isEqualTo(ElectionTimeout.MIN_TICKS);
    }
  }

  @Test
  void lateHeartbeatsRaiseItToTheMaximumAndPunctualOnesRestoreIt() {
    runGaps(30, 7);
    assertThat(timeout.getTicks()).isEqualTo(ElectionTimeout.MAX_TICKS);
    runGaps(230, 3);
    assertThat(timeout.getTicks()).isEqualTo(ElectionTimeout.MIN_TICKS);
  }

  private void runGaps(int gapCount, int ticksPerGap) {
    for (int gap = 0; gap < gapCount; gap++) {
      for (int tick = 0; tick < ticksPerGap; tick++) {
        timeout.onTick();
      }
      timeout.recordGap(ticksPerGap);
    }
  }
}
