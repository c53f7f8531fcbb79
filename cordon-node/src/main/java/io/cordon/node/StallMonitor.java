package io.cordon.node;

import io.cordon.node.proto.FeedPage;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.function.LongSupplier;

/** Follows whether commits reach this host, and which domains its validator misses. */
final class StallMonitor {
  private static final long CHECK_INTERVAL_MS = 500;

  private final HostContext context;
  private final LongSupplier commitAgeMs;
  private final EventTimeline timeline;
  private List<Integer> missingDomains = List.of();
  private long lastPageMs;
  private int stalledCheckCount;

  StallMonitor(HostContext context, LongSupplier commitAgeMs, EventTimeline timeline) {
    this.context = context;
    this.commitAgeMs = commitAgeMs;
    this.timeline = timeline;
    lastPageMs = context.environment().getMonotonicTimeMs();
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

  /** The first check after a pause of this host can precede the commits that wait in its socket. */
  private void checkProgress() {
    stalledCheckCount =
        commitAgeMs.getAsLong() > Node.MAX_UPDATE_AGE_MS ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount == 2) {
      timeline.onStall(listMissingDomains());
    }
  }
}
