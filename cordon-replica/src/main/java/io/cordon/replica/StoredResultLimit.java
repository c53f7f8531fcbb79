package io.cordon.replica;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.proto.Request;
import io.cordon.replica.host.ReplicaContext;
import java.util.List;

/**
 * Limits the results that objects store for repeats, whose number and lifetime clients choose. A
 * host that is short of memory admits no request to an object that stores more than its share of
 * them.
 */
final class StoredResultLimit {
  /**
   * This part of the state memory is divided among the copies, and is closed to requests with a
   * retention.
   */
  private static final int RESERVE_DIVISOR = 4;

  private final ReplicaContext context;
  private final ReplicaSet replicas;
  private long measuredCommitIndex = -1;
  private long usedBytes;
  private int copyCount;

  StoredResultLimit(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  boolean admitsRequest(Replica member, Request request) {
    measureCopies();
    long limitBytes = context.environment.getStateMemoryBytes();
    long reserveBytes = limitBytes / RESERVE_DIVISOR;
    if (usedBytes <= limitBytes - (request.getRetentionMs() == 0 ? 0 : reserveBytes)
        || !(member.execution.findState() instanceof ObjectState state)
        || state.getStoredResultBytes() * copyCount
            <= Math.max(reserveBytes, usedBytes / RESERVE_DIVISOR)) {
      return true;
    }
    // Only batches purge, and a batch of one request can purge more than it stores.
    return state.hasPurgeableResult(context.clusterState.getLogTimeMs())
        && member.proposer.getUnansweredCount() == 0;
  }

  private void measureCopies() {
    if (measuredCommitIndex != context.clusterState.getCommitIndex()) {
      measuredCommitIndex = context.clusterState.getCommitIndex();
      List<Replica> copies = replicas.listCopies();
      copyCount = copies.size();
      usedBytes =
          copies.stream()
              .filter(copy -> copy.role.isMember())
              .mapToLong(MemoryPolicy::getMemoryBytes)
              .sum();
    }
  }
}
