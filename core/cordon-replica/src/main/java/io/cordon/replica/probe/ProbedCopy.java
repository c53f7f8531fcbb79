package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.proto.MemoryProof;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What probes need from one local copy of a shard. */
public interface ProbedCopy {
  int MAX_GAP_HEIGHTS = 64;
  int MAX_GAP_KIB = 256;

  int getShard();

  /** Returns how far its execution is behind the order. */
  long getLagMs();

  long getReplicaId();

  /** Returns the lowest ordered height whose batch the copy lacks, or {@link Long#MAX_VALUE}. */
  long getFirstMissingHeight();

  /** Returns for how long the copy has had its state and has lacked some batch without a break. */
  long getMissingMs();

  /**
   * Returns the first missing height and further ones. Each call names others, so that witnesses
   * share the work.
   */
  List<Long> selectMissingHeights();

  /** Returns the height that is being executed, or 0 if none is or its batch is missing. */
  long getExecutingHeight();

  boolean isFaulted();

  /** Returns whether members can have been fenced, so that they must not sign new headers. */
  boolean mayHaveFencedMembers();

  @Nullable Batch findBatch(long height);

  /**
   * Returns false, and never calls {@code callback}, if the copy cannot sign {@code height} now.
   */
  boolean trySignHeader(long height, Consumer<SignedHeader> callback);

  /**
   * Stores and authenticates {@code batch} and votes for it, also if the copy has voted before or
   * is behind. {@code onRejected} gets the index of a request that is not authentic.
   */
  void voteForBatch(ByteString digest, Batch batch, IntConsumer onRejected);

  /** Returns whether {@link #voteForBatch} may be called. */
  boolean canVote();

  /**
   * Gives {@code callback}, at once or later, the proof that exempts the copy if it lacks memory
   * for {@code batch}.
   */
  void findMemoryProof(
      int witnessHost, ByteString digest, Batch batch, Consumer<Optional<MemoryProof>> callback);
}
