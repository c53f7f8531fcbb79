package io.cordon.replica.ordering;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.replica.host.FeedMonitor;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.BatchStore.StoredBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch that this host proposed, until its calls have their receipts. */
final class PendingBatch {
  /** This host's outcome of the batch, without the state, which must not be kept alive. */
  record Outcome(ResultHeader header, List<Result> results, MerkleTree resultsTree) {
    Outcome(ExecutedBatch executed) {
      this(executed.header(), executed.results(), executed.resultsTree());
    }

    Receipt.Builder createReceipt(int index, Receipt signatures) {
      return signatures.toBuilder()
          .setResult(results.get(index))
          .setPath(resultsTree.createPath(index))
          .setHeader(header);
    }
  }

  final Batch batch;
  final StoredBatch stored;

  /** Element i is the call of request i. */
  final List<ClientCall> calls;

  final long viewNumber;
  final long proposedAtMs;
  long orderedAtMs;
  @Nullable Outcome outcome;
  @Nullable SignatureCollector collector;

  /** Other members have delayed its order or its receipts for the stall delay. */
  boolean stalled;

  /** Its calls are in a later batch too, and the first receipt answers them. */
  boolean repeated;

  private int waitTicks;
  private long waitStartRound;
  private long waitStartActiveMs;

  PendingBatch(
      Batch batch,
      StoredBatch stored,
      List<ClientCall> calls,
      long viewNumber,
      ReplicaContext context) {
    this.batch = batch;
    this.stored = stored;
    this.calls = calls;
    this.viewNumber = viewNumber;
    proposedAtMs = context.getNowMs();
    restartWait(context);
  }

  ByteString getDigest() {
    return stored.digest;
  }

  /** Starts the wait for the order, or for the headers. */
  void restartWait(ReplicaContext context) {
    stalled = false;
    waitTicks = 0;
    waitStartRound = context.clusterState.getCommitIndex();
    waitStartActiveMs = context.clusterState.getActiveTimeMs();
  }

  /**
   * Counts one tick, and returns whether the wait has exceeded the stall delay. Both this process
   * and the log must have been running for that long.
   */
  boolean countTick(ReplicaContext context) {
    long waitMs =
        Math.min(
            ++waitTicks * ReplicaContext.TICK_MS,
            context.clusterState.getActiveTimeMs() - waitStartActiveMs);
    return waitMs >= FeedMonitor.MIN_STALL_DELAY_MS
        && countWaitedRounds(context) >= FeedMonitor.MIN_STALL_ROUNDS;
  }

  long countWaitedRounds(ReplicaContext context) {
    return context.clusterState.getCommitIndex() - waitStartRound;
  }
}
