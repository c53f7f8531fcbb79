package io.cordon.replica.dispute;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the members that have not reported a checkpoint long after this member has. */
public final class OverdueReports {
  private static final long LOADING_GRACE_PERIODS = 15;

  /** None becomes final without every member's report, and the log slows a shard from 128 on. */
  private static final int MAX_LOADING_CHECKPOINTS = 32;

  /** By active time, the height up to which the log had accepted this member's reports. */
  private final TreeMap<Long, Long> ownHeights = new TreeMap<>();

  /** Exceeds the suspicion timeout, so that a silent host is convicted without a probe. */
  private final long delayMs;

  /**
   * For how long after this copy's start other members may still be loading the shard's initial
   * state. A host with 2 GB of such states needs over a minute.
   */
  private final long loadingMs;

  private long firstActiveTimeMs = Long.MAX_VALUE;

  public OverdueReports(Parameters parameters, boolean hasInitialState) {
    loadingMs = hasInitialState ? LOADING_GRACE_PERIODS * parameters.getGracePeriodMs() : 0;
    delayMs = parameters.getSuspicionTimeoutMs() * 5L / 4;
  }

  public List<Long> findOverdueMembers(ReplicaRole role, LocalClusterState clusterState) {
    // Learners ask only while the members certify nothing, because all of them may be hostile.
    if (!role.isMember() && !isAheadOfCertification(role)) {
      ownHeights.clear();
      return List.of();
    }
    Group group = role.getGroup();
    long activeTimeMs = clusterState.getActiveTimeMs();
    firstActiveTimeMs = Math.min(firstActiveTimeMs, activeTimeMs);
    long ownHeight = Views.getReportedHeight(group, role.getReplicaId());
    if (ownHeights.isEmpty() || ownHeights.lastEntry().getValue() != ownHeight) {
      ownHeights.put(activeTimeMs, ownHeight);
    }
    // A learner substitutes for a silent host after 1 s, so only a pause must pass without a probe.
    long waitMs = group.getCompleteLearnersCount() > 0 ? delayMs / 2 : delayMs;
    if (!(ownHeights.floorEntry(activeTimeMs - waitMs) instanceof Map.Entry<Long, Long> due)) {
      return List.of();
    }
    ownHeights.headMap(due.getKey()).clear();
    // A group does not wait if it certifies nothing without those members, or too much.
    boolean loading =
        activeTimeMs - firstActiveTimeMs < loadingMs
            && group.getCheckpointsCount() < MAX_LOADING_CHECKPOINTS
            && role.getLatestCheckpoint().getHeight() >= due.getValue();
    List<Long> replicaIds = new ArrayList<>();
    for (int i = 0; i < group.getReportedHeightsCount(); i++) {
      Member member = group.getView().getMembers(i);
      if (group.getReportedHeights(i) < due.getValue()
          && !(loading && group.getReportedHeights(i) == 0)
          && !clusterState.isInLateDomain(member.getHost())) {
        replicaIds.add(member.getReplicaId());
      }
    }
    return replicaIds;
  }

  private static boolean isAheadOfCertification(ReplicaRole role) {
    return role.isHolder()
        && Views.getReportedHeight(role.getGroup(), role.getReplicaId())
            > role.getLatestCheckpoint().getHeight();
  }
}
