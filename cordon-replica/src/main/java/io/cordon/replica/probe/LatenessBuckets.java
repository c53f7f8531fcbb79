package io.cordon.replica.probe;

import java.util.HashMap;
import java.util.Map;

/**
 * One leaky bucket of lateness for each object and domain, so that a new replica id or another host
 * does not empty it.
 */
final class LatenessBuckets {

  private record Key(int object, int domain) {}

  private record Level(long latenessMs, long timeMs) {}

  private final Map<Key, Level> levels = new HashMap<>();
  private final long capacityMs;
  private final int leakDivisor;

  /** A bucket leaks 1 ms in each {@code leakDivisor} ms without lateness. */
  LatenessBuckets(long capacityMs, int leakDivisor) {
    this.capacityMs = capacityMs;
    this.leakDivisor = leakDivisor;
  }

  /**
   * Adds the {@code lateMs} up to {@code activeTimeMs}, and returns whether the bucket is full. It
   * leaks in active time, because the {@link ProbeClock} stands still between probes.
   */
  boolean addLateness(int object, int domain, long lateMs, long activeTimeMs) {
    Key key = new Key(object, domain);
    long latenessMs = lateMs;
    if (levels.get(key) instanceof Level level) {
      latenessMs +=
          Math.max(0, level.latenessMs() - (activeTimeMs - lateMs - level.timeMs()) / leakDivisor);
    }
    levels.put(key, new Level(Math.min(latenessMs, capacityMs), activeTimeMs));
    return latenessMs >= capacityMs;
  }

  void emptyBucket(int object, int domain) {
    levels.remove(new Key(object, domain));
  }

  void fillBucket(int object, int domain, long activeTimeMs) {
    levels.put(new Key(object, domain), new Level(capacityMs, activeTimeMs));
  }
}
