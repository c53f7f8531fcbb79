package io.cordon.replica.probe;

import io.cordon.protocol.proto.Parameters;
import java.util.HashMap;
import java.util.Map;

/**
 * One leaky bucket of lateness for each object and domain, so that a new replica id or another host
 * does not empty it. A pause of half the suspicion timeout fits, and a lasting delay does not.
 */
final class LatenessBuckets {
  /** A member that is late for more than a fifth of the time fills its bucket. */
  private static final int LEAK_DIVISOR = 4;

  private record Key(int object, int domain) {}

  private record Level(long latenessMs, long timeMs) {}

  private final Map<Key, Level> levels = new HashMap<>();
  private final long capacityMs;

  LatenessBuckets(Parameters parameters) {
    capacityMs = parameters.getSuspicionTimeoutMs() * 3L / 4;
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
          Math.max(0, level.latenessMs() - (activeTimeMs - lateMs - level.timeMs()) / LEAK_DIVISOR);
    }
    levels.put(key, new Level(Math.min(latenessMs, capacityMs), activeTimeMs));
    return latenessMs >= capacityMs;
  }
}
