package io.cordon.client.changefeed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FeedOptionsTest {
  @Test
  void readsThatStartTogetherAreSpreadOverTheIntervalAndKeepIt() {
    int[] readCountsByDecile = new int[10];
    for (int object = 0; object < 300; object++) {
      long readMs = FeedOptions.FOLLOW.computeNextReadMs(object, 300, -7_123);
      readCountsByDecile[Math.floorMod(readMs, 1_000) / 100]++;
      assertThat(FeedOptions.FOLLOW.computeNextReadMs(object, 300, readMs + FeedReader.TICK_MS))
          .isEqualTo(readMs + 1_000);
    }
    assertThat(readCountsByDecile).containsOnly(30);
  }
}
