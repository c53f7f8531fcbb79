package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenBucketTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 50, 99, 3_650})
  void theHighestRateRefillsToTheCapacityAfterAnyIdleTime(int idleDays) {
    TokenBucket bucket = new TokenBucket(Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
    bucket.chargeTokens(2L * Integer.MAX_VALUE);
    long nowMs = Duration.ofDays(idleDays).toMillis();

    assertThat(bucket.tryAcquire(Integer.MAX_VALUE, nowMs)).isTrue();
    assertThat(bucket.tryAcquire(1, nowMs)).isFalse();
  }
}
