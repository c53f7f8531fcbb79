package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A group of seven in 40 domains. Its first learner has stopped, and the other twelve execute 6 s
 * behind the order, as on saturated hosts. No transfer ends.
 */
class LaggingLearnerTest {
  private final LogDriver driver = LogDriver.startGroup(40, 2, 7);
  private final List<Member> learners = driver.clusterState.getGroup(0).getCandidatesList();
  private final Member member = driver.getMembers(0).getLast();

  @BeforeEach
  void startLagging() {
    driver.transferMs = 1_000_000;
    driver.stallingDomains.add(learners.getFirst().getDomain());
    driver.replicaLagMs = replica -> learners.contains(replica) ? 6_000 : 0;
    runLoad(10);
  }

  @Test
  void aLearnerThatStillReportsReplacesAMissingMemberInTheSameCommit() {
    driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());

    driver.applyCommit();

    assertThat(driver.getMemberDomains(0)).hasSize(7).contains(learners.get(1).getDomain());
  }

  @Test
  void itReplacesAMemberThatWithholds() {
    driver.addComplaints(member, 27);

    driver.applyCommit();

    assertThat(driver.getMemberDomains(0))
        .contains(learners.get(1).getDomain())
        .doesNotContain(member.getDomain());
  }

  @Test
  void itDoesNotReplaceADrainingMemberAndKeepsItsCopy() {
    driver
        .getPayload(member.getDomain())
        .addDrainRequestsBuilder()
        .setHost(member.getHost())
        .setDraining(true);

    runLoad(25);

    assertThat(driver.getMembers(0)).contains(member);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList())
        .containsAll(learners.subList(1, learners.size()));
  }

  private void runLoad(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      driver.orderBatch(0);
      driver.runFor(900);
    }
  }
}
