package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Member;
import org.junit.jupiter.api.Test;

/** A group of six in seven domains, whose only learner is complete and then stops. */
class StoppedLearnerTest {
  @Test
  void anotherHostOfItsDomainFillsAVacancyWithinTheDeadline() {
    LogDriver driver = LogDriver.startGroup(7, 3, 6);
    Member learner = driver.clusterState.getGroup(0).getCandidates(0);
    driver.joinFilter = other -> other.getHost() != learner.getHost();
    driver.orderBatch(0);
    driver.runFor(3_000);

    driver.silentDomains.add(driver.getMemberDomains(0).getFirst());
    driver.runUntil(() -> driver.getMembers(0).size() == 5, 5_000);

    driver.runUntil(() -> driver.getMembers(0).size() == 6, 15_000);
    assertThat(driver.getMemberDomains(0)).contains(learner.getDomain());
  }

  @Test
  void itsDomainKeepsTheRecordsThatItsRetiredCopyNeedsForAProof() {
    LogDriver driver = LogDriver.startGroup(7, 1, 6);
    Member learner = driver.clusterState.getGroup(0).getCandidates(0);

    driver
        .getPayload(learner.getDomain())
        .addHostReportsBuilder()
        .setHost(learner.getHost())
        .setDown(true);
    driver.applyCommit();

    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).isEmpty();
    assertThat(driver.machine.hasReplicaIn(0, learner.getDomain())).isTrue();
  }
}
