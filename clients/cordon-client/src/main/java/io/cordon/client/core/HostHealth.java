package io.cordon.client.core;

import java.util.ArrayList;
import java.util.List;

/**
 * What one client remembers about hosts. It affects only latency, never which receipts are valid.
 *
 * <p>A host that fails, lies, is slow or is overtaken by a hedged request becomes suspected. After
 * a penalty that doubles on repeats, single probe requests go to it until one is answered in time.
 */
final class HostHealth {
  private static final long BASE_PENALTY_MS = 1_000;
  private static final int MAX_PENALTY_DOUBLINGS = 5;
  private static final long FAILURE_MEMORY_MS = 120_000;
  private static final int MAX_CONSECUTIVE_SLOW_REPLIES = 8;
  private static final long RECENT_RECEIPT_MS = 4_000;
  private static final long MAX_PROGRESS_STEP_MS = 50;
  private static final long MAX_DELIVERY_GAP_MS = 2_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Entry {
    boolean suspected;
    int failureCount;
    int slowReplyCount;
    long lastFailureMs = NEVER;
    long lastReplyMs = NEVER;
    long lastReceiptMs = NEVER;
    long latestAnsweredSendMs = NEVER;

    /** When the first request since the host's last receipt was sent. */
    long silentSinceMs = Long.MAX_VALUE;

    /** The same, on the clock of {@link #progressMs}. */
    long silentSinceProgressMs;

    long nextProbeMs;
    long disconnectCount;

    long getPenaltyMs() {
      return BASE_PENALTY_MS << Math.min(failureCount - 1, MAX_PENALTY_DOUBLINGS);
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** A clock that runs only while some host returns receipts, so a stalled log stops it. */
  private long progressMs;

  private long lastProgressMs;
  private long latestAnsweredSendMs = NEVER;

  void recordRequest(int host, long nowMs) {
    Entry entry = getEntry(host);
    if (nowMs < entry.silentSinceMs) {
      entry.silentSinceMs = nowMs;
      entry.silentSinceProgressMs = progressMs;
    }
  }

  /**
   * Records that an earlier attempt, sent at {@code answeredSendMs}, has made a hedge to the host
   * needless. Its receipt will not be verified, so a silence that began since then shows nothing.
   */
  void recordUnusedHedge(int host, long answeredSendMs) {
    Entry entry = getEntry(host);
    if (entry.silentSinceMs >= answeredSendMs) {
      entry.silentSinceMs = Long.MAX_VALUE;
    }
  }

  /** Records a failed call. Calls that were already in flight at the last failure add nothing. */
  void recordFailure(int host, long sendMs, long nowMs) {
    Entry entry = getEntry(host);
    if (sendMs <= entry.lastFailureMs) {
      return;
    }
    if (nowMs - entry.lastFailureMs > FAILURE_MEMORY_MS) {
      entry.failureCount = 0;
    }
    entry.suspected = true;
    entry.failureCount++;
    entry.slowReplyCount = 0;
    entry.lastFailureMs = nowMs;
    entry.nextProbeMs = nowMs + entry.getPenaltyMs();
  }

  /** Records a verified reply to a call sent at {@code sendMs}. */
  void recordSuccess(int host, long sendMs, long nowMs, boolean slow) {
    Entry entry = getEntry(host);
    entry.lastReceiptMs = nowMs;
    entry.latestAnsweredSendMs = Math.max(entry.latestAnsweredSendMs, sendMs);
    entry.silentSinceMs = Long.MAX_VALUE;
    progressMs += Math.clamp(nowMs - lastProgressMs, 0, MAX_PROGRESS_STEP_MS);
    lastProgressMs = nowMs;
    latestAnsweredSendMs = Math.max(latestAnsweredSendMs, sendMs);
    if (slow) {
      if (++entry.slowReplyCount >= MAX_CONSECUTIVE_SLOW_REPLIES) {
        recordFailure(host, sendMs, nowMs);
      }
      return;
    }
    entry.slowReplyCount = 0;
    if (entry.suspected && sendMs >= entry.lastFailureMs + entry.getPenaltyMs()) {
      entry.suspected = false;
    }
  }

  /** Records any reply to a request, valid or not. */
  void recordReply(int host, long nowMs) {
    getEntry(host).lastReplyMs = nowMs;
  }

  void recordDisconnect(int host, long nowMs) {
    Entry entry = getEntry(host);
    entry.disconnectCount++;
    entry.lastReplyMs = NEVER;
    if (!entry.suspected) {
      recordFailure(host, nowMs, nowMs);
    }
  }

  /** Returns a number that changes whenever calls in flight to the host may have been lost. */
  long getDisconnectCount(int host) {
    return getEntry(host).disconnectCount;
  }

  boolean isSuspected(int host) {
    return getEntry(host).suspected;
  }

  /** Returns for how long other hosts have answered later requests while this one returned none. */
  long getSilenceMs(int host) {
    Entry entry = getEntry(host);
    return latestAnsweredSendMs <= entry.silentSinceMs
        ? 0
        : Math.min(
            latestAnsweredSendMs - entry.silentSinceMs, progressMs - entry.silentSinceProgressMs);
  }

  /** Returns true if the host has returned a receipt for a call sent after {@code sendMs}. */
  boolean hasAnsweredLaterCall(int host, long sendMs) {
    return getEntry(host).latestAnsweredSendMs > sendMs;
  }

  /** Returns true if the host is not suspected and has sent a reply since {@code sinceMs}. */
  boolean isAnswering(int host, long sinceMs) {
    Entry entry = getEntry(host);
    return !entry.suspected && entry.lastReplyMs >= sinceMs;
  }

  /** Returns true if the host has recently sent a valid receipt, however late. */
  boolean hasRecentReceipt(int host, long nowMs) {
    return nowMs - getEntry(host).lastReceiptMs <= RECENT_RECEIPT_MS;
  }

  /** Returns true if the host is still connected and returns receipts, however late. */
  boolean isDelivering(int host, long nowMs) {
    return hasRecentReceipt(host, nowMs)
        && getEntry(host).lastReplyMs != NEVER
        && getSilenceMs(host) < MAX_DELIVERY_GAP_MS;
  }

  int getFailureCount(int host) {
    return getEntry(host).failureCount;
  }

  /** Returns true if the next call should test the suspected host. */
  boolean tryAcquireProbe(int host, long nowMs) {
    Entry entry = getEntry(host);
    if (nowMs < entry.nextProbeMs) {
      return false;
    }
    entry.nextProbeMs = nowMs + entry.getPenaltyMs();
    return true;
  }

  private Entry getEntry(int host) {
    while (entries.size() <= host) {
      entries.add(new Entry());
    }
    return entries.get(host);
  }
}
