package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One shard with 28 copies in 40 domains. Ten domains are lost, so it keeps 21 copies. Seven of
 * those are hostile learners, and settling needs 15.
 */
class RepairLimitTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(40, 1, 7, 21);
  private final List<Member> learners = getGroup().getCandidatesList();
  private final List<Member> hostileLearners = learners.subList(0, 7);
  private final List<Integer> hostileDomains =
      hostileLearners.stream().map(Member::getDomain).toList();

  @BeforeEach
  void loseDomains() {
    learners.subList(14, 21).forEach(learner -> driver.silentDomains.add(learner.getDomain()));
    IntStream.range(0, 40)
        .filter(host -> !Views.isPlacedOn(getGroup(), host))
        .limit(3)
        .forEach(driver.silentDomains::add);
    driver.runFor(6_000);
    driver.checksRestore = false;
    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(21);
  }

  @Test
  void learnersThatReportOnlyOldHeightsDelaySettlingByThreeMinutes() {
    int firstRecord = driver.records.size();
    driver.stallingDomains.addAll(hostileDomains);

    runWithOldReports(170);
    assertThat(Placements.listNewCandidates(driver, firstRecord)).isEmpty();
    long headHeight = driver.clusterState.getHead(0).getHeight();
    runWithOldReports(30);

    assertThat(getGroup().getSettledHeight()).isGreaterThan(headHeight);
  }

  @Test
  void feignedTransfersDoNotKeepCheckpointsFromSettling() {
    driver.joinFilter = learner -> !hostileDomains.contains(learner.getDomain());
    driver.progressFilter = _ -> true;
    hostileLearners.forEach(
        learner ->
            driver.getPayload(learner.getDomain()).addResignedReplicaIds(learner.getReplicaId()));
    orderBatch();
    long headHeight = driver.clusterState.getHead(0).getHeight();

    driver.runFor(25_000);

    assertThat(getGroup().getSettledHeight()).isGreaterThanOrEqualTo(headHeight);
  }

  /** The order gains five heights in every 5 s, and each hostile learner reports one. */
  private void runWithOldReports(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      if (second % 5 == 4) {
        for (Member learner : hostileLearners) {
          driver
              .getPayload(learner.getDomain())
              .addCheckpointReportsBuilder()
              .setReplicaId(learner.getReplicaId())
              .setHeight(Views.getReportedHeight(getGroup(), learner.getReplicaId()) + 1);
        }
      }
      orderBatch();
      driver.runFor(900);
    }
  }

  private void orderBatch() {
    List<Member> holders = Views.listHolders(getGroup());
    long headHeight = driver.clusterState.getHead(0).getHeight();
    driver.addVotes(driver.createBatch(0, holders.getFirst()), holders);
    driver.applyCommit();
    assertThat(driver.clusterState.getHead(0).getHeight()).isGreaterThan(headHeight);
  }

  private Group getGroup() {
    return driver.clusterState.getGroup(0);
  }
}
