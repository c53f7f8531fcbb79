package io.cordon.replica;

import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells the {@link ChangeHistory} which chains the host's present copies define. */
final class ChangeSources {
  private ChangeSources() {}

  static ChangeHistory createHistory(ReplicaContext context, ReplicaSet replicas) {
    return new ChangeHistory(
        context,
        replicas.getDiskPressure(),
        () -> selectActiveCopies(replicas.listCopies()),
        object -> replicas.getCopies(object).stream().anyMatch(ChangeSources::isBehind));
  }

  /** Returns the fields of the copy's status that describe its history. */
  static ReplicaStatus getStatus(Replica copy) {
    return needsHistory(copy)
        ? copy.changes.getStatus(copy.role.getObject(), copy.execution)
        : ReplicaStatus.getDefaultInstance();
  }

  private static Map<Integer, ExecutionPipeline> selectActiveCopies(List<Replica> copies) {
    Map<Integer, ExecutionPipeline> executions = new TreeMap<>();
    for (Replica copy : copies) {
      if (needsHistory(copy)) {
        executions.put(copy.role.getObject(), copy.execution);
      }
    }
    return executions;
  }

  private static boolean needsHistory(Replica copy) {
    return RetirementPolicy.isActive(copy) && !copy.loader.isDownloading();
  }

  private static boolean isBehind(Replica copy) {
    return copy.role.isHolder()
        ? !copy.execution.isCaughtUp()
        : copy.execution.hasState() && copy.execution.isReplaying();
  }
}
