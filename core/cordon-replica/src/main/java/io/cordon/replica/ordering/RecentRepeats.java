package io.cordon.replica.ordering;

import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Request;
import java.util.TreeMap;

/**
 * Distinguishes a client's newly signed repeats of a request id from a proposer's replays.
 *
 * <p>It keeps a fingerprint of every executed repeat until the repeat's deadline, because an
 * evicted one could be replayed for free. So the host's rate of execution and {@code
 * max_request_lifetime_ms} bound its size, at 11 to 22 bytes for each repeat.
 */
final class RecentRepeats {
  private static final long BUCKET_MS = 1_000;

  private final TreeMap<Long, FingerprintSet> fingerprintsByEndMs = new TreeMap<>();

  /** Records an unexpired repeat, and returns whether this is its first copy. */
  boolean addRepeat(Request repeat) {
    long endMs = Math.ceilDiv(repeat.getDeadlineMs(), BUCKET_MS) * BUCKET_MS;
    return fingerprintsByEndMs
        .computeIfAbsent(endMs, _ -> new FingerprintSet())
        .addFingerprint(MessageDigests.hashRequest(repeat).asReadOnlyByteBuffer().getLong() | 1);
  }

  void evictExpiredRepeats(long logTimeMs) {
    while (!fingerprintsByEndMs.isEmpty() && fingerprintsByEndMs.firstKey() < logTimeMs) {
      fingerprintsByEndMs.pollFirstEntry();
    }
  }

  /** A hash set of uniformly distributed values other than 0, with linear probing. */
  private static final class FingerprintSet {
    private long[] slots = new long[4];
    private int size;

    boolean addFingerprint(long fingerprint) {
      if (4 * size >= 3 * slots.length) {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (long old : oldSlots) {
          slots[findSlot(old)] = old;
        }
      }
      int index = findSlot(fingerprint);
      if (slots[index] == fingerprint) {
        return false;
      }
      slots[index] = fingerprint;
      size++;
      return true;
    }

    /** Returns the index of {@code fingerprint}, or else of the free slot for it. */
    private int findSlot(long fingerprint) {
      int mask = slots.length - 1;
      int index = (int) (fingerprint >>> Integer.SIZE) & mask;
      while (slots[index] != 0 && slots[index] != fingerprint) {
        index = (index + 1) & mask;
      }
      return index;
    }
  }
}
