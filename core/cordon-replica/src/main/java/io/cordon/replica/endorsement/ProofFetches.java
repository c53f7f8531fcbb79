package io.cordon.replica.endorsement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides when an endorser asks each requester for a missing proof: one of them in each round. */
final class ProofFetches {
  /** Hostile requesters cannot delay the turn of a correct one beyond this. */
  private static final long MAX_DELAY_MS = 200;

  private record Fetch(long startMs, Set<Integer> askedHosts) {}

  private final Map<Long, Fetch> fetchesByHeight = new HashMap<>();

  /**
   * Returns whether to ask {@code host} now. With {@code isExpected}, the first round is skipped.
   */
  boolean tryStartFetch(long height, int host, boolean isExpected, long roundMs, long nowMs) {
    Fetch fetch = fetchesByHeight.computeIfAbsent(height, _ -> new Fetch(nowMs, new HashSet<>()));
    long delayMs = (fetch.askedHosts().size() + (isExpected ? 1 : 0)) * roundMs;
    return nowMs - fetch.startMs() >= Math.min(MAX_DELAY_MS, delayMs)
        && fetch.askedHosts().add(host);
  }

  boolean isMissing(long height) {
    return fetchesByHeight.containsKey(height);
  }

  /** A repeated request shows that a fetch or its answer may be lost. */
  void allowRepeat(int host) {
    fetchesByHeight.values().forEach(fetch -> fetch.askedHosts().remove(host));
  }

  void removeHeight(long height) {
    fetchesByHeight.remove(height);
  }

  void removeHeights(Predicate<Long> isObsolete) {
    fetchesByHeight.keySet().removeIf(isObsolete);
  }
}
