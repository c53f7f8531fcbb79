package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four hostile learners leave five correct copies of nine, in 13 domains. A receipt, and settling a
 * checkpoint, each need six domains.
 */
class StallingLearnerTest {
  /** An object stops at 256 pending checkpoints. */
  private static final int CHECKPOINT_COUNT = 300;

  private static final int CHECKPOINT_INTERVAL_MS = 200;

  private RankedCluster cluster = createCluster(RankedCluster.PARAMETERS.toBuilder());

  @Test
  void learnersThatNeverReportStopNothingWhileNoCheckpointCanSettle() {
    cluster.runSteps(
        () -> {
          Runnable resumeTransfers = cluster.blockStateTransfers();
          cluster.payloadEditor = payload -> payload.clearCheckpointReports().clearJoins();
          long startHeight = cluster.getHeight();
          runCheckpoints();
          assertThat(cluster.getGroup().getSettledHeight()).isLessThanOrEqualTo(startHeight);

          resumeTransfers.run();
          assertSettlingWithoutFailure();
        });
  }

  /**
   * A join without its order hash claims a loaded state, and one with only its id claims progress.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void learnersThatNeverFinishTheirTransfersDoNotPreventSettling(boolean claimsLoadedState) {
    cluster.payloadEditor =
        payload -> {
          for (Join.Builder join : payload.getJoinsBuilderList()) {
            long replicaId = join.getReplicaId();
            (claimsLoadedState ? join.clearCheckpointOrderHash() : join.clear())
                .setReplicaId(replicaId);
          }
        };
    cluster.runSteps(
        () -> {
          cluster.waitForSettling(30_000);
          runCheckpoints();
          assertThat(cluster.listHolderDomains())
              .doesNotContainAnyElementsOf(cluster.hostileDomains);
          assertSettlingWithoutFailure();
        });
  }

  @Test
  void learnersThatReportButNeitherVoteNorEndorseFailNoRequest() {
    cluster.runSteps(
        () -> {
          withholdEndorsements();
          runCheckpoints();
          assertThat(cluster.sumCounter("replica_sent_proof_bytes")).isPositive();
          assertSettlingWithoutFailure();
        });
  }

  @Test
  void learnersThatReportButNeitherVoteNorEndorseCauseProofsForAtMostThirtySeconds() {
    cluster.runSteps(
        () -> {
          withholdEndorsements();
          assertProofsEnd();
        });
  }

  /** Ten copies are 2f + 2, so the correct ones make a receipt. */
  @Test
  void learnersThatNeitherVoteNorEndorseCauseNoProofsWithTenCopies() {
    cluster = createCluster(RankedCluster.PARAMETERS.toBuilder().setCopyCount(10));
    cluster.runSteps(
        () -> {
          withholdEndorsements();
          assertProofsEnd();
          cluster.assertNoFailureSince(0);
        });
  }

  private static RankedCluster createCluster(Parameters.Builder parameters) {
    return createCluster(parameters, RankedCluster.DEFAULT_SEED);
  }

  private static RankedCluster createCluster(Parameters.Builder parameters, long seed) {
    parameters.setRoundIntervalMs(100).setCheckpointIntervalMs(CHECKPOINT_INTERVAL_MS);
    return new RankedCluster(
        RankedCluster.createBuilder(13, 5).setParameters(parameters.build()),
        IntStream.range(5, 9),
        seed);
  }

  /** A hostile learner sends headers only to a member that has just sent it a query. */
  @Test
  void learnersThatSignOnlyForChecksCauseProofsForAtMostThirtySeconds() {
    Map<List<Integer>, Long> queriedHeights = new HashMap<>();
    cluster.runSteps(
        () -> {
          cluster.payloadEditor = Payload.Builder::clearVotes;
          cluster.addFilter(
              (sender, receiver, channel, bytes) -> {
                if (channel != Channel.REPLICA) {
                  return !cluster.isHostile(sender) || channel != Channel.ENDORSEMENT;
                }
                ReplicaMessage message = Messages.parseTrusted(ReplicaMessage.parser(), bytes);
                message
                    .getSignerQueriesList()
                    .forEach(
                        query -> queriedHeights.put(List.of(receiver, sender), query.getHeight()));
                long height = queriedHeights.getOrDefault(List.of(sender, receiver), 0L);
                return !cluster.isHostile(sender)
                    || message.getHeadersList().stream()
                        .anyMatch(header -> header.getHeader().getHeight() == height);
              });
          assertProofsEnd();
        });
  }

  /** The outcome depends on which members propose, so a single seed could pass without a fix. */
  @Test
  @ExpectedFailure(
      reason = "If a minority of the members propose, their complaints add no copy",
      messagePattern = "proof bytes after 30 s")
  void learnersThatSignOnlyForChecksCauseNoLastingProofsWithFurtherSeeds() {
    for (long seed = 2; seed <= 9; seed++) {
      cluster = createCluster(RankedCluster.PARAMETERS.toBuilder(), seed);
      learnersThatSignOnlyForChecksCauseProofsForAtMostThirtySeconds();
    }
  }

  private void assertProofsEnd() {
    cluster.simulation.runForMs(30_000);
    long proofBytes = cluster.sumCounter("replica_sent_proof_bytes");
    cluster.simulation.runForMs(2_000);
    assertThat(cluster.sumCounter("replica_sent_proof_bytes") - proofBytes)
        .as("proof bytes after 30 s")
        .isZero();
  }

  private void withholdEndorsements() {
    cluster.payloadEditor = Payload.Builder::clearVotes;
    cluster.addFilter(
        (sender, _, channel, _) ->
            !cluster.isHostile(sender)
                || (channel != Channel.REPLICA && channel != Channel.ENDORSEMENT));
  }

  /** It counts reports, because endorsers without a state certify only some checkpoints. */
  private void runCheckpoints() {
    Set<Long> reportedHeights = new HashSet<>();
    cluster.waitUntil(
        CHECKPOINT_COUNT + " checkpoints are reported",
        () ->
            reportedHeights.add(cluster.getGroup().getReportedHeights(0))
                && reportedHeights.size() > CHECKPOINT_COUNT,
        2L * CHECKPOINT_COUNT * CHECKPOINT_INTERVAL_MS);
  }

  private void assertSettlingWithoutFailure() {
    cluster.waitForSettling(30_000);
    cluster.assertNoFailureSince(0);
    assertThat(cluster.listMemberDomains()).containsExactly(0, 1, 2, 3, 4);
    assertThat(StagedAttack.listSanctionedHosts(cluster.simulation)).allMatch(cluster::isHostile);
  }
}
