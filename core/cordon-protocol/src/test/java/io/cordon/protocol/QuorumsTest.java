package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuorumsTest {
  @Test
  void groupQuorumIsMoreThanTwoThirds() {
    assertThat(IntStream.of(4, 5, 6, 7, 20).map(Quorums::getGroupQuorum))
        .containsExactly(3, 4, 5, 5, 14);
  }

  @Test
  void twoDomainQuorumsShareOneCorrectDomain() {
    for (int domainCount = 1; domainCount <= Limits.MAX_DOMAINS; domainCount++) {
      int maxFaulty = Quorums.getMaxFaulty(domainCount);
      assertThat(3 * maxFaulty).isBetween(domainCount - 3, domainCount - 1);
      assertThat(2 * Quorums.getDomainQuorum(domainCount) - domainCount).isGreaterThan(maxFaulty);
    }
  }
}
