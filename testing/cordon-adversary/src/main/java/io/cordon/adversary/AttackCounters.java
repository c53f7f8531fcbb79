package io.cordon.adversary;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Counts what the behaviors did, so that a test can assert an attack. It is thread-safe. */
public final class AttackCounters {
  private final Map<String, Long> counts = new ConcurrentHashMap<>();

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  /** Returns the counts, each named {@code <behavior>.<action>}. */
  public SortedMap<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }
}
