package io.cordon.replica.endorsement;

import io.cordon.execution.ExecutionLimits;
import io.cordon.execution.ObjectState;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The newest state versions of one copy, from which a proof needs no replay. */
final class RecentStates {
  /** Covers the heights that other proposers have in one commit. Older ones need a replay. */
  static final int MIN_RECENT_STATES = 4;

  private static final int MAX_RECENT_STATES = 32;

  /** A batch's units cover the pages that it replaces, so the minimum number of versions fits. */
  private static final long MAX_REPLACED_BYTES =
      (long) MIN_RECENT_STATES * ExecutionLimits.MAX_BATCH_UNITS;

  /** {@code replacedBytes} stay in memory for the previous version. */
  private record Version(ObjectState state, long replacedBytes) {}

  private final TreeMap<Long, Version> versionsByHeight = new TreeMap<>();

  void addState(long height, ObjectState state) {
    Map.Entry<Long, ObjectState> previous = findFloorState(height - 1);
    long replacedBytes = previous == null ? 0 : previous.getValue().countUnsharedBytes(state);
    versionsByHeight.put(height, new Version(state, replacedBytes));
    while (versionsByHeight.size() > MAX_RECENT_STATES
        || countReplacedBytes() > MAX_REPLACED_BYTES) {
      versionsByHeight.pollFirstEntry();
    }
  }

  long countReplacedBytes() {
    return versionsByHeight.values().stream().mapToLong(Version::replacedBytes).sum();
  }

  void dropStatesBelow(long height) {
    versionsByHeight.headMap(height).clear();
  }

  /** Returns the newest state at or below {@code height}, with its height. */
  Map.@Nullable Entry<Long, ObjectState> findFloorState(long height) {
    Map.Entry<Long, Version> floor = versionsByHeight.floorEntry(height);
    return floor == null ? null : Map.entry(floor.getKey(), floor.getValue().state());
  }
}
