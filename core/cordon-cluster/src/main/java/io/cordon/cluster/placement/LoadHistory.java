package io.cordon.cluster.placement;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The load of some copies in each of the last periods: the KiB that the log has ordered for their
 * shards. Correct voters have confirmed each size, so no domain can claim a load.
 */
final class LoadHistory {
  static final int PERIOD_COUNT = 6;

  /**
   * What an idle object counts. So a light load moves nothing, and idle hosts get equal numbers.
   */
  private static final int BASE_KIB_PER_SECOND = 8;

  private final ClusterState state;
  private final List<GroupState> groups = new ArrayList<>();
  private final long[] periodKibs = new long[PERIOD_COUNT];
  private long totalKib;
  private int objectCount;

  LoadHistory(ClusterState state) {
    this.state = state;
  }

  /** Adds the current period to each group's history, if it has ended. */
  static void recordPeriod(ClusterState state) {
    if (state.getActiveMs() < state.progress.getLoadPeriodEndMs()) {
      return;
    }
    state.progress.setLoadPeriodEndMs(state.getActiveMs() + state.timeouts.loadPeriodMs);
    for (GroupState group : state.groups) {
      List<Long> earlierKibs =
          group.placement.getPeriodKibsList().stream().limit(PERIOD_COUNT - 1).toList();
      group
          .placement
          .clearPeriodKibs()
          .addPeriodKibs(group.placement.getOrderedKib())
          .addAllPeriodKibs(earlierKibs)
          .clearOrderedKib();
    }
  }

  void addGroup(GroupState group) {
    groups.add(group);
    objectCount += group.getObjectCount();
    long baseKib =
        group.getObjectCount()
            * Math.ceilDiv(BASE_KIB_PER_SECOND * state.timeouts.loadPeriodMs, 1_000);
    for (int period = 0; period < PERIOD_COUNT; period++) {
      long kib =
          baseKib
              + (period < group.placement.getPeriodKibsCount()
                  ? group.placement.getPeriodKibs(period)
                  : 0);
      periodKibs[period] += kib;
      totalKib += kib;
    }
  }

  List<GroupState> getGroups() {
    return Collections.unmodifiableList(groups);
  }

  int getObjectCount() {
    return objectCount;
  }

  long getTotalKib() {
    return totalKib;
  }

  /** Returns whether the sum of the two others is below this load by the margin in every period. */
  boolean exceedsSum(LoadHistory first, LoadHistory second, int marginEighths) {
    for (int period = 0; period < PERIOD_COUNT; period++) {
      if (8 * (first.periodKibs[period] + second.periodKibs[period])
          > (8 - marginEighths) * periodKibs[period]) {
        return false;
      }
    }
    return totalKib > 0;
  }

  /** Returns groups with at most {@code maxCount} objects and {@code maxKib} in total. */
  LoadHistory selectPart(long maxKib, int maxCount) {
    LoadHistory part = new LoadHistory(state);
    for (GroupState group : groups) {
      LoadHistory single = new LoadHistory(state);
      single.addGroup(group);
      if (part.objectCount + single.objectCount <= maxCount
          && part.totalKib + single.totalKib <= maxKib) {
        part.addGroup(group);
      }
    }
    return part;
  }
}
