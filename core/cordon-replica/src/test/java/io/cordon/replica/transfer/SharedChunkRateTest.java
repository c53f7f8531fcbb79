package io.cordon.replica.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedChunkRateTest {
  private static final long LARGE_COST_MS = 100;
  private static final long DURATION_MS = 10_000;

  private final SharedChunkRate rate = new SharedChunkRate(/* burstMs= */ 0);

  @Test
  void aTurnOfASmallChunkAdmitsNoLargeChunkAboveTheRate() {
    long servedCostMs = 0;
    for (long nowMs = 0; nowMs < DURATION_MS; nowMs++) {
      rate.requestTurn(/* domain= */ 0, /* costMs= */ 1, nowMs);
      if (rate.requestTurn(/* domain= */ 0, LARGE_COST_MS, nowMs)) {
        rate.chargeChunk(/* domain= */ 0, LARGE_COST_MS, nowMs);
        servedCostMs += LARGE_COST_MS;
      }
    }

    assertThat(servedCostMs).isBetween(DURATION_MS * 9 / 10, DURATION_MS * 11 / 10);
  }

  @Test
  void aDomainWithSmallAndLargeChunksGetsATurnForTheLargeOne() {
    rate.chargeChunk(/* domain= */ 0, /* costMs= */ 1_000, /* nowMs= */ 0);
    assertThat(rate.requestTurn(/* domain= */ 1, /* costMs= */ 1, /* nowMs= */ 0)).isFalse();

    assertThat(rate.requestTurn(/* domain= */ 1, LARGE_COST_MS, 2 * LARGE_COST_MS - 1)).isFalse();
    assertThat(rate.requestTurn(/* domain= */ 1, LARGE_COST_MS, 2 * LARGE_COST_MS)).isTrue();
  }
}
