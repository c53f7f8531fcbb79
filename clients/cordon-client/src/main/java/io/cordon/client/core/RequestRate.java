package io.cordon.client.core;

import java.util.HashMap;
import java.util.Map;

/**
 * The requests a second that all clients send to one shard: the median of what its proposers have
 * reported. A client cannot derive it from its own receipts, whose batches may be atypical.
 */
final class RequestRate {
  private static final long WINDOW_MS = 2_000;

  /** A rise to this rate ends the window, because one proposer may not last until its end. */
  private static final int URGENT_REQUESTS_PER_SECOND = 1_000;

  private final Map<Integer, Integer> ratesByHost = new HashMap<>();

  /** The reports of the hosts that have returned a valid receipt in this window. */
  private final Map<Integer, Integer> ratesByProposer = new HashMap<>();

  private long windowEndMs = Long.MIN_VALUE;
  private int requestsPerSecond;

  /** {@code reportedRate} is untrusted. */
  void recordReport(int host, int reportedRate) {
    ratesByHost.put(host, Math.max(0, reportedRate));
  }

  /** Counts the last report of {@code host}, whose receipt is verified. Any host can send one. */
  void acceptReport(int host) {
    if (!(ratesByHost.get(host) instanceof Integer reportedRate)) {
      return;
    }
    ratesByProposer.put(host, reportedRate);
    if (reportedRate >= URGENT_REQUESTS_PER_SECOND
        && requestsPerSecond < URGENT_REQUESTS_PER_SECOND / 2) {
      windowEndMs = Long.MIN_VALUE;
    }
  }

  /** Returns whether a window has ended, and given a new estimate. */
  boolean updateEstimate(long nowMs) {
    if (nowMs < windowEndMs || ratesByProposer.isEmpty()) {
      return false;
    }
    requestsPerSecond =
        ratesByProposer.values().stream().sorted().toList().get(ratesByProposer.size() / 2);
    ratesByProposer.clear();
    windowEndMs = nowMs + WINDOW_MS;
    return true;
  }

  int getRequestsPerSecond() {
    return requestsPerSecond;
  }
}
