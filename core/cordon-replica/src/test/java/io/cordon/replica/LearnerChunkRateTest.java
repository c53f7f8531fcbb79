package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.StateChunk;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.TransferMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One idle source serves all learners together a chunk in 33 ms. */
class LearnerChunkRateTest {
  private static final int SOURCE = 0;
  private static final int CORRECT_LEARNER = 9;
  private static final List<Integer> HOSTILE_LEARNERS = List.of(5, 6, 7);
  private static final int DURATION_MS = 2_000;
  private static final int CHUNK_COUNT = DURATION_MS / 33;

  private final ReplicaHarness harness = TransferTest.createHarness(host -> host < 5);
  private long servedBytes;

  @Test
  void learnersThatAskEveryMillisecondLeaveAnotherDomainAQuarterOfItsShare() {
    harness.runLoad(0, 1_500);
    harness.group.hasUrgentSpares = true;
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              servedBytes += from == SOURCE && channel == Channel.TRANSFER ? frame.size() : 0;
              return channel != Channel.TRANSFER
                  || to == SOURCE
                  || (from == SOURCE && to == CORRECT_LEARNER);
            });
    HOSTILE_LEARNERS.forEach(harness.group::addCandidate);
    requestChunksForMs(200);
    harness.group.addCandidate(CORRECT_LEARNER);
    servedBytes = 0;

    requestChunksForMs(DURATION_MS);

    assertThat(harness.getMetric(CORRECT_LEARNER, "replica_transferred_bytes"))
        .isGreaterThan((long) StateChunk.SPAN_BYTES * CHUNK_COUNT / 16);
    assertThat(servedBytes).isLessThan((long) StateChunk.SPAN_BYTES * CHUNK_COUNT * 11 / 10);
  }

  private void requestChunksForMs(int durationMs) {
    Checkpoint checkpoint = harness.group.checkpoints.getLast();
    TransferMessage message =
        TransferMessage.newBuilder()
            .addChunkRequests(
                ChunkRequest.newBuilder()
                    .setHeight(checkpoint.getHeight())
                    .setStateRoot(checkpoint.getStateRoot()))
            .build();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      HOSTILE_LEARNERS.forEach(
          host -> harness.sendMessage(host, SOURCE, Channel.TRANSFER, message));
      harness.cluster.runForMs(1);
    }
  }
}
