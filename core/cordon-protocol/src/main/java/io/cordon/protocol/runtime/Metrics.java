package io.cordon.protocol.runtime;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Named measurements. Names are in snake case, without the product prefix or a total suffix. A
 * value whose name ends in {@code _ms}, {@code _milliseconds} or {@code _us} is exported in
 * seconds.
 */
public interface Metrics {
  /** Returns a function that adds to a monotonic counter. */
  LongConsumer registerCounter(String name, String description);

  /** Registers a value that is read on the event loop. */
  void registerGauge(String name, String description, LongSupplier value);

  /**
   * Registers a gauge that is 1 for each of {@code labelSets}, which are read on the event loop.
   */
  default void registerLabelSets(
      String name, String description, Supplier<List<Map<String, String>>> labelSets) {}

  /** Registers a histogram that is read on the event loop. Its name ends in {@code _seconds}. */
  default void registerHistogram(String name, String description, DurationHistogram histogram) {}
}
