package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplayFilter;
import io.cordon.replica.ordering.Voter;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VotingTest {
  private final ReplicaHarness harness = new ReplicaHarness(7);

  @Test
  void memberVotesOnlyAfterTheBatchIsDurable() {
    harness.getHost(1).getLogStorage().setSyncLatency(Latency.ofMs(60, 60));
    sendBatch(0, createBatch());
    harness.cluster.runForMs(50);
    assertThat(harness.countVotes(1)).isZero();
    harness.waitUntil(() -> harness.countVotes(1) == 1, 100);
    assertThat(countStoredBatches()).isEqualTo(1);
  }

  @Test
  void memberVotesOnlyAfterItsFeedIsConfirmed() {
    harness.unconfirmedHosts.add(1);
    sendBatch(0, createBatch());
    harness.cluster.runForMs(200);
    assertThat(countStoredBatches()).isEqualTo(1);
    assertThat(harness.countVotes(1)).isZero();

    harness.unconfirmedHosts.clear();
    harness.waitUntil(() -> harness.countVotes(1) == 1, 200);
  }

  @Test
  void memberDoesNotVoteForInvalidBatches() {
    Batch.Builder forged = createBatch();
    forged.getRequestsBuilder(0).clearSignature();
    sendBatch(0, forged);
    sendBatch(0, createBatch().setExpiryMs(1));
    sendBatch(0, createBatch().setExpiryMs(Long.MAX_VALUE));
    sendBatch(0, createBatch().clearRequests());
    sendBatch(2, createBatch());
    sendBatch(9, createBatch());
    harness.cluster.runForMs(200);
    assertThat(harness.countVotes(1)).isZero();
  }

  @Test
  void unorderedBatchesAreBoundedPerProposerAndDeletedAfterExpiry() {
    for (int i = 0; i <= Voter.MAX_UNORDERED_PER_PROPOSER; i++) {
      sendBatch(0, createBatch().addRequests(harness.createRequest(0, 0, "batch " + i)));
    }
    harness.cluster.runForMs(200);
    assertThat(harness.countVotes(1))
        .as("one vote a round")
        .isBetween((long) Voter.BURST_VOTES, Voter.BURST_VOTES + 10L);
    harness.cluster.runForMs(2_700);
    assertThat(
            harness.listPayloads(1).stream()
                .flatMap(payload -> payload.getVotesList().stream())
                .distinct())
        .hasSize(Voter.MAX_UNORDERED_PER_PROPOSER);
    assertThat(countStoredBatches()).isEqualTo(Voter.MAX_UNORDERED_PER_PROPOSER);
    harness.cluster.runForMs(500);
    assertThat(harness.getHost(1).getLogStorage().listKeys(Table.REPLICA_BATCHES)).isEmpty();
  }

  @Test
  void proposalsAreNotStoredWhileReplaysKeepTheirProposerInDebt() {
    Batch.Builder replay = createBatch();
    harness.waitForReceipt(harness.sendRequest(0, replay.getRequests(0)));
    replay.addAllRequests(Collections.nCopies(400, replay.getRequests(0)));
    for (int i = 0; i < 6; i++) {
      ReplicaMessage message =
          ReplicaMessage.newBuilder()
              .addBatches(replay.setExpiryMs(replay.getExpiryMs() + 2))
              .build();
      IntStream.range(1, 7).forEach(host -> harness.sendMessage(0, host, Channel.REPLICA, message));
    }
    harness.waitUntil(() -> harness.getStatus(1).getExecutedHeight() == 7, 500);
    int storedCount = countStoredBatches();

    sendBatch(0, createBatch());
    harness.cluster.runForMs(100);
    assertThat(countStoredBatches()).isEqualTo(storedCount);

    harness.cluster.runForMs(2_000);
    assertThat(harness.incrementCounter(0)).isEqualTo(2);
  }

  @Test
  void memberThatMissesProposalsFetchesThemFromPeers() {
    harness.cluster.getNetwork().setLinkBlocked(0, 6, true);
    harness.runLoad(0, 1_500);
    harness.cluster.runForMs(200);
    assertThat(harness.getStatus(6).getExecutedHeight()).isEqualTo(harness.group.entries.size());
    assertThat(harness.getMetric(6, "replica_probe_requests")).isZero();
  }

  @Test
  void batchThatNoPeerSuppliesIsObtainedThroughWitnesses() {
    harness.incrementCounter(0);
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, to, channel, _) ->
                to != 6 || (channel != Channel.REPLICA && channel != Channel.TRANSFER));
    harness.incrementCounter(0);
    harness.waitUntil(() -> harness.getStatus(6).getExecutedHeight() == 2, 1_500);
    assertThat(harness.getMetric(6, "replica_probe_requests")).isPositive();
  }

  @Test
  void memberThatIsBehindStopsVotingAndResumesWhenItHasCaughtUp() {
    var filter = harness.blockChannel(6, Channel.TRANSFER);
    harness.blockChannel(6, Channel.PROBE);
    harness.cluster.getNetwork().setLinkBlocked(0, 6, true);
    harness.incrementCounter(0);
    harness.cluster.getNetwork().removePartitions();
    harness.runLoad(0, ExecutionPipeline.MAX_LAG_MS + 100);
    long voteCount = harness.countVotes(6);
    harness.runLoad(0, 200);
    assertThat(harness.countVotes(6)).isEqualTo(voteCount);
    assertThat(harness.getStatus(6).getPhase()).isEqualTo("catching-up");
    harness.cluster.getNetwork().removeFilter(filter);
    harness.runLoad(0, 800);
    assertThat(harness.countVotes(6)).isGreaterThan(voteCount);
  }

  @Test
  void fullDiskStopsVotingUntilSpaceIsFreed() {
    harness.getHost(6).setDiskFull(true);
    harness.runLoad(0, 1_500);
    assertThat(harness.countVotes(6)).isZero();
    assertThat(harness.waitForReply(harness.sendIncrement(6)).getRefusal().getReason())
        .isEqualTo(RefusalReason.REFUSAL_REASON_UNAVAILABLE);
    harness.getHost(6).setDiskFull(false);
    harness.waitUntil(() -> harness.getStatus(6).getServing(), 500);
    assertThat(harness.incrementCounter(6)).isEqualTo(76);
  }

  @Test
  void corruptedMessagesAreRejectedWithoutACrash() {
    SplittableRandom random = new SplittableRandom(1);
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              byte[] bytes = frame.toByteArray();
              bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
              if (harness.getHost(to).isRunning()) {
                Channel other = random.nextInt(4) == 0 ? Channel.TRANSFER : channel;
                harness
                    .getHost(to)
                    .getEnvironment()
                    .defer(
                        () ->
                            harness
                                .getReplicas(to)
                                .onMessage(from, other, ByteString.copyFrom(bytes)));
              }
              return true;
            });
    harness.runLoad(0, 1_500);
    harness.group.addCandidate(8);
    harness.runLoad(0, 1_500);
    assertThat(harness.getMetric(1, "replica_rejected_items")).isPositive();
    assertThat(harness.accusations).isEmpty();
  }

  @Test
  void frameOfMillionsOfEmptyItemsIsRejectedWhole() {
    ReplicaMessage.Builder frame = ReplicaMessage.newBuilder().addBatches(createBatch());
    frame.addAllHeaders(Collections.nCopies(1_000_000, SignedHeader.getDefaultInstance()));
    harness.sendMessage(0, 1, Channel.REPLICA, frame.build());
    harness.cluster.runForMs(200);
    assertThat(harness.getMetric(1, "replica_rejected_items")).isEqualTo(1);
    assertThat(harness.countVotes(1)).isZero();
  }

  @Test
  void batchesWithoutANewRequestAreStoredOnlyWithinTheirBudget() {
    Batch.Builder batch = createBatch();
    for (int index = 0; index < 2 * ReplayFilter.PEER_BURST_REPLAYS; index++) {
      sendBatch(0, batch.setExpiryMs(batch.getExpiryMs() + 1));
    }
    sendBatch(0, batch.addRequests(harness.createRequest(0, 0, "new")));
    harness.cluster.runForMs(100);

    assertThat(countStoredBatches()).isEqualTo(ReplayFilter.PEER_BURST_REPLAYS + 2);
  }

  @Test
  void theDelayBetweenRepeatsOfAVoteDoubles() {
    sendBatch(0, createBatch());
    harness.cluster.runForMs(2_900);

    assertThat(harness.countVotes(1)).as("votes at 0, 500 and 1,500 ms").isEqualTo(3);
  }

  private Batch.Builder createBatch() {
    return Batch.newBuilder()
        .setProposerReplicaId(harness.group.findMember(0).getReplicaId())
        .setExpiryMs(harness.cluster.getScheduler().getWallTimeMs() + 3_000)
        .addRequests(harness.createRequest(0, 0, ""));
  }

  private void sendBatch(int sender, Batch.Builder batch) {
    harness.sendMessage(
        sender, 1, Channel.REPLICA, ReplicaMessage.newBuilder().addBatches(batch).build());
  }

  private int countStoredBatches() {
    return harness.getHost(1).getLogStorage().getDurableEntries(Table.REPLICA_BATCHES).size();
  }
}
