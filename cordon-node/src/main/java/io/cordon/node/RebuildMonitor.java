package io.cordon.node;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a host from being ready after its start until the copies that it may have lost are
 * replaced, here or elsewhere, and until a standby has the management history and the evidence of
 * exclusions. Operators replace the next disk once this host is ready. Every start waits, because
 * an old disk has no record of the copies that were placed later.
 */
final class RebuildMonitor {
  private static final long CHECK_INTERVAL_MS = 200;

  private final HostContext context;
  private final LocalClusterState clusterState;
  private final LongSupplier missingRecordCount;
  private final LongSupplier incompleteExclusionCount;
  private boolean rebuilding = true;

  RebuildMonitor(
      HostContext context,
      LocalClusterState clusterState,
      LongSupplier missingRecordCount,
      LongSupplier incompleteExclusionCount) {
    this.incompleteExclusionCount = incompleteExclusionCount;
    this.missingRecordCount = missingRecordCount;
    this.context = context;
    this.clusterState = clusterState;
  }

  /** The rebuild ends when {@code readiness}, which includes this monitor, first holds. */
  void start(BooleanSupplier readiness) {
    context
        .environment()
        .schedule(
            CHECK_INTERVAL_MS,
            () -> {
              rebuilding = !readiness.getAsBoolean();
              if (rebuilding) {
                start(readiness);
              }
            });
  }

  /** Returns what the rebuild waits for, or an empty string. */
  String findNotReadyReason(List<ReplicaStatus> replicas) {
    for (int object = 0; rebuilding && object < context.cluster().getObjectCount(); object++) {
      View view = clusterState.getGroup(object).getView();
      if (Views.findByHost(view.getMembersList(), context.host()) instanceof Member member
          && replicas.stream().noneMatch(copy -> copy.getReplicaId() == member.getReplicaId())) {
        return "the host's member of object %d has no data".formatted(object);
      }

      // The host does not know which objects it held, but a group has one member in a domain.
      if (view.getMembersCount() < view.getReplicaCount()
          && canGainMember(object)
          && view.getMembersList().stream()
              .noneMatch(other -> other.getDomain() == context.domain())) {
        return "the host may have lost a copy, and object %d has only %d of %d members"
            .formatted(object, view.getMembersCount(), view.getReplicaCount());
      }
    }
    long recordCount = rebuilding ? missingRecordCount.getAsLong() : 0;
    if (recordCount > 0) {
      return "the standby lacks %d records of the management history".formatted(recordCount);
    }
    long exclusionCount = rebuilding ? incompleteExclusionCount.getAsLong() : 0;
    return exclusionCount == 0
        ? ""
        : "the host lacks the evidence of %d exclusions".formatted(exclusionCount);
  }

  /** A host whose capacity is used has as many copies as it can have lost. */
  private boolean canGainMember(int object) {
    Roster roster = clusterState.getRoster();
    return clusterState.getGroup(object).getCandidatesCount() > 0
        || !roster.isKnownHost(context.host())
        || clusterState.getPlacedObjects(context.host()).cardinality()
            < roster.getHost(context.host()).getCapacity();
  }
}
