package io.cordon.consensus.host;

/**
 * Decides when a validator hands its role to a faster standby. The slowest validators set the round
 * interval, and equal virtual machines differ in speed by a factor of two. All standbys apply the
 * same commits, so their CPU time for a commit compares them. See journal/round-cost.md.
 */
final class SpeedMonitor {
  /** The largest cost of the successor, in percent of the validator's. */
  static final int MAX_COST_PERCENT = 80;

  /** Outlasts the low cost that a follower reports after it has applied a backlog. */
  static final int MIN_SLOWER_COMMITS = 128;

  /** Domains take turns, because a new validator finds the others by their latest blocks. */
  static final int COMMITS_PER_TURN = 4;

  static final int BACKOFF_MS = 600_000;

  private long lastAdequateIndex;
  private long nextHandoverMs = Long.MIN_VALUE;

  /** Restarts the comparison at {@code commitIndex}. */
  void resetComparison(long commitIndex) {
    lastAdequateIndex = commitIndex;
  }

  void recordCosts(long commitIndex, long validatorCostUs, long followerCostUs) {
    if (100 * followerCostUs >= MAX_COST_PERCENT * validatorCostUs) {
      resetComparison(commitIndex);
    }
  }

  /** Returns whether the validator of {@code domain} must resign, and if so starts the backoff. */
  boolean tryStartHandover(long commitIndex, int domain, int domainCount, long nowMs) {
    if (commitIndex - lastAdequateIndex < MIN_SLOWER_COMMITS
        || commitIndex / COMMITS_PER_TURN % domainCount != domain
        || nowMs < nextHandoverMs) {
      return false;
    }
    nextHandoverMs = nowMs + BACKOFF_MS;
    return true;
  }
}
