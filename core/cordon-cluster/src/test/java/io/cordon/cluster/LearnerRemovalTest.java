package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group of five in 16 domains of two hosts, with the default five learners: f is 5. */
class LearnerRemovalTest {
  private static final String REFUSAL =
      "object 0 would keep complete copies in 5 domains, expected at least 6";

  private final LogDriver driver = LogDriver.startGroup(16, 2, 5);
  private final ChangeDriver changes = new ChangeDriver(driver);
  private final List<Member> learners = driver.clusterState.getGroup(0).getCandidatesList();

  @Test
  void moreThanFDomainsMustKeepACompleteCopy() {
    assertThat(changes.applyChange(createRemoval(learners))).startsWith(REFUSAL);
    changes.removeHostsInTurn(learners.subList(0, 4));
  }

  @Test
  void operatorsCanAcceptTheLoss() {
    assertThat(changes.applyChange(createRemoval(learners).addAllowLossOfObjects(0))).isEmpty();
  }

  @Test
  void formerLearnersAreRemovedOnlyAfterASuccessorIsComplete() {
    driver.joinFilter = learners::contains;
    for (Member learner : learners) {
      driver
          .getPayload(learner.getDomain())
          .addHostReportsBuilder()
          .setHost(learner.getHost())
          .setDown(true);
    }
    driver.runUntil(() -> driver.clusterState.getGroup(0).getCompleteLearnersCount() == 0, 5_000);

    assertThat(changes.applyChange(createRemoval(learners))).startsWith(REFUSAL);

    driver.joinFilter = _ -> true;
    driver.runFor(1_000);
    changes.removeHostsInTurn(learners);
  }

  private OperatorChange.Builder createRemoval(List<Member> replicas) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    replicas.stream()
        .map(replica -> driver.clusterState.getRoster().getHost(replica.getHost()).getName())
        .forEach(name -> change.addActionsBuilder().setRemoveHost(name));
    return change;
  }
}
