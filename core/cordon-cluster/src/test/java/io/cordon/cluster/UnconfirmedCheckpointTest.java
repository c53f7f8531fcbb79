package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Batches;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import org.junit.jupiter.api.Test;

/** Three members of four certify height 2, and the fourth leaves without a report. */
class UnconfirmedCheckpointTest {
  @Test
  void aRootOfAtMostFDomainsIsNotFinalDuringTheAuditWindow() {
    LogDriver driver = certifyWithoutLastMember(/* domainCount= */ 10);
    driver.runFor(Limits.AUDIT_WINDOW_MS);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isOne();
    assertThat(Views.getLastUndisputed(driver.clusterState.getGroup(0)).getHeight()).isOne();

    driver.runFor(5_000);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isGreaterThan(1);
  }

  @Test
  void aRootIsNotFinalUntilAQuorumOfCurrentMembersHasIt() {
    LogDriver driver = certifyWithoutLastMember(/* domainCount= */ 10);
    for (Member member : driver.getMembers(0)) {
      driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    }

    driver.runFor(80_000);

    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isOne();
    assertThat(Views.getLastUndisputed(driver.clusterState.getGroup(0)).getHeight()).isOne();

    driver.joinFilter = _ -> true;
    driver.stallingDomains.clear();
    driver.runUntil(() -> driver.clusterState.getGroup(0).getSettledHeight() > 1, 30_000);
  }

  @Test
  void aRootOfMoreThanFDomainsIsFinalAtOnceAndSettlesWithFPlusTwoCopies() {
    LogDriver driver = certifyWithoutLastMember(/* domainCount= */ 7);
    assertThat(Views.getLastUndisputed(driver.clusterState.getGroup(0)).getHeight()).isEqualTo(2);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isOne();

    driver.joinFilter = _ -> true;
    driver.stallingDomains.clear();
    driver.runFor(300);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isEqualTo(2);
  }

  @Test
  void aShortCheckpointIntervalDoesNotStopTheShard() {
    checkOrderingContinues(
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setCheckpointIntervalMs(100)
            .setSuspicionTimeoutMs(15_000)
            .build(),
        /* batchesPerCommit= */ 1);
  }

  @Test
  void aLongSuspicionTimeoutDoesNotStopABusyShard() {
    checkOrderingContinues(
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setSuspicionTimeoutMs(40_000)
            .setGracePeriodMs(40_000)
            .build(),
        /* batchesPerCommit= */ 20);
  }

  @Test
  void aShardThatWouldExhaustItsCheckpointsIsOnlyThrottled() {
    Parameters parameters =
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setSuspicionTimeoutMs(40_000)
            .setGracePeriodMs(40_000)
            .build();
    LogDriver driver = certifyWithoutLastMember(LogDriver.startGroup(40, 1, 4, parameters));
    driver.checksRestore = false;
    driver.joinFilter = _ -> true;
    driver.stallingDomains.clear();

    for (long endMs = driver.logTimeMs + 240_000; driver.logTimeMs < endMs; ) {
      for (int index = 0; index < 2; index++) {
        Batch batch = driver.createBatch(0, driver.getMembers(0).getFirst());
        StorageVotes.listOtherDomains(driver, 0)
            .forEach(
                domain ->
                    driver
                        .getPayload(domain)
                        .addVotes(
                            Batches.createVote(batch, MessageDigests.hashBatch(batch))
                                .setReplicaId(0)
                                .setBatchKib(64)));
        for (Member voter : driver.getMembers(0)) {
          driver
              .getPayload(voter.getDomain())
              .addVotes(LogDriver.createVote(batch, voter).toBuilder().setBatchKib(64));
        }
      }
      driver.applyCommit();
      assertThat(driver.logTimeMs - driver.entries.getLast().getLogTimeMs())
          .as("time since the last height")
          .isLessThan(2_000);
    }
  }

  private static void checkOrderingContinues(Parameters parameters, int batchesPerCommit) {
    LogDriver driver = certifyWithoutLastMember(LogDriver.startGroup(13, 1, 4, parameters));
    driver.checksRestore = false;
    driver.joinFilter = _ -> true;
    driver.stallingDomains.clear();
    long endMs = driver.logTimeMs + 6L * parameters.getSuspicionTimeoutMs();
    while (driver.logTimeMs < endMs) {
      int entryCount = driver.entries.size();
      for (int index = 0; index < batchesPerCommit; index++) {
        driver.addVotes(
            driver.createBatch(0, driver.getMembers(0).getFirst()), driver.getMembers(0));
      }
      driver.applyCommit();
      assertThat(driver.entries.size() - entryCount)
          .as("heights ordered in the commit after height %d", entryCount)
          .isGreaterThanOrEqualTo(batchesPerCommit);
    }
  }

  private static LogDriver certifyWithoutLastMember(int domainCount) {
    return certifyWithoutLastMember(LogDriver.startGroupWithLearners(domainCount, 1, 4, 0));
  }

  private static LogDriver certifyWithoutLastMember(LogDriver driver) {
    Member last = driver.getMembers(0).getLast();
    driver.joinFilter = _ -> false;
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    driver.getPayload(last.getDomain()).addResignedReplicaIds(last.getReplicaId());
    driver.runFor(500);
    return driver;
  }
}
