package io.cordon.node;

import io.cordon.node.proto.FeedPage;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.function.LongSupplier;

/** Follows whether commits reach this host, and which domains its validator misses. */
final class StallMonitor {
  private static final long CHECK_INTERVAL_MS = 500;

  /** A healthy idle log can go four rounds without a commit. */
  private static final int STALL_IDLE_ROUNDS = 8;

  private final HostContext context;
  private final LongSupplier commitAgeMs;
  private final EventTimeline timeline;
  private List<Integer> missingDomains = List.of();
  private long lastPageMs;
  private int stalledCheckCount;
  private long lastStallMs;

  StallMonitor(HostContext context, LongSupplier commitAgeMs, EventTimeline timeline) {
    this.context = context;
    this.commitAgeMs = commitAgeMs;
    this.timeline = timeline;
    lastPageMs = context.environment().getMonotonicTimeMs();
    lastStallMs = lastPageMs;
  }

  void start() {
    context.environment().scheduleRepeating(CHECK_INTERVAL_MS, this::checkProgress);
  }

  void onPage(FeedPage page) {
    missingDomains = page.getMissingDomainsList();
    lastPageMs = context.environment().getMonotonicTimeMs();
  }

  /** Returns only the host's own domain if its validator does not answer. */
  List<Integer> listMissingDomains() {
    return context.environment().getMonotonicTimeMs() - lastPageMs > Node.MAX_UPDATE_AGE_MS
        ? List.of(context.domain())
        : missingDomains;
  }

  boolean isStalled() {
    return commitAgeMs.getAsLong() > getMaxCommitAgeMs();
  }

  /**
   * Returns whether validators that started with this host or during a stall may still be in their
   * grace period. A stall is detected only after {@link #getMaxCommitAgeMs}, which adds to it.
   */
  boolean isInGracePeriod() {
    return context.environment().getMonotonicTimeMs() - lastStallMs
        < context.cluster().getParameters().getGracePeriodMs() + getMaxCommitAgeMs();
  }

  long getMaxCommitAgeMs() {
    long idleRoundMs = context.cluster().getParameters().getIdleRoundIntervalMs();
    return Math.max(Node.MAX_UPDATE_AGE_MS, STALL_IDLE_ROUNDS * idleRoundMs);
  }

  /** The first check after a pause of this host can precede the commits that wait in its socket. */
  private void checkProgress() {
    stalledCheckCount = isStalled() ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount > 0) {
      lastStallMs = context.environment().getMonotonicTimeMs();
    }
    if (stalledCheckCount == 2) {
      timeline.onStall(listMissingDomains());
    }
  }
}
