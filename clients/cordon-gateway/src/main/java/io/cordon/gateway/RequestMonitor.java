package io.cordon.gateway;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the metrics, the access log and the traces. None has data of a request's body or target.
 */
final class RequestMonitor implements AutoCloseable {
  static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final int MAX_QUEUED_LINES = 1 << 17;

  private static final List<Integer> BUCKET_BOUNDS_MS =
      List.of(10, 25, 50, 100, 200, 500, 1_000, 2_000, 5_000, 10_000);

  private record Series(String path, int status) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Series, Timer> timers = new ConcurrentHashMap<>();
  private final @Nullable JsonLineWriter accessLog;
  private final TraceExporter traces;

  RequestMonitor(
      @Nullable Path accessLogFile,
      TraceExporter traces,
      Callers callers,
      RevokedReceipts revokedReceipts)
      throws IOException {
    this.traces = traces;
    accessLog =
        accessLogFile == null
            ? null
            : new JsonLineWriter(accessLogFile, /* durable= */ false, MAX_QUEUED_LINES);
    if (accessLog != null) {
      FunctionCounter.builder(
              "cordon_gateway_access_log_dropped_lines", accessLog, JsonLineWriter::getDroppedCount)
          .description("Access log lines that could not be written.")
          .register(registry);
    }
    FunctionCounter.builder(
            "cordon_gateway_revoked_receipts", revokedReceipts, RevokedReceipts::countReceipts)
        .description("Receipts in the revocation file.")
        .register(registry);
    Gauge.builder("cordon_gateway_credential_errors", () -> callers.listErrors().size())
        .description("Unusable key, token and client certificate files.")
        .register(registry);
    Gauge.builder("cordon_gateway_client_keys", callers::countKeys)
        .description("Client keys that the gateway signs with.")
        .register(registry);
    Gauge.builder(
            "jvm_heap_used_bytes",
            () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory())
        .description("Heap in use, garbage included.")
        .register(registry);
  }

  void recordRequest(RequestTrace trace, InetAddress address, int status) {
    long durationNs = trace.getElapsedNs();
    Instant endTime = Instant.now();
    timers
        .computeIfAbsent(new Series(trace.path, status), this::registerTimer)
        .record(durationNs, TimeUnit.NANOSECONDS);
    String traceId = traces.exportRequest(trace, status, endTime, durationNs);
    if (accessLog != null) {
      accessLog.appendLine(
          AccessLogFormat.formatLine(trace, traceId, address, status, endTime, durationNs));
    }
  }

  String formatMetrics() {
    return registry.scrape();
  }

  @Override
  public void close() {
    traces.close();
    if (accessLog != null) {
      accessLog.close();
    }
  }

  private Timer registerTimer(Series series) {
    return Timer.builder("cordon_gateway_request_duration")
        .description("Time from a complete request to its response.")
        .tags("path", series.path(), "status", String.valueOf(series.status()))
        .serviceLevelObjectives(
            BUCKET_BOUNDS_MS.stream().map(Duration::ofMillis).toArray(Duration[]::new))
        .register(registry);
  }
}
