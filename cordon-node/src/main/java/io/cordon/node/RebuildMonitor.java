package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps a host that started with an empty store from being ready until the copies that it may have
 * lost are replaced, here or elsewhere. Operators empty the next disk once this host is ready.
 */
final class RebuildMonitor {
  private static final long CHECK_INTERVAL_MS = 200;

  /** Present during the rebuild, because the next start does not report the loss again. */
  private static final StorageKey MARKER_KEY = new StorageKey(Table.STORE_OWNER, 1, 0);

  private final HostContext context;
  private final LocalClusterState clusterState;
  private final Storage storage;
  private boolean rebuilding;

  RebuildMonitor(HostContext context, LocalClusterState clusterState) {
    this.context = context;
    this.clusterState = clusterState;
    storage = context.environment().getLogStorage();
  }

  /** The rebuild ends when {@code readiness}, which includes this monitor, first holds. */
  void start(BooleanSupplier readiness) {
    if (storage.getOrigin() != Storage.Origin.EXISTING
        || context.environment().getSnapshotStorage().getOrigin() != Storage.Origin.EXISTING) {
      storage.put(MARKER_KEY, ByteString.copyFromUtf8("rebuilding"));
      storage.sync(() -> {});
    }
    rebuilding = storage.get(MARKER_KEY) != null;
    if (rebuilding) {
      scheduleCheck(readiness);
    }
  }

  private void scheduleCheck(BooleanSupplier readiness) {
    context
        .environment()
        .schedule(
            CHECK_INTERVAL_MS,
            () -> {
              if (readiness.getAsBoolean()) {
                rebuilding = false;
                storage.delete(MARKER_KEY);
              } else {
                scheduleCheck(readiness);
              }
            });
  }

  /** Returns the group that the rebuild waits for, or an empty string. */
  String findNotReadyReason(List<ReplicaStatus> replicas) {
    for (int object = 0; rebuilding && object < context.cluster().getObjectCount(); object++) {
      View view = clusterState.getGroup(object).getView();
      if (Views.findByHost(view.getMembersList(), context.host()) instanceof Member member
          && replicas.stream().noneMatch(copy -> copy.getReplicaId() == member.getReplicaId())) {
        return "the host started with an empty store, and its member of object %d has no data"
            .formatted(object);
      }

      // The host does not know which objects it held, but a group has one member in a domain.
      if (view.getMembersCount() < view.getReplicaCount()
          && canGainMember(object)
          && view.getMembersList().stream()
              .noneMatch(other -> other.getDomain() == context.domain())) {
        return "the host started with an empty store, and object %d has only %d of %d members"
            .formatted(object, view.getMembersCount(), view.getReplicaCount());
      }
    }
    return "";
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
