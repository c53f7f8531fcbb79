package io.cordon.consensus.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LinkTimeoutTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a slow reply raises nothing, 0, 4000, 1048576, 300",
    "a fast page undoes all timeouts, 13, 10, 1048576, 300",
    "a slow page sets twice its latency, 13, 1400, 1048576, 2800",
    "a small reply halves the maximum, 13, 10, 1000, 2400"
  })
  void aUsefulSessionOnlyLowersTheTimeout(
      String description, int timeoutCount, long latencyMs, int replyBytes, long expectedMs) {
    LinkTimeout timeout = new LinkTimeout();
    for (int index = 0; index < timeoutCount; index++) {
      timeout.recordTimeout();
    }

    timeout.recordUsefulSession(latencyMs, replyBytes);

    assertThat(timeout.getTimeoutMs()).as(description).isEqualTo(expectedMs);
  }

  @Test
  void aRaisedTimeoutOutlastsAGapInTheClaimsButNotTheLag() {
    LinkTimeout timeout = new LinkTimeout();
    timeout.recordTick(/* isCorrectDomainAhead= */ true, 0);
    timeout.recordTimeout();

    timeout.recordTick(/* isCorrectDomainAhead= */ false, 4_000);
    assertThat(timeout.getTimeoutMs()).isEqualTo(600);

    timeout.recordTimeout();
    timeout.recordTick(/* isCorrectDomainAhead= */ false, 5_000);
    assertThat(timeout.getTimeoutMs()).isEqualTo(300);
  }
}
