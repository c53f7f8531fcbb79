package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Obligation;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.OwedBatch;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.View;
import io.cordon.replica.BatchStore.StoredBatch;
import io.cordon.replica.OrderLog.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Submits what the group's obligations say that one replica owes, for as long as they say so. */
final class ObligationResponder {
  /** A resignation a sixth of the suspicion timeout before a deadline reaches the log in time. */
  private static final int MARGINS_PER_TIMEOUT = 6;

  /** However slow the log is, a quarter of the timeout lasts eight rounds. */
  private static final int MARGINS_PER_SLOW_TIMEOUT = 4;

  private static final long REPEAT_INTERVAL_MS = 500;

  private record OwedItem(long height, ObligationKind kind) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final BatchStore batches;
  private final ExecutionPipeline execution;
  private final Map<OwedItem, Long> submissionTimesMs = new HashMap<>();

  private long lowestOwedHeight = Long.MAX_VALUE;
  private boolean aboutToMissDeadline;

  ObligationResponder(
      ReplicaContext context,
      ReplicaRole role,
      OrderLog order,
      BatchStore batches,
      ExecutionPipeline execution) {
    this.context = context;
    this.role = role;
    this.order = order;
    this.batches = batches;
    this.execution = execution;
  }

  void answerObligations() {
    Set<OwedItem> owedItems = new HashSet<>();
    lowestOwedHeight = Long.MAX_VALUE;
    aboutToMissDeadline = false;
    for (Obligation obligation : role.getGroup().getObligationsList()) {
      if (obligation.getReplicaIdsList().contains(role.getReplicaId())) {
        OwedItem item = new OwedItem(obligation.getHeight(), obligation.getKind());
        owedItems.add(item);
        lowestOwedHeight = Math.min(lowestOwedHeight, item.height());
        if (!submitItem(item) && isNearConviction(obligation)) {
          aboutToMissDeadline = true;
        }
      }
    }
    submissionTimesMs.keySet().retainAll(owedItems);
  }

  void repeatAnswers() {
    submissionTimesMs.clear();
    answerObligations();
  }

  long getLowestOwedHeight() {
    return lowestOwedHeight;
  }

  /** Returns whether an item that the replica cannot produce is nearly due. */
  boolean isAboutToMissDeadline() {
    return aboutToMissDeadline;
  }

  /** Returns whether the log is about to convict the replica for an item that it lacks. */
  private boolean isNearConviction(Obligation obligation) {
    Parameters parameters = context.cluster.getParameters();
    long remainingMs = obligation.getDeadlineActiveMs() - context.clusterState.getActiveTimeMs();
    long timeoutMs = parameters.getSuspicionTimeoutMs();
    long marginMs =
        Math.clamp(
            FeedMonitor.MIN_STALL_ROUNDS * context.feed.getRoundIntervalMs(),
            timeoutMs / MARGINS_PER_TIMEOUT,
            timeoutMs / MARGINS_PER_SLOW_TIMEOUT);
    if (remainingMs > marginMs || isOwedByAll(obligation)) {
      return false;
    }
    if (execution.isFaulted() || obligation.getHeight() <= execution.getReleasedHeight()) {
      return true;
    }
    // The replica is only late. A grace period, which the group does not show, may cover a start.
    return !context.isInGracePeriod()
        && !isNeededForQuorum(obligation)
        && (isForBatch(obligation) || !isWaitingForVoters(obligation.getHeight()));
  }

  /** The log lets late members stay until their substitutes join, if the others are no quorum. */
  private boolean isNeededForQuorum(Obligation obligation) {
    View view = role.getGroup().getView();
    int owingMemberCount =
        role.getGroup().getObligationsList().stream()
            .filter(
                other ->
                    other.getKind() == obligation.getKind()
                        && other.getHeight() == obligation.getHeight())
            .mapToInt(Obligation::getReplicaIdsCount)
            .sum();
    return !isForBatch(obligation)
        && obligation.getKind() != ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER
        && view.getMembersCount() - owingMemberCount < Views.getQuorum(view);
  }

  /**
   * The log extends a deadline that every member misses, because replacing all would not remove the
   * cause.
   */
  private boolean isOwedByAll(Obligation obligation) {
    View view = role.getGroup().getView();
    return !isForBatch(obligation)
        && obligation.getKind() != ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER
        && obligation.getReplicaIdsCount() >= Views.getQuorum(view)
        && view.getMembersList().stream()
            .filter(member -> member.getJoinHeight() < obligation.getHeight())
            .allMatch(member -> obligation.getReplicaIdsList().contains(member.getReplicaId()));
  }

  /** A header's deadline does not run while voters owe a batch that it depends on. */
  private boolean isWaitingForVoters(long height) {
    return role.getGroup().getObligationsList().stream()
        .anyMatch(
            other ->
                isForBatch(other)
                    && other.getHeight() > execution.getExecutedHeight()
                    && other.getHeight() <= height);
  }

  /** Returns false if the replica does not have the item. */
  private boolean submitItem(OwedItem item) {
    if (submissionTimesMs.get(item) instanceof Long submittedAtMs
        && context.getNowMs() - submittedAtMs
            < context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS)) {
      return true;
    }
    if (!(order.findPosition(item.height()) instanceof Position position)) {
      return false;
    }
    return item.kind() == ObligationKind.OBLIGATION_KIND_BATCH
        ? submitBatch(item, position)
        : submitHeader(item, position);
  }

  private boolean submitBatch(OwedItem item, Position position) {
    if (!(batches.findBatch(position.entry.getBatchDigest()) instanceof StoredBatch stored)) {
      return false;
    }
    Batch batch = batches.loadBatch(stored);
    if (context.outbox.tryReserveSubmission(batch)) {
      submissionTimesMs.put(item, context.getNowMs());
      context
          .outbox
          .getPayload()
          .addOwedBatches(OwedBatch.newBuilder().setHeight(item.height()).setBatch(batch));
    }
    return true;
  }

  private boolean submitHeader(OwedItem item, Position position) {
    if (item.height() > execution.getReleasedHeight()
        || !role.canSign(position.entry)
        || !position.signable
        || !(order.findHeader(item.height()) instanceof ResultHeader header)) {
      return false;
    }
    submissionTimesMs.put(item, context.getNowMs());
    context.signer.signHeader(
        role.getReplicaId(), header, signed -> context.outbox.getPayload().addHeaders(signed));
    return true;
  }

  private static boolean isForBatch(Obligation obligation) {
    return obligation.getKind() == ObligationKind.OBLIGATION_KIND_BATCH;
  }
}
