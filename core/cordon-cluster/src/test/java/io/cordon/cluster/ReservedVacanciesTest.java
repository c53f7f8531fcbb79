package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.InvalidMessageException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a group of seven, the domains of ranks 0, 1, 2, 9 and 10 are hostile and ready at once. */
class ReservedVacanciesTest {
  private LogDriver driver;
  private List<Integer> ranking;
  private List<Integer> hostileDomains;

  @Test
  void resigningToAdmitAWorseRankedDomainGainsNoMember() throws InvalidMessageException {
    startWithSlowCorrectTransfers();
    loseCorrectMembers(2);
    driver
        .getPayload(ranking.getFirst())
        .addResignedReplicaIds(driver.getMembers(0).getFirst().getReplicaId());

    assertThat(measureMaxHostileCount(19_000)).isEqualTo(3);
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(9));
  }

  @Test
  void aSlowSubstituteForADrainingMemberIsNotOvertaken() throws InvalidMessageException {
    startWithSlowCorrectTransfers();
    hostileDomains = Stream.of(0, 1, 2, 8).map(ranking::get).toList();
    driver
        .getPayload(ranking.get(6))
        .addDrainRequestsBuilder()
        .setHost(ranking.get(6))
        .setDraining(true);

    assertThat(measureMaxHostileCount(14_000)).isEqualTo(3);
  }

  /** After three losses, the first seven domains have the ranks 0 to 3 and 7 to 9. */
  @Test
  void aHostileDomainWithinItsRankRestoresAQuorumAndTheNextOneWaits()
      throws InvalidMessageException {
    startWithSlowCorrectTransfers();
    loseCorrectMembers(3);

    assertThat(measureMaxHostileCount(19_000)).isEqualTo(4);
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(9)).doesNotContain(ranking.get(10));
  }

  @Test
  @ExpectedFailure(
      reason = "A group without a quorum admits ready candidates after one attempt",
      messagePattern = "most hostile members in a view.*4.*3")
  void aGroupWithoutAQuorumGainsNoHostileMemberBeyondItsRank() throws InvalidMessageException {
    startWithSlowCorrectTransfers();
    hostileDomains = Stream.of(0, 1, 2, 10, 11).map(ranking::get).toList();
    loseCorrectMembers(3);

    assertThat(measureMaxHostileCount(12_000))
        .as("most hostile members in a view")
        .isLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 13})
  void falseProgressReportsDelayAReplacementUntilTheEndOfTheFourthAttemptAtMost(int hostileCount)
      throws InvalidMessageException {
    driver = LogDriver.startGroupWithLearners(40, 1, 7, 0);
    ranking = driver.getRanking(0);
    hostileDomains = ranking.subList(7, 7 + hostileCount);
    driver.joinFilter = candidate -> !hostileDomains.contains(candidate.getDomain());
    driver.progressFilter = _ -> true;
    driver.transferMs = 3_000;
    loseCorrectMembers(1);

    assertThat(driver.runUntil(() -> driver.getMembers(0).size() == 7, 30_000))
        .isLessThanOrEqualTo(20_100);
  }

  private void startWithSlowCorrectTransfers() throws InvalidMessageException {
    driver = LogDriver.startGroupWithLearners(16, 1, 7, 0);
    ranking = driver.getRanking(0);
    hostileDomains = Stream.of(0, 1, 2, 9, 10).map(ranking::get).toList();
    // A domain that has resigned delays its join until a worse-ranked one is a member.
    driver.joinFilter =
        candidate ->
            hostileDomains.contains(candidate.getDomain())
                && (candidate.getDomain() != ranking.getFirst()
                    || driver.getMemberDomains(0).contains(ranking.get(9)));
    driver.progressFilter = _ -> true;
  }

  private void loseCorrectMembers(int lostCount) {
    driver.silentDomains.addAll(ranking.subList(7 - lostCount, 7));
    driver.runUntil(() -> driver.getMembers(0).size() == 7 - lostCount, 10_000);
  }

  private long measureMaxHostileCount(long durationMs) {
    long maxCount = 0;
    for (long endMs = driver.logTimeMs + durationMs; driver.logTimeMs < endMs; ) {
      driver.applyCommit();
      maxCount =
          Math.max(
              maxCount,
              driver.getMemberDomains(0).stream().filter(hostileDomains::contains).count());
    }
    return maxCount;
  }
}
