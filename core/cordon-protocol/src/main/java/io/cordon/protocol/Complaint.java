package io.cordon.protocol;

/**
 * One element of {@code Payload.complaint_replica_ids}.
 *
 * @param slow whether the member is late but does not withhold, so that the complaint does not
 *     count toward its host's purgatory. It requires protocol version 3.
 */
public record Complaint(long replicaId, boolean slow) {
  /** No replica id has this bit. Both kinds thus share one quota, and the block limit stays. */
  private static final long SLOW_FLAG = 1L << 63;

  /** No replica id has this bit either, so earlier protocol versions ignore such an element. */
  private static final long BLOCKING_FLAG = 1L << 62;

  /**
   * Returns the element by which a witness says that the group lacks a quorum without this late
   * member. It leads only to a substitution, and requires protocol version 6.
   */
  public static Complaint createAboutBlocking(long replicaId) {
    return new Complaint(replicaId | BLOCKING_FLAG, /* slow= */ false);
  }

  /**
   * Returns the element by which a domain says that it has verified the member's signature of a
   * wrong order, which a restart keeps from being evidence. It requires protocol version 6.
   */
  public static Complaint createAboutContradiction(long replicaId) {
    return new Complaint(replicaId | BLOCKING_FLAG, /* slow= */ true);
  }

  public boolean isAboutBlocking() {
    return (replicaId & BLOCKING_FLAG) != 0 && !slow;
  }

  public boolean isAboutContradiction() {
    return (replicaId & BLOCKING_FLAG) != 0 && slow;
  }

  /** Returns the id that a complaint about blocking or a contradiction names. */
  public long getBlockingReplicaId() {
    return replicaId & ~BLOCKING_FLAG;
  }

  public static Complaint decodeComplaint(long encoding) {
    return new Complaint(encoding & ~SLOW_FLAG, (encoding & SLOW_FLAG) != 0);
  }

  /** Returns a member's statement that the receipts of {@code shard} need proofs. */
  public static Complaint createAboutLearners(int shard) {
    return new Complaint(shard, /* slow= */ true);
  }

  /** Returns whether the complaint names a shard's learners, and not one replica. */
  public boolean isAboutLearners() {
    return slow && Endorsements.isEndorserId(replicaId);
  }

  public long encodeComplaint() {
    return slow ? replicaId | SLOW_FLAG : replicaId;
  }
}
