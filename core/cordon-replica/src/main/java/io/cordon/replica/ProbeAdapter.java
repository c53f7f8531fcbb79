package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.Voter;
import io.cordon.replica.probe.ProbedCopy;
import io.cordon.replica.proto.MemoryProof;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.OrderLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Gives probes access to one copy. */
record ProbeAdapter(ReplicaContext context, Replica copy, Voter voter) implements ProbedCopy {
  static @Nullable ProbedCopy findHolder(ReplicaSet replicas, int shard) {
    return replicas.findHolder(shard) instanceof Replica holder ? holder.responder.getCopy() : null;
  }

  @Override
  public int getShard() {
    return copy.role.getShard();
  }

  @Override
  public long getLagMs() {
    return copy.execution.getLagMs();
  }

  @Override
  public long getReplicaId() {
    return copy.role.getReplicaId();
  }

  @Override
  public long getFirstMissingHeight() {
    return copy.fetcher.getFirstMissingHeight();
  }

  @Override
  public List<Long> selectMissingHeights() {
    return copy.fetcher.selectMissingHeights();
  }

  @Override
  public long getMissingMs() {
    if (!copy.execution.hasState()) {
      return 0;
    }
    // A candidate lacks batches throughout its replay, and nothing is demanded of it.
    return copy.role.isMember() ? copy.fetcher.getMissingMs() : copy.fetcher.getStalledMs();
  }

  @Override
  public long getExecutingHeight() {
    long height = copy.execution.getExecutedHeight() + 1;
    return copy.execution.hasState() && copy.hasBatch(height) ? height : 0;
  }

  @Override
  public boolean isFaulted() {
    return copy.execution.isFaulted();
  }

  @Override
  public boolean mayHaveFencedMembers() {
    return copy.mayHaveFencedMembers();
  }

  @Override
  public @Nullable Batch findBatch(long height) {
    return copy.order.findPosition(height) instanceof OrderLog.Position position
            && copy.batches.findBatch(position.entry.getBatchDigest())
                instanceof BatchStore.StoredBatch stored
        ? copy.batches.loadBatch(stored)
        : null;
  }

  @Override
  public boolean trySignHeader(long height, Consumer<SignedHeader> callback) {
    if (height > copy.execution.getReleasedHeight()
        || !(copy.order.findHeader(height) instanceof ResultHeader header)
        || !copy.canSignHeight(height)) {
      return false;
    }
    copy.signHeader(header, callback);
    return true;
  }

  @Override
  public void voteForBatch(ByteString digest, Batch batch, IntConsumer onRejected) {
    voter.voteOnDemand(digest, batch, onRejected);
  }

  /**
   * A member votes on demand once it has executed what was ordered before its start and its join. A
   * later lag does not stop it, because a captured group can cause one.
   */
  @Override
  public boolean canVote() {
    return copy.role.isMember()
        && copy.store.isWritable()
        && copy.execution.hasReachedCatchUpHeight()
        && copy.execution.getExecutedHeight() >= copy.role.getJoinHeight();
  }

  @Override
  public void findMemoryProof(
      int witnessHost, ByteString digest, Batch batch, Consumer<Optional<MemoryProof>> callback) {
    copy.storedResults.findMemoryProof(copy, witnessHost, digest, batch, callback);
  }
}
