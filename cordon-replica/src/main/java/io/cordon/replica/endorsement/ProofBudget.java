package io.cordon.replica.endorsement;

import java.util.HashMap;
import java.util.Map;

/** Bounds the memory and the useless work that the members of one domain cause at an endorser. */
final class ProofBudget {
  /** One further item of any size is accepted below this, because a proof can have 13 MiB. */
  static final long MAX_WAITING_BYTES = 4 << 20;

  static final long MIN_ITEM_BYTES = 512;

  /** Rejecting the largest proof takes tens of milliseconds. */
  static final long PENALTY_MS = 1_000;

  private final Map<Integer, Long> waitingBytesByDomain = new HashMap<>();
  private final Map<Integer, Long> penaltyEndsMsByDomain = new HashMap<>();

  boolean tryReserve(int domain, long byteCount) {
    if (waitingBytesByDomain.getOrDefault(domain, 0L) >= MAX_WAITING_BYTES) {
      return false;
    }
    waitingBytesByDomain.merge(domain, MIN_ITEM_BYTES + byteCount, Long::sum);
    return true;
  }

  void releaseBytes(int domain, long byteCount) {
    waitingBytesByDomain.merge(domain, -MIN_ITEM_BYTES - byteCount, Long::sum);
  }

  void recordInvalidProof(int domain, long nowMs) {
    penaltyEndsMsByDomain.put(domain, nowMs + PENALTY_MS);
  }

  boolean isPenalized(int domain, long nowMs) {
    return nowMs < penaltyEndsMsByDomain.getOrDefault(domain, Long.MIN_VALUE);
  }

  long getWaitingBytes() {
    return waitingBytesByDomain.values().stream().mapToLong(Long::longValue).sum();
  }
}
