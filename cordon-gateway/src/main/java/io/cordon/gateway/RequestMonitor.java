package io.cordon.gateway;

import io.cordon.client.ClientKey;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the metrics and the access log. Neither contains any text that a caller chose. */
final class RequestMonitor implements AutoCloseable {
  static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final int MAX_QUEUED_LINES = 1 << 17;
  private static final Set<String> LOGGED_METHODS = Set.of("GET", "HEAD", "POST");
  private static final List<Integer> BUCKET_BOUNDS_MS =
      List.of(10, 25, 50, 100, 200, 500, 1_000, 2_000, 5_000, 10_000);

  private record Series(String path, int status) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Series, Timer> timers = new ConcurrentHashMap<>();
  private final @Nullable JsonLineWriter accessLog;

  RequestMonitor(@Nullable Path accessLogFile, Callers callers, RevokedReceipts revokedReceipts)
      throws IOException {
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
    Gauge.builder("cordon_gateway_client_keys", () -> callers.listKeys().size())
        .description("Client keys that the gateway signs with.")
        .register(registry);
    Gauge.builder(
            "jvm_heap_used_bytes",
            () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory())
        .description("Heap in use, garbage included.")
        .register(registry);
  }

  /**
   * {@code path} is that of an endpoint, or "other". {@code key} is null without valid credentials.
   */
  void recordRequest(
      HttpServer.Exchange exchange, String path, @Nullable ClientKey key, int status) {
    long durationNs = System.nanoTime() - exchange.receivedNs();
    timers
        .computeIfAbsent(new Series(path, status), this::registerTimer)
        .record(durationNs, TimeUnit.NANOSECONDS);
    if (accessLog != null) {
      String method = exchange.request().method().name();
      // No value needs escaping. A JSON tree for each line was 11% of the gateway's allocation.
      String line =
          "{\"time\":\""
              + Instant.now()
              + "\",\"address\":\""
              + NetUtil.toAddressString(exchange.remoteAddress().getAddress())
              + "\",\"client\":"
              + (key == null ? "null" : String.valueOf(key.clientId()))
              + ",\"method\":\""
              + (LOGGED_METHODS.contains(method) ? method : "other")
              + "\",\"path\":\""
              + path
              + "\",\"status\":"
              + status
              + ",\"duration_ms\":"
              + TimeUnit.NANOSECONDS.toMillis(durationNs)
              + "}\n";
      accessLog.appendLine(line.getBytes(StandardCharsets.UTF_8));
    }
  }

  String formatMetrics() {
    return registry.scrape();
  }

  @Override
  public void close() {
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
