package io.cordon.replica.probe;

import io.cordon.protocol.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One leaky bucket of lateness for each object and domain, so that a new replica id or another host
 * does not empty it.
 */
final class LatenessBuckets {

  private record Key(int object, int domain) {}

  /** {@code host} is the one that was last late, or {@link #NO_HOST} after its refund. */
  private record Level(long latenessMs, long timeMs, int host) {}

  private static final int NO_HOST = -1;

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
  boolean addLateness(int object, Member member, long lateMs, long activeTimeMs) {
    Key key = new Key(object, member.getDomain());
    long latenessMs = lateMs;
    if (levels.get(key) instanceof Level level) {
      latenessMs +=
          Math.max(0, level.latenessMs() - (activeTimeMs - lateMs - level.timeMs()) / leakDivisor);
    }
    levels.put(key, new Level(Math.min(latenessMs, capacityMs), activeTimeMs, member.getHost()));
    return latenessMs >= capacityMs;
  }

  void fillBucket(int object, Member member, long activeTimeMs) {
    levels.put(
        new Key(object, member.getDomain()), new Level(capacityMs, activeTimeMs, member.getHost()));
  }

  /** Takes {@code refundMs}, once, from each bucket to which one of {@code hosts} added last. */
  void refundLateness(List<Integer> hosts, long refundMs) {
    levels.replaceAll(
        (_, level) ->
            hosts.contains(level.host())
                ? new Level(Math.max(0, level.latenessMs() - refundMs), level.timeMs(), NO_HOST)
                : level);
  }
}
