package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuotaTest {
  private final Quota limiter =
      new Quota(/* tokensPerSecond= */ 10, /* burstTokens= */ 20, /* maxSources= */ 2);

  @Test
  void eachSourceHasItsOwnBurstAndRate() {
    assertThat(limiter.tryAcquire(1, 21, 0)).isFalse();
    assertThat(limiter.tryAcquire(1, 20, 0)).isTrue();
    assertThat(limiter.tryAcquire(2, 20, 0)).isTrue();
    assertThat(limiter.tryAcquire(1, 1, 99)).isFalse();
    assertThat(limiter.tryAcquire(1, 1, 100)).isTrue();
  }

  @Test
  void chargeAboveTheBalanceBlocksTheSourceUntilItIsRefilled() {
    limiter.chargeTokens(1, 30, 0);
    assertThat(limiter.tryAcquire(1, 1, 1_099)).isFalse();
    assertThat(limiter.tryAcquire(1, 1, 1_100)).isTrue();
  }

  @Test
  void onlyTheLeastRecentSourceIsForgotten() {
    for (long source = 1; source <= 3; source++) {
      limiter.chargeTokens(source, 20, 0);
    }
    assertThat(limiter.tryAcquire(2, 1, 0)).isFalse();
    assertThat(limiter.tryAcquire(1, 20, 0)).isTrue();
  }
}
