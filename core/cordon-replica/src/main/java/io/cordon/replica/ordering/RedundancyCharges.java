package io.cordon.replica.ordering;

/**
 * Prices the requests in one shard's batches that execute nothing new. Hedges only repeat recent
 * requests, so a batch pays for their size only beyond the volume of the shard's recent useful
 * requests.
 */
final class RedundancyCharges {
  static final int MIN_ROUNDS = 3;
  static final int KIB_PER_ROUND = 4;
  private static final int RECENT_BATCH_COUNT = 128;

  private double creditKib;

  void recordUsefulBatch(int sizeKib) {
    creditKib += sizeKib - creditKib / RECENT_BATCH_COUNT;
  }

  /** Returns the further rounds that a redundant batch costs its proposer. */
  int chargeBatch(int sizeKib) {
    return Math.max(MIN_ROUNDS, chargeSize(sizeKib));
  }

  /** As {@link #chargeBatch(int)}, for a batch of which {@code usefulKib} are not redundant. */
  int chargeBatch(int sizeKib, int usefulKib) {
    if (usefulKib == 0) {
      return chargeBatch(sizeKib);
    }
    recordUsefulBatch(usefulKib);
    return chargeSize(Math.max(0, sizeKib - usefulKib));
  }

  /**
   * Returns the charge for {@code redundantKib} if {@code shareCount} proposers share the credit.
   */
  int countSizeRounds(int redundantKib, int shareCount) {
    return (int) Math.max(0, redundantKib - creditKib / shareCount) / KIB_PER_ROUND;
  }

  private int chargeSize(int redundantKib) {
    int roundCount = countSizeRounds(redundantKib, /* shareCount= */ 1);
    creditKib -= Math.min(redundantKib, creditKib);
    return roundCount;
  }
}
