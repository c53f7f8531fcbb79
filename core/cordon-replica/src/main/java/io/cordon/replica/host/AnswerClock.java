package io.cordon.replica.host;

import io.cordon.protocol.runtime.TrafficClass;

/**
 * Measures the time in which an answer could have reached this host's copies. It stops while the
 * process or the log does, and runs slower while the host has a backlog, so that neither looks like
 * a missing answer.
 */
public final class AnswerClock {
  /** Proofs cost far more than a wait, so holders that may only be busy get this long. */
  public static final long HOLDER_TIMEOUT_MS = 500;

  /** Holders that keep answering get this long for one item, so a trickle blocks no shard. */
  public static final long MAX_HOLDER_DELAY_MS = 3 * HOLDER_TIMEOUT_MS;

  /** A host that is flooded for ever must still find out that holders are silent. */
  private static final double MAX_SLOWDOWN = 4;

  /** The feed reports the log's time at least this often, or once a round. */
  private static final long MAX_FEED_INTERVAL_MS = 250;

  private final ReplicaContext context;
  private double timeMs;
  private long activeTimeMs;

  /** The log's time that no tick has used yet. */
  private long logCreditMs;

  AnswerClock(ReplicaContext context) {
    this.context = context;
  }

  public void handleTick() {
    long newActiveTimeMs = context.clusterState.getActiveTimeMs();
    logCreditMs =
        Math.clamp(
            logCreditMs + newActiveTimeMs - activeTimeMs,
            0,
            Math.max(MAX_FEED_INTERVAL_MS, 2 * context.feed.getRoundIntervalMs()));
    activeTimeMs = newActiveTimeMs;
    long stepMs = Math.min(logCreditMs, ReplicaContext.TICK_MS);
    logCreditMs -= stepMs;
    double backlogMs =
        Math.max(
            context.load.getAverageDelayMs(),
            context.environment.getQueueDelayMs(TrafficClass.GROUPS));
    timeMs += stepMs / Math.clamp(backlogMs / LoadMonitor.BUSY_DELAY_MS, 1, MAX_SLOWDOWN);
  }

  public long getTimeMs() {
    return (long) timeMs;
  }

  /**
   * Returns whether an item that has waited since {@code startMs} has timed out, if the last answer
   * that counts as progress came at {@code progressMs}.
   */
  public boolean isOverdue(long startMs, long progressMs, long timeoutMs) {
    return getTimeMs() - Math.max(startMs, progressMs) >= timeoutMs
        || getTimeMs() - startMs >= timeoutMs * (MAX_HOLDER_DELAY_MS / HOLDER_TIMEOUT_MS);
  }
}
