package io.cordon.simulator.checks;

import java.util.function.IntSupplier;

/**
 * Bounds the units of one batch by the costs in docs/state-format.md. The exact cost depends on the
 * trie's pages, so the executor chooses the first {@code BATCH_FULL} index between the bounds.
 */
final class BatchBudget {
  private static final long USABLE_UNITS = (10 << 20) - (640 << 10);
  private static final int OPERATION_UNITS = 64;
  private static final int PAGE_BYTES = 2_048;
  private static final int LEVEL_UNITS = 58;

  /** A deeper page needs two key hashes with a common prefix of this many bits. */
  private static final int MAX_LEVEL_COUNT = 64;

  /** Covers an entry's header, and the fields of a stored result other than its payload. */
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 256;

  /** Bounds what a batch reserves for the proof of a directory and of two further objects. */
  private static final int MAX_DIRECTORY_UNITS = 2 << 20;

  private final int maxLookupUnits;
  private final IntSupplier firstFullIndexSupplier;
  private int firstFullIndex = -1;
  private long minUnits;
  private long maxUnits;

  /**
   * @param maxValueBytes bounds the values and result payloads in the state before the batch
   * @param firstFullIndexSupplier returns the executor's first {@code BATCH_FULL} index, or the
   *     request count
   */
  BatchBudget(int maxValueBytes, IntSupplier firstFullIndexSupplier) {
    this.firstFullIndexSupplier = firstFullIndexSupplier;
    maxLookupUnits =
        Math.max(PAGE_BYTES, maxValueBytes + MAX_ENTRY_OVERHEAD_BYTES)
            + MAX_LEVEL_COUNT * LEVEL_UNITS;
    // The expiry horizon and the change head.
    maxUnits = 2L * (maxLookupUnits + PAGE_BYTES);
  }

  /**
   * Returns false if the request at {@code index} is {@code BATCH_FULL}. Call it for each index.
   */
  boolean tryStartRequest(int index) {
    if (maxUnits > USABLE_UNITS) {
      if (firstFullIndex < 0) {
        firstFullIndex = firstFullIndexSupplier.getAsInt();
      }
      Invariant.RECEIPT_MATCHES_REPLAY.checkCondition(
          firstFullIndex >= index,
          "request %d is BATCH_FULL, but the upper bound of the units fitted until request %d",
          firstFullIndex,
          index);
      if (index == firstFullIndex) {
        return false;
      }
      Invariant.RECEIPT_MATCHES_REPLAY.checkCondition(
          minUnits <= USABLE_UNITS,
          "request %d is not BATCH_FULL after at least %d units",
          index,
          minUnits);
    }
    // The stored result.
    maxUnits += maxLookupUnits + PAGE_BYTES;
    return true;
  }

  /** Charges a get, put or delete that transfers from {@code minBytes} to {@code maxBytes}. */
  void chargeOperation(int minBytes, int maxBytes) {
    minUnits += OPERATION_UNITS + minBytes;
    maxUnits += OPERATION_UNITS + maxBytes;
  }

  /** Charges a request's first use of a key, whose page has at least {@code minPageBytes}. */
  void chargeLookup(int minPageBytes) {
    minUnits += LEVEL_UNITS + minPageBytes;
    maxUnits += maxLookupUnits;
  }

  void chargeDirectory() {
    maxUnits += MAX_DIRECTORY_UNITS;
  }

  /** Charges the expiry horizon, the change head and the root page of an object in a directory. */
  void chargeOpening() {
    maxUnits += 3L * (maxLookupUnits + PAGE_BYTES);
  }

  void chargeFirstWrite() {
    chargeUnits(PAGE_BYTES);
  }

  void chargeUnits(long units) {
    minUnits += units;
    maxUnits += units;
  }
}
