package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundBucketTest {
  private final RoundBucket bucket = new RoundBucket(/* capacity= */ 6, /* reserveCapacity= */ 9);

  @Test
  void theReservePaysAtMostTheAllowedCountAndItsCapacity() {
    bucket.takeTokens(1, /* round= */ 0);
    assertThat(bucket.getTokenCount(0)).isEqualTo(5);
    bucket.takeTokens(5, /* round= */ 0, /* maxReserveCount= */ 3);
    assertThat(bucket.getTokenCount(0)).isEqualTo(3);
    bucket.takeTokens(10, /* round= */ 0, /* maxReserveCount= */ 10);
    assertThat(bucket.getTokenCount(0)).isEqualTo(-1);
  }

  @Test
  void onlyTokensBeyondTheCapacityRefillTheReserve() {
    bucket.takeTokens(15, /* round= */ 0, /* maxReserveCount= */ 15);
    bucket.takeTokens(6, /* round= */ 6, /* maxReserveCount= */ 6);
    assertThat(bucket.getTokenCount(6)).isZero();
    bucket.takeTokens(3, /* round= */ 14, /* maxReserveCount= */ 3);
    assertThat(bucket.getTokenCount(14)).isEqualTo(5);
  }
}
