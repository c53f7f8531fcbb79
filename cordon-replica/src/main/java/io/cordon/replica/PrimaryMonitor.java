package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Term;
import io.cordon.replica.BatchStore.StoredBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Times the batches that wait for the primary, and counts the members' complaints. A member
 * complains on a timeout, or if more than n - q others or the primary do. It ends the term at q
 * complaints, which makes every correct member complain and end it too.
 */
final class PrimaryMonitor {
  private static final long MIN_TIMEOUT_MS = 250;
  private static final long MAX_TIMEOUT_MS = 2_000;
  private static final long COMPLAINT_LIFETIME_MS = 1_000;
  private static final int LATENCY_FACTOR = 4;
  private static final double SAMPLE_WEIGHT = 1.0 / 16;

  /** The clock of the timeouts counts ticks, so a pause of this process does not expire them. */
  private long clockMs;

  private final Map<StoredBatch, Long> waitStartsMs = new LinkedHashMap<>();
  private final Map<Integer, Long> complaintTimesMs = new HashMap<>();
  private double latencyMs = MIN_TIMEOUT_MS;
  private int failedTermCount;

  void addBatch(StoredBatch stored) {
    waitStartsMs.putIfAbsent(stored, clockMs);
  }

  Set<StoredBatch> getWaitingBatches() {
    return waitStartsMs.keySet();
  }

  void recordCommitted(StoredBatch stored) {
    failedTermCount = 0;
    if (waitStartsMs.remove(stored) instanceof Long startMs) {
      latencyMs += SAMPLE_WEIGHT * (clockMs - startMs - latencyMs);
    }
  }

  void startTerm() {
    failedTermCount = Math.min(failedTermCount + 1, 3);
    waitStartsMs.replaceAll((_, _) -> clockMs);
    complaintTimesMs.clear();
  }

  void handleTick(long logTimeMs) {
    clockMs += ReplicaContext.TICK_MS;
    waitStartsMs.keySet().removeIf(stored -> stored.isOrdered() || stored.expiryMs < logTimeMs);
    complaintTimesMs.values().removeIf(timeMs -> clockMs - timeMs > COMPLAINT_LIFETIME_MS);
  }

  void addComplaint(int host) {
    complaintTimesMs.put(host, clockMs);
  }

  boolean shouldComplain(Term term, int localHost) {
    long timeoutMs =
        Math.clamp(
            (long) (LATENCY_FACTOR * latencyMs), MIN_TIMEOUT_MS << failedTermCount, MAX_TIMEOUT_MS);
    int otherCount = complaintTimesMs.size() - (complaintTimesMs.containsKey(localHost) ? 1 : 0);
    return otherCount > term.getView().getReplicaCount() - Views.getQuorum(term.getView())
        || (term.getPrimaryHost() != localHost
            && complaintTimesMs.containsKey(term.getPrimaryHost()))
        || (!waitStartsMs.isEmpty()
            && clockMs - waitStartsMs.values().iterator().next() >= timeoutMs);
  }

  boolean hasComplaintQuorum(Term term) {
    return complaintTimesMs.size() >= Views.getQuorum(term.getView());
  }
}
