package io.cordon.manager;

import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures how late the event loop runs its timers, whether from load, collection or a pause. */
final class LoopMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LoopMonitor.class);
  private static final long INTERVAL_MS = 250;
  private static final long WARNING_DELAY_MS = 500;

  private final Environment environment;
  private final WorkerPool workers;
  private final LongConsumer delayCounter;
  private long lastTickMs;

  private LoopMonitor(Environment environment, WorkerPool workers) {
    this.environment = environment;
    this.workers = workers;
    lastTickMs = environment.getMonotonicTimeMs();
    Metrics metrics = environment.getMetrics();
    delayCounter =
        metrics.registerCounter(
            "event_loop_delay_ms", "Summed lateness of a " + INTERVAL_MS + " ms timer.");
    metrics.registerGauge(
        "worker_queued_tasks", "Tasks that wait for a thread.", workers::getQueuedTaskCount);
  }

  static void startMonitoring(Environment environment, WorkerPool workers) {
    environment.scheduleRepeating(INTERVAL_MS, new LoopMonitor(environment, workers)::onTick);
  }

  private void onTick() {
    long nowMs = environment.getMonotonicTimeMs();
    long delayMs = Math.max(0, nowMs - lastTickMs - INTERVAL_MS);
    lastTickMs = nowMs;
    delayCounter.accept(delayMs);
    if (delayMs >= WARNING_DELAY_MS) {
      LOG.atWarn().addKeyValue("delay_ms", delayMs).log("event loop was delayed");
    }
    workers.adjustThreadCount();
  }
}
