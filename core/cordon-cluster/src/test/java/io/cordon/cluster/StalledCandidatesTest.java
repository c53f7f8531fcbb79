package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five domains of three hosts hold a group of four, so only the spare's domain is free. */
class StalledCandidatesTest {
  private final LogDriver driver = LogDriver.startGroupWithIncompleteLearner(5, 3, 4);
  private final Member spare = listCandidates().getFirst();

  @Test
  void aVacancyIsFilledOnAnotherHostOfTheDomain() {
    driver.joinFilter = candidate -> candidate.getHost() != spare.getHost();
    convictMember();

    driver.runUntil(() -> driver.getMembers(0).size() == 4, 11_000);

    assertThat(driver.getMemberDomains(0)).contains(spare.getDomain());
    assertThat(driver.machine.listIneligibleDomains(0)).isEmpty();
  }

  @Test
  void theValidatorsHostIsTriedLast() {
    int validator = driver.clusterState.getRoster().getStandbys(spare.getDomain()).getFirst();
    driver.joinFilter = candidate -> candidate.getHost() == validator;
    convictMember();

    assertThat(driver.runUntil(() -> driver.getMembers(0).size() == 4, 21_000))
        .isGreaterThan(20_000);
  }

  @Test
  void aCandidateThatReportsProgressStaysOnItsHost() {
    driver.joinFilter = _ -> false;
    convictMember();

    for (int reportCount = 0; reportCount < 60; reportCount++) {
      driver.getPayload(spare.getDomain()).addJoinsBuilder().setReplicaId(spare.getReplicaId());
      driver.runFor(2_000);
    }

    assertThat(listCandidates()).containsExactly(spare);
  }

  @Test
  void anExpiredSpareMovesToAnotherHost() {
    driver.joinFilter = candidate -> candidate.getHost() != spare.getHost();

    driver.records.clear();
    driver.runFor(200_000);

    assertThat(driver.listRecordsExceptCompletions())
        .as("a cancellation and a placement")
        .hasSize(2);
    assertThat(listCandidates())
        .singleElement()
        .matches(successor -> successor.getHost() != spare.getHost());
  }

  @Test
  void theTimeoutDoublesWhenEveryHostHasBeenTried() {
    driver.joinFilter = _ -> false;
    convictMember();
    driver.records.clear();

    driver.runFor(320_000);

    // Two moves each after 10, 20, 40 and 80 s, and the first host's own 10 s.
    assertThat(driver.records.stream().filter(ManagementRecord::hasCandidateChange)).hasSize(2 * 9);
  }

  private void convictMember() {
    driver.silentDomains.add(driver.getMemberDomains(0).getFirst());
    driver.runUntil(() -> driver.getMembers(0).size() == 3, 5_000);
  }

  private List<Member> listCandidates() {
    return driver.clusterState.getGroup(0).getCandidatesList();
  }
}
