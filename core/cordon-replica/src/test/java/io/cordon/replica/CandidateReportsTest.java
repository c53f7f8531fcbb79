package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ten domains have one host each, so f is 3. Host 0 holds the shard and has lost its feed. */
class CandidateReportsTest {
  private static final int REQUESTER = 9;

  private final ReplicaHarness harness = new ReplicaHarness(4);
  private final List<TransferMessage> replies = new ArrayList<>();

  @BeforeEach
  void stopFeed() {
    harness.runLoad(0, 1_500);
    harness.cluster.runForMs(3_000);
    harness.log.hostsWithoutFeed.add(0);
    harness.cluster.runForMs(3_000);
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, to, channel, frame) ->
                to != REQUESTER
                    || channel != Channel.TRANSFER
                    || replies.add(Messages.parseTrusted(TransferMessage.parser(), frame)));
  }

  @Test
  void repeatedReportsOfFDomainsReleaseNoData() {
    List.of(7, 8, 9, 7, 8, 9).forEach(this::sendReport);

    assertThat(countServedItems()).isZero();
  }

  @Test
  void reportsOfMoreThanFDomainsReleaseDataUntilTheyExpire() {
    List.of(5, 6, 7, 8).forEach(this::sendReport);
    assertThat(countServedItems()).isEqualTo(3);

    harness.cluster.runForMs(6_000);
    assertThat(countServedItems()).isZero();
  }

  private void sendReport(int sender) {
    TransferMessage.Builder message = TransferMessage.newBuilder();
    message.addCandidateReportsBuilder().addCandidatesBuilder().setReplicaId(99).setHost(REQUESTER);
    harness.sendMessage(sender, 0, Channel.TRANSFER, message.build());
    harness.cluster.runForMs(50);
  }

  /** Requests one chunk, one entry and one batch. */
  private int countServedItems() {
    Checkpoint checkpoint = harness.group.checkpoints.getLast();
    TransferMessage.Builder message = TransferMessage.newBuilder();
    message
        .addChunkRequestsBuilder()
        .setHeight(checkpoint.getHeight())
        .setStateRoot(checkpoint.getStateRoot());
    message
        .addHistoryRequestsBuilder()
        .setFirstHeight(1)
        .setLastHeight(1)
        .addBatchDigests(harness.group.entries.getFirst().getBatchDigest());
    replies.clear();
    harness.sendMessage(REQUESTER, 0, Channel.TRANSFER, message.build());
    harness.cluster.runForMs(100);
    int itemCount = 0;
    for (TransferMessage reply : replies) {
      itemCount += reply.getEntriesCount() + reply.getBatchesCount();
      if (reply.getChunkRepliesList().stream().anyMatch(item -> !item.getChunk().isEmpty())) {
        itemCount++;
      }
    }
    return itemCount;
  }
}
