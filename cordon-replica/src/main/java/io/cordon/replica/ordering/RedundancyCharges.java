package io.cordon.replica.ordering;

/**
 * Prices the batches of one object that execute no new request. Hedges only repeat recent requests,
 * so a batch pays for its size only beyond the volume of the object's recent useful batches.
 */
final class RedundancyCharges {
  private static final int MIN_ROUNDS = 3;
  private static final int KIB_PER_ROUND = 4;
  private static final int RECENT_BATCH_COUNT = 128;

  private double creditKib;

  void recordUsefulBatch(int sizeKib) {
    creditKib += sizeKib - creditKib / RECENT_BATCH_COUNT;
  }

  /** Returns the further rounds that a redundant batch costs its proposer. */
  int chargeBatch(int sizeKib) {
    double coveredKib = Math.min(sizeKib, creditKib);
    creditKib -= coveredKib;
    return Math.max(MIN_ROUNDS, (int) (sizeKib - coveredKib) / KIB_PER_ROUND);
  }
}
