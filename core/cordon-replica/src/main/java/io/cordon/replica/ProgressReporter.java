package io.cordon.replica;

import io.cordon.protocol.proto.Join;
import io.cordon.protocol.runtime.Storage;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.transfer.JoinRequester;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the log which of the host's candidates are becoming ready. The log moves the others to
 * another host of the domain, whatever stops them.
 */
final class ProgressReporter {
  private final ReplicaContext context;
  private final ReplicaSet replicas;
  private final long intervalMs;

  /** By replica id, the fewest unexecuted heights since the candidate last fell behind. */
  private final Map<Long, Long> minBacklogs = new HashMap<>();

  private long previousChunkCount;
  private boolean syncing;

  ProgressReporter(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
    intervalMs = context.cluster.getParameters().getSuspicionTimeoutMs() / 2;
  }

  void start() {
    context.environment.scheduleRepeating(intervalMs, this::reportProgress);
  }

  private void reportProgress() {
    // A download also advances while it waits for the host's other downloads.
    boolean receivesChunks = context.transferPacer.getChunkCount() > previousChunkCount;
    previousChunkCount = context.transferPacer.getChunkCount();
    minBacklogs
        .keySet()
        .retainAll(
            replicas.listCopies().stream()
                .filter(ProgressReporter::isReplaying)
                .map(copy -> copy.role.getReplicaId())
                .toList());
    List<Join> reports =
        replicas.listCopies().stream()
            .filter(copy -> copy.role.isCandidate() && !replicas.isRepeatedTransfer(copy))
            .filter(copy -> !copy.loader.failsRepeatedly())
            .filter(copy -> copy.loader.isDownloading() ? receivesChunks : isCatchingUp(copy))
            .map(ProgressReporter::createReport)
            .toList();
    Storage logStorage = context.environment.getLogStorage();
    Storage snapshotStorage = context.environment.getSnapshotStorage();
    if (!reports.isEmpty() && !syncing && logStorage.isWritable()) {

      // No candidate becomes ready on a host whose syncs do not complete.
      syncing = true;
      logStorage.sync(() -> snapshotStorage.sync(() -> submitReports(reports)));
    }
  }

  /** A spare that has caught up shows that with its joins. */
  private boolean isCatchingUp(Replica copy) {
    return !(copy.role.isSpare() && copy.execution.isCaughtUp())
        && copy.fetcher.getStalledMs() < intervalMs
        && copy.execution.getBlockedMs() < intervalMs
        && (!isReplaying(copy) || tryLowerMinBacklog(copy));
  }

  /** Returns whether the copy has its state and the next entry, but lags too much for a join. */
  private static boolean isReplaying(Replica copy) {
    return copy.execution.hasState() && copy.execution.getLagMs() > JoinRequester.MAX_JOIN_LAG_MS;
  }

  /** A replay that does not gain on the order never ends. */
  private boolean tryLowerMinBacklog(Replica copy) {
    long backlog = copy.order.getOrderedHeight() - copy.execution.getExecutedHeight();
    if (backlog >= minBacklogs.getOrDefault(copy.role.getReplicaId(), Long.MAX_VALUE)) {
      return false;
    }
    minBacklogs.put(copy.role.getReplicaId(), backlog);
    return true;
  }

  /** The height tells the log that the candidate needs no transfer slot. */
  private static Join createReport(Replica copy) {
    return Join.newBuilder()
        .setReplicaId(copy.role.getReplicaId())
        .setHeight(copy.execution.hasState() ? copy.execution.getExecutedHeight() : 0)
        .build();
  }

  private void submitReports(List<Join> reports) {
    syncing = false;
    context.outbox.getPayload().addAllJoins(reports);
  }
}
