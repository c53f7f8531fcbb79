package io.cordon.replica.store;

import io.cordon.protocol.runtime.Environment;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.LongConsumer;

/** Runs the {@link CopyScrub}s of a host, one step at a time, and fast passes first. */
final class ScrubScheduler {
  private static final long STEP_INTERVAL_MS = 500;

  /** A slow pass over 32 GB takes 17 hours, and about 400 reads a second. */
  private static final long SLOW_STEP_BYTES = 256 << 10;

  private static final long FAST_STEP_BYTES = 4 << 20;

  private final Environment environment;
  private final HostPages host;
  private final Collection<CopyPages> copies;
  private final LongConsumer byteCounter;

  /** {@code copies} is a view that follows the host's copies. */
  ScrubScheduler(Environment environment, HostPages host, Collection<CopyPages> copies) {
    this.environment = environment;
    this.host = host;
    this.copies = copies;
    byteCounter =
        environment
            .getMetrics()
            .registerCounter("page_scrubbed_bytes", "Pages that the scrub has verified");
  }

  void scheduleStep() {
    environment.schedule(STEP_INTERVAL_MS, this::runStep);
  }

  private void runStep() {
    long nowMs = environment.getMonotonicTimeMs();
    copies.forEach(pages -> pages.scrub.checkFailedReads(nowMs));
    copies.stream()
        .filter(pages -> !pages.importing)
        .map(pages -> pages.scrub)
        .filter(scrub -> scrub.getNextPassMs() <= nowMs)
        .min(
            Comparator.<CopyScrub, Boolean>comparing(scrub -> !scrub.isFast())
                .thenComparingLong(CopyScrub::getNextPassMs))
        .ifPresentOrElse(this::queueStep, this::scheduleStep);
  }

  private void queueStep(CopyScrub scrub) {
    long maxBytes = scrub.isFast() ? FAST_STEP_BYTES : SLOW_STEP_BYTES;
    host.writeQueue.addTask(
        () -> scrub.runStep(maxBytes),
        step -> {
          byteCounter.accept(step.byteCount());
          step.failures().forEach(host::reportError);
          scrub.acceptStep(step, environment.getMonotonicTimeMs());
          environment.schedule(maxBytes == FAST_STEP_BYTES ? 0 : STEP_INTERVAL_MS, this::runStep);
        },
        _ -> scheduleStep());
  }
}
