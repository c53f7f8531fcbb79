package io.cordon.replica;

import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.SignedHeader;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for each other member, a recent header with a verified signature and this copy's root,
 * from which a proof of wrong execution can start.
 *
 * <p>The log does not verify checkpoint headers that agree. A liar could therefore post invalid
 * signatures until its last valid one is too old for a proof. Here an invalid signature causes a
 * challenge, so the member signs a new start or leaves the group while the old one is still usable.
 */
final class StartHeaders {
  private static final long REFRESH_INTERVAL_MS = 2_000;

  /** Evidence covers no more heights, so an older start is useless. */
  private static final long MAX_AGE_HEIGHTS = 4_096;

  /**
   * A start pins a state and all later batches. A former member's is kept for twice the history
   * that its last headers can be compared with, and then only during a dispute.
   */
  static final long FORMER_MEMBER_RETENTION_MS = 2 * Compactor.MIN_RETENTION_MS;

  private record Start(SignedHeader header, long stateHeight, long logTimeMs) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final CheckpointTracker checkpoints;
  private final Map<Long, Start> startsByReplica = new TreeMap<>();
  private final Map<Long, Long> departureTimesMs = new TreeMap<>();

  StartHeaders(
      ReplicaContext context, ReplicaRole role, OrderLog order, CheckpointTracker checkpoints) {
    this.context = context;
    this.role = role;
    this.order = order;
    this.checkpoints = checkpoints;
  }

  /** Takes a header from the log that equals the copy's own. */
  void recordAgreeing(SignedHeader header) {
    if (!isRefreshDue(header)) {
      return;
    }
    Roster roster = context.clusterState.getRoster();
    context.headerQueue.addJob(
        HeaderInbox.LOG_SOURCE,
        () -> context.isValidHeader(roster, header),
        valid -> {
          if (valid) {
            storeStart(header);
          }
        });
  }

  @Nullable SignedHeader findStart(long replicaId) {
    return startsByReplica.get(replicaId) instanceof Start start ? start.header() : null;
  }

  /** Drops the starts that no proof can use, and releases their states. */
  void expireStarts() {
    boolean isDisputing = checkpoints.getFirstDisputed() != null;
    if (startsByReplica
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().stateHeight() < order.getOrderedHeight() - MAX_AGE_HEIGHTS
                    || (!isDisputing && hasLeftLongAgo(entry.getKey())))) {
      departureTimesMs.keySet().retainAll(startsByReplica.keySet());
      retainStates();
    }
  }

  private boolean hasLeftLongAgo(long replicaId) {
    if (Views.findByReplicaId(role.getGroup().getView().getMembersList(), replicaId) != null) {
      return false;
    }
    long activeMs = context.clusterState.getActiveTimeMs();
    long departureMs = departureTimesMs.computeIfAbsent(replicaId, _ -> activeMs);
    return activeMs - departureMs >= FORMER_MEMBER_RETENTION_MS
        || role.findRecentMember(replicaId) == null;
  }

  private boolean isRefreshDue(SignedHeader header) {
    Start start = startsByReplica.get(header.getSignature().getReplicaId());
    return role.isMember()
        && header.getSignature().getHost() != context.localHost
        && (start == null || getLogTimeMs(header) - start.logTimeMs() >= REFRESH_INTERVAL_MS);
  }

  /** Returns 0 for a height that has been pruned. */
  private long getLogTimeMs(SignedHeader header) {
    return order.findPosition(header.getHeader().getHeight()) instanceof OrderLog.Position position
        ? position.entry.getLogTimeMs()
        : 0;
  }

  private void storeStart(SignedHeader header) {
    var state = checkpoints.findFloorState(header.getHeader().getHeight());
    if (state != null && isRefreshDue(header)) {
      startsByReplica.put(
          header.getSignature().getReplicaId(),
          new Start(header, state.getKey(), getLogTimeMs(header)));
      retainStates();
    }
  }

  private void retainStates() {
    NavigableSet<Long> heights =
        startsByReplica.values().stream()
            .map(Start::stateHeight)
            .collect(Collectors.toCollection(TreeSet::new));
    checkpoints.setProofStartHeights(heights);
  }
}
