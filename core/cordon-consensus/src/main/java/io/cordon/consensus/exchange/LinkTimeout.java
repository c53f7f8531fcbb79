package io.cordon.consensus.exchange;

/**
 * The time that a lagging host allows every server for a reply. If its own link is slow, all
 * servers time out, and each further request adds a page to that link.
 *
 * <p>Only a timeout raises the value, so a server cannot gain time by replying slowly. A correct
 * server on a fast link undoes what the silent servers before it have added.
 */
public final class LinkTimeout {
  static final int MIN_MS = 300;
  static final int MAX_DOUBLINGS = 4;

  private static final int MAX_MS = MIN_MS << MAX_DOUBLINGS;
  private static final int LATENCY_FACTOR = 2;

  /**
   * A saturated link delays the other domains' claims too, so they can be missing for this long.
   */
  private static final int MAX_CLAIM_GAP_MS = MAX_MS;

  private long timeoutMs = MIN_MS;
  private long lagEndMs = Long.MIN_VALUE;
  private boolean lagging;

  /** Hostile claims alone must not raise the timeout, or they could prepare a long one. */
  void recordTick(boolean isCorrectDomainAhead, long nowMs) {
    lagEndMs = isCorrectDomainAhead ? nowMs + MAX_CLAIM_GAP_MS : lagEndMs;
    lagging = nowMs < lagEndMs;
    timeoutMs = lagging ? timeoutMs : MIN_MS;
  }

  boolean isLagging() {
    return lagging;
  }

  long getTimeoutMs() {
    return timeoutMs;
  }

  void recordTimeout() {
    timeoutMs = Math.min(2 * timeoutMs, MAX_MS);
  }

  /** Small replies are fast on any link, so a session without a large one at most halves it. */
  void recordUsefulSession(long maxLatencyMs, int maxReplyBytes) {
    long lowerBoundMs =
        maxReplyBytes >= LogServer.PAGE_BYTES / 2 ? MIN_MS : Math.max(MIN_MS, timeoutMs / 2);
    timeoutMs = Math.clamp(LATENCY_FACTOR * maxLatencyMs, lowerBoundMs, timeoutMs);
  }
}
