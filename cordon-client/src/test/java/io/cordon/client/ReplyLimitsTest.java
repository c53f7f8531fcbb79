package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplyLimitsTest {
  private final ReplyLimits limits = new ReplyLimits(/* objectCount= */ 300);

  @Test
  void hostileDomainsCannotRaiseTheLimit() {
    for (int attempt = 0; attempt < 100; attempt++) {
      limits.recordExcess(attempt % 13, 30 << 20, /* maxFaulty= */ 13);
    }

    assertThat(limits.isWithinCommonLimit(2 << 20)).isFalse();
  }

  @Test
  void limitFollowsTheSizeThatOneCorrectDomainAnnounces() {
    for (int domain = 0; domain < 13; domain++) {
      limits.recordExcess(domain, 30 << 20, /* maxFaulty= */ 13);
    }
    limits.recordExcess(13, 2 << 20, /* maxFaulty= */ 13);

    assertThat(limits.isWithinCommonLimit(4 << 20)).isTrue();
    assertThat(limits.isWithinCommonLimit(5 << 20)).isFalse();
  }
}
