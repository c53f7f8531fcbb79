package io.cordon.manager;

import io.cordon.protocol.runtime.DurationHistogram;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats samples and process statistics for Prometheus, off the event loop. */
final class PrometheusExporter {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** Prometheus measures time in seconds. */
  private static final Pattern TIME_UNIT_SUFFIX = Pattern.compile("_(ms|milliseconds|us)$");

  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<String, AtomicLong> valuesByName = new HashMap<>();
  private final Map<String, MultiGauge> gaugesByName = new HashMap<>();

  PrometheusExporter() {
    FunctionCounter.builder("process_cpu_seconds", this, _ -> getCpuSeconds())
        .description("User and system CPU time.")
        .register(registry);
    FunctionCounter.builder("jvm_gc_collection_seconds", this, _ -> getCollectionSeconds())
        .description("Time spent in garbage collections.")
        .register(registry);
    Gauge.builder("process_resident_memory_bytes", () -> readStatusBytes("VmRSS:"))
        .description("Resident set size.")
        .register(registry);
    Gauge.builder("process_peak_resident_memory_bytes", () -> readStatusBytes("VmHWM:"))
        .description("Largest resident set size so far.")
        .register(registry);
    Gauge.builder(
            "jvm_heap_used_bytes",
            () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory())
        .description("Heap in use, garbage included.")
        .register(registry);
  }

  synchronized String formatSnapshot(MetricRegistry.Snapshot snapshot) {
    for (MetricRegistry.Sample sample : snapshot.samples()) {
      valuesByName.computeIfAbsent(sample.name(), _ -> registerMeter(sample)).set(sample.value());
    }
    snapshot.labelSets().forEach(this::updateGauge);
    StringBuilder text = new StringBuilder(registry.scrape());
    // Micrometer omits a gauge without samples, which would look like a missing metric.
    snapshot.labelSets().stream()
        .filter(labelSets -> labelSets.values().isEmpty())
        .forEach(labelSets -> text.append("# TYPE cordon_" + labelSets.name() + " gauge\n"));
    snapshot.histograms().forEach(histogram -> appendHistogram(text, histogram));
    return text.toString();
  }

  private void updateGauge(MetricRegistry.LabelSets labelSets) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (Map<String, String> labels : labelSets.values()) {
      List<Tag> tags = new ArrayList<>();
      labels.forEach((key, value) -> tags.add(Tag.of(key, value)));
      rows.add(MultiGauge.Row.of(Tags.of(tags), () -> 1));
    }
    gaugesByName
        .computeIfAbsent(
            labelSets.name(),
            name ->
                MultiGauge.builder("cordon_" + name)
                    .description(labelSets.description())
                    .register(registry))
        .register(rows);
  }

  /** Micrometer cannot export buckets that are counted elsewhere. */
  private static void appendHistogram(StringBuilder text, MetricRegistry.Histogram histogram) {
    String name = "cordon_" + histogram.name();
    DurationHistogram durations = histogram.durations();
    text.append("# HELP " + name + " " + histogram.description() + "\n");
    text.append("# TYPE " + name + " histogram\n");
    for (long boundMs : DurationHistogram.BOUNDS_MS) {
      String bound = boundMs == Long.MAX_VALUE ? "+Inf" : Double.toString(boundMs / 1e3);
      text.append(name + "_bucket{le=\"" + bound + "\"} " + durations.countUpTo(boundMs) + "\n");
    }
    text.append(name + "_sum " + durations.getSumMs() / 1e3 + "\n");
    text.append(name + "_count " + durations.getCount() + "\n");
  }

  private AtomicLong registerMeter(MetricRegistry.Sample sample) {
    AtomicLong value = new AtomicLong();
    Matcher unit = TIME_UNIT_SUFFIX.matcher(sample.name());
    double divisor = !unit.find() ? 1 : unit.group().equals("_us") ? 1e6 : 1e3;
    String name = "cordon_" + unit.replaceFirst("_seconds");
    if (sample.counter()) {
      FunctionCounter.builder(name, value, current -> current.get() / divisor)
          .description(sample.description())
          .register(registry);
    } else {
      Gauge.builder(name, value, current -> current.get() / divisor)
          .description(sample.description())
          .register(registry);
    }
    return value;
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static double getCollectionSeconds() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum()
        / 1e3;
  }

  /** Returns NaN on a system without {@code /proc}. */
  private static double readStatusBytes(String field) {
    try (Stream<String> lines = Files.lines(PROCESS_STATUS)) {
      return lines
          .filter(line -> line.startsWith(field))
          .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("[^0-9]", "")))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
