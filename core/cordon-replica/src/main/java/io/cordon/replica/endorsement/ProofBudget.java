package io.cordon.replica.endorsement;

import java.util.HashMap;
import java.util.Map;

/** Bounds the memory and the useless work that the members of one domain cause at an endorser. */
final class ProofBudget {
  /** One further proof of any size is accepted below this, because a proof can have 13 MiB. */
  static final long MAX_WAITING_BYTES = 4 << 20;

  /** Proofs that cannot execute leave room for one transfer of the proofs that they wait for. */
  static final long MAX_BLOCKED_BYTES = MAX_WAITING_BYTES - ProofSender.MAX_TRANSFER_BYTES;

  static final long MIN_ITEM_BYTES = 512;

  /** Rejecting the largest proof takes tens of milliseconds. */
  static final long PENALTY_MS = 1_000;

  /** For this long after an invalid proof, its domain's penalties apply to its shard. */
  static final long PENALTY_SCOPE_MS = 30_000;

  private record Sender(int domain, int shard) {}

  private final Map<Integer, Long> waitingBytesByDomain = new HashMap<>();
  private final Map<Integer, Long> requestBytesByDomain = new HashMap<>();
  private final Map<Integer, Long> penaltyEndsMsByDomain = new HashMap<>();
  private final Map<Sender, Long> scopeEndsMsBySender = new HashMap<>();

  /** Reserves a proof. With {@code isBlocked}, the proof of an earlier height is missing. */
  boolean tryReserve(int domain, long byteCount, boolean isBlocked) {
    long waitingBytes = waitingBytesByDomain.getOrDefault(domain, 0L);
    if (waitingBytes >= MAX_WAITING_BYTES
        || (isBlocked && waitingBytes + MIN_ITEM_BYTES + byteCount > MAX_BLOCKED_BYTES)) {
      return false;
    }
    waitingBytesByDomain.merge(domain, MIN_ITEM_BYTES + byteCount, Long::sum);
    return true;
  }

  void releaseBytes(int domain, long byteCount) {
    waitingBytesByDomain.merge(domain, -MIN_ITEM_BYTES - byteCount, Long::sum);
  }

  boolean exceedsBlockedLimit(int domain) {
    return waitingBytesByDomain.getOrDefault(domain, 0L) > MAX_BLOCKED_BYTES;
  }

  /** Requests have their own limit, because no proof executes without one. */
  boolean tryReserveRequest(int domain) {
    if (requestBytesByDomain.getOrDefault(domain, 0L) >= MAX_WAITING_BYTES) {
      return false;
    }
    requestBytesByDomain.merge(domain, MIN_ITEM_BYTES, Long::sum);
    return true;
  }

  void releaseRequest(int domain) {
    requestBytesByDomain.merge(domain, -MIN_ITEM_BYTES, Long::sum);
  }

  void recordInvalidProof(int domain, int shard, long nowMs) {
    scopeEndsMsBySender.values().removeIf(endMs -> endMs <= nowMs);
    scopeEndsMsBySender.put(new Sender(domain, shard), nowMs + PENALTY_SCOPE_MS);
    penaltyEndsMsByDomain.put(domain, nowMs + PENALTY_MS);
  }

  /** Other shards are exempt, because a diverged shard's correct members send invalid proofs. */
  boolean isPenalized(int domain, int shard, long nowMs) {
    return nowMs < penaltyEndsMsByDomain.getOrDefault(domain, Long.MIN_VALUE)
        && hasSentInvalidProof(domain, shard, nowMs);
  }

  boolean hasSentInvalidProof(int domain, int shard, long nowMs) {
    return nowMs < scopeEndsMsBySender.getOrDefault(new Sender(domain, shard), Long.MIN_VALUE);
  }

  long getWaitingBytes() {
    return waitingBytesByDomain.values().stream().mapToLong(Long::longValue).sum();
  }
}
