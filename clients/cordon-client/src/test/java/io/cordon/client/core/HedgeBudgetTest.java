package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgeBudgetTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 50})
  void hedgesAreAFractionOfTheBatchesWhateverTheirSize(int batchSize) {
    HedgePolicy policy = new HedgePolicy(0);
    int batchCount = 10_000;
    int hedgeCount = 0;
    for (long nowMs = 0; nowMs < batchCount; nowMs++) {
      for (int index = 0; index < batchSize; index++) {
        policy.recordReceipt(batchSize, nowMs);
        hedgeCount += policy.tryAcquireHedge(nowMs) ? 1 : 0;
      }
    }

    assertThat(hedgeCount).isBetween(batchCount / 10, batchCount / 5);
  }
}
