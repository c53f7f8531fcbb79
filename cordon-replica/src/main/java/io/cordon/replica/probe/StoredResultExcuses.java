package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.execution.StoredResultProof;

/**
 * Judges the members of one object that refuse votes for a lack of memory. A witness cannot see
 * their memory, so it requires stored results that would exceed their share of its own.
 */
public final class StoredResultExcuses {
  /**
   * This part of the state memory is divided among the copies, and is closed to requests with a
   * retention.
   */
  public static final int RESERVE_DIVISOR = 4;

  private final ProbeContext context;
  private final ProbeClock clock;
  private ByteString certifiedRoot = ByteString.EMPTY;
  private long provenBytes;
  private ProbeClock.Instant proofTime;

  StoredResultExcuses(ProbeContext context, ProbeClock clock) {
    this.context = context;
    this.clock = clock;
    proofTime = clock.getNow();
  }

  /**
   * Returns whether {@code storedBytes} exceed one replica's share on {@code host}, given the local
   * memory limit.
   */
  public static boolean exceedsShare(ProbeContext context, int host, long storedBytes) {
    int replicaCount = Math.max(1, context.clusterState().getPlacedObjects(host).cardinality());
    return storedBytes
        > context.host().environment().getStateMemoryBytes() / RESERVE_DIVISOR / replicaCount;
  }

  void setCertifiedRoot(ByteString root) {
    certifiedRoot = root;
  }

  /** A recent proof still counts, because hosts learn of a new checkpoint at different times. */
  boolean acceptExcuse(int host, ByteString proof) {
    long storedBytes = StoredResultProof.readProvenBytes(certifiedRoot, proof);
    if (storedBytes > 0) {
      provenBytes = storedBytes;
      proofTime = clock.getNow();
    }
    return !clock.hasTimedOut(proofTime) && exceedsShare(context, host, provenBytes);
  }
}
