package io.cordon.replica.store;

import io.cordon.protocol.runtime.Environment;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.LongConsumer;

/** Runs the {@link CopyScrub}s of a host, one step at a time, and urgent passes first. */
final class ScrubScheduler {
  private static final long STEP_INTERVAL_MS = 500;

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
            Comparator.<CopyScrub, Boolean>comparing(scrub -> !scrub.isUrgent())
                .thenComparingLong(CopyScrub::getNextPassMs))
        .ifPresentOrElse(this::queueStep, this::scheduleStep);
  }

  private void queueStep(CopyScrub scrub) {
    long pauseMs = scrub.isUrgent() ? 0 : STEP_INTERVAL_MS;
    host.writeQueue.addTask(
        scrub::runStep,
        step -> {
          byteCounter.accept(step.byteCount());
          if (scrub.getDamagedPositions().isEmpty()) {
            step.failures().forEach(host::reportError);
          }
          scrub.acceptStep(step, environment.getMonotonicTimeMs());
          environment.schedule(pauseMs, this::runStep);
        },
        _ -> scheduleStep());
  }
}
