package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hostile learners ask a source to keep an old checkpoint, which retains all later history. */
class RenewedPinTest {
  private static final int SOURCE = 0;
  private static final int FIRST_LEARNER = 8;

  private final ReplicaHarness harness = new ReplicaHarness(5);
  private final List<ChunkReply> replies = new ArrayList<>();

  /** Each learner in turn pins the latest checkpoint and then the old one, for 10 s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newPinsDoNotKeepAnUnlistedCheckpointBeyondTwoMinutes(int learnerCount) {
    harness.runLoad(0, 1_500);
    harness.group.listedCheckpointCount = 1;
    harness.group.movesReplica = true;
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              if (channel != Channel.TRANSFER || to < FIRST_LEARNER) {
                return true;
              }
              if (from == SOURCE) {
                replies.addAll(
                    Messages.parseTrusted(TransferMessage.parser(), frame).getChunkRepliesList());
              }
              return false;
            });
    for (int index = 0; index < learnerCount; index++) {
      // Without a feed, the learner starts no download, and does not resign.
      harness.log.hostsWithoutFeed.add(FIRST_LEARNER + index);
      harness.group.addCandidate(FIRST_LEARNER + index);
    }
    harness.cluster.runForMs(200);
    Checkpoint old = harness.group.checkpoints.getLast();
    long startMs = harness.getTimeMs();
    long lastKeptMs = 0;

    for (long elapsedMs = 0; elapsedMs < 130_000; elapsedMs = harness.getTimeMs() - startMs) {
      replies.clear();
      TransferMessage.Builder pins =
          TransferMessage.newBuilder()
              .addChunkRequests(createPin(harness.group.checkpoints.getLast()))
              .addChunkRequests(createPin(old).setPinOnly(false));
      int learner = FIRST_LEARNER + (int) (elapsedMs / 10_000) % learnerCount;
      harness.sendMessage(learner, SOURCE, Channel.TRANSFER, pins.build());
      harness.incrementCounter(0);
      harness.cluster.runForMs(1_000);
      if (replies.stream().anyMatch(reply -> !reply.getStateMissing())) {
        lastKeptMs = elapsedMs;
      }
    }

    assertThat(lastKeptMs)
        .as("last time at which the source had the state")
        .isBetween(115_000L, 125_000L);
  }

  private static ChunkRequest.Builder createPin(Checkpoint checkpoint) {
    return ChunkRequest.newBuilder()
        .setHeight(checkpoint.getHeight())
        .setStateRoot(checkpoint.getStateRoot())
        .setPinOnly(true);
  }
}
