package io.cordon.manager;

import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.protocol.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The metrics of one host. It is thread-safe. Registering a name again continues its counter or
 * replaces its gauge, because a core can be constructed more than once.
 */
final class MetricRegistry implements Metrics {
  record Sample(String name, String description, boolean counter, long value) {}

  record Histogram(String name, String description, DurationHistogram durations) {}

  record LabelSets(String name, String description, List<Map<String, String>> values) {}

  record Snapshot(List<Sample> samples, List<Histogram> histograms, List<LabelSets> labelSets) {}

  private record Metric(String description, boolean counter, LongSupplier value) {}

  private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, Metric> metrics = new ConcurrentHashMap<>();
  private final Map<String, Supplier<LabelSets>> labelSets = new ConcurrentHashMap<>();

  @Override
  public LongConsumer registerCounter(String name, String description) {
    LongAdder counter = counters.computeIfAbsent(name, _ -> new LongAdder());
    registerCounter(name, description, counter::sum);
    return counter::add;
  }

  /** Registers a counter that is kept elsewhere. */
  void registerCounter(String name, String description, LongSupplier value) {
    metrics.put(name, new Metric(description, true, value));
  }

  @Override
  public void registerGauge(String name, String description, LongSupplier value) {
    metrics.put(name, new Metric(description, false, value));
  }

  @Override
  public void registerHistogram(String name, String description, DurationHistogram histogram) {
    histograms.put(name, new Histogram(name, description, histogram));
  }

  @Override
  public void registerLabelSets(
      String name, String description, Supplier<List<Map<String, String>>> values) {
    labelSets.put(name, () -> new LabelSets(name, description, values.get()));
  }

  /** Reads every metric. Call it on the event loop. */
  Snapshot createSnapshot() {
    List<Sample> samples = new ArrayList<>();
    metrics.forEach(
        (name, metric) ->
            samples.add(
                new Sample(
                    name, metric.description(), metric.counter(), metric.value().getAsLong())));
    return new Snapshot(
        samples,
        histograms.values().stream()
            .map(
                live ->
                    new Histogram(
                        live.name(),
                        live.description(),
                        new DurationHistogram().addAll(live.durations())))
            .toList(),
        labelSets.values().stream().map(Supplier::get).toList());
  }
}
