package io.cordon.protocol.runtime;

/** The key spaces of {@link Storage}. A disk id is part of the disk format and is never reused. */
public enum Table {
  CONSENSUS_STATE(1),
  CONSENSUS_BLOCKS(2),
  CONSENSUS_SNAPSHOTS(3),
  CONSENSUS_EPOCHS(4),
  STORE_OWNER(10),

  REPLICA_STATE(20),
  REPLICA_BATCHES(21),
  REPLICA_ORDER(22),
  REPLICA_SNAPSHOTS(23),
  ENDORSED_BATCHES(24),
  PROPOSED_BATCHES(25),
  ENDORSED_ENTRIES(26),
  ENDORSED_HEIGHTS(27),
  FREEZES(28),

  MANAGEMENT_HISTORY(40),
  EVIDENCE(41),
  LISTED_EVIDENCE(42),
  FEED_POSITION(43),
  STATE_PROOF(44),
  HISTORY_PROOF(45);

  private final int diskId;

  Table(int diskId) {
    this.diskId = diskId;
  }

  public int getDiskId() {
    return diskId;
  }
}
