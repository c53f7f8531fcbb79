package io.cordon.node;

import io.cordon.cluster.state.CopyWeights;
import io.cordon.cluster.state.MissingCopies;
import io.cordon.cluster.state.Placement;
import io.cordon.protocol.Copies;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.ReplicaPhase;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CompleteLearner;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
  private final Map<Integer, Long> waitEndsMsByShard = new HashMap<>();
  private long certificateDueMs;
  private final Supplier<String> changeHistoryReason;
  private boolean rebuilding = true;
  private @Nullable Placement placement;

  RebuildMonitor(
      HostContext context,
      LocalClusterState clusterState,
      LongSupplier missingRecordCount,
      LongSupplier incompleteExclusionCount,
      Supplier<String> changeHistoryReason) {
    this.changeHistoryReason = changeHistoryReason;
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
    for (int shard = 0; rebuilding && shard < clusterState.getShardCount(); shard++) {
      View view = clusterState.getGroup(shard).getView();
      if (Views.findByHost(view.getMembersList(), context.host()) instanceof Member member
          && replicas.stream().noneMatch(copy -> copy.getReplicaId() == member.getReplicaId())) {
        return "the host's member of shard %d has no data".formatted(shard);
      }

      // The host does not know which shards it held, but a group has one member in a domain.
      if (view.getMembersCount() < view.getReplicaCount()
          && canGainMember(shard)
          && view.getMembersList().stream()
              .noneMatch(other -> other.getDomain() == context.domain())) {
        return "the host may have lost a copy, and shard %d has only %d of %d members"
            .formatted(shard, view.getMembersCount(), view.getReplicaCount());
      }
    }
    String missingCopy = rebuilding ? findMissingCopy(replicas) : "";
    if (!missingCopy.isEmpty()) {
      return missingCopy;
    }
    long recordCount = rebuilding ? missingRecordCount.getAsLong() : 0;
    if (recordCount > 0) {
      return "the standby lacks at least %d records of the management history"
          .formatted(recordCount);
    }
    long exclusionCount = rebuilding ? incompleteExclusionCount.getAsLong() : 0;
    if (exclusionCount > 0) {
      return "the host lacks the evidence of %d exclusions".formatted(exclusionCount);
    }
    return rebuilding ? changeHistoryReason.get() : "";
  }

  /** A learner fills a vacancy at once, so a full view does not show that a copy is replaced. */
  private String findMissingCopy(List<ReplicaStatus> replicas) {
    GlobalState.Builder globalState = clusterState.getGlobalState().toBuilder();
    List<View> views = new ArrayList<>();
    for (Group group : clusterState.listGroups()) {
      if (group.getLacksHolders() && Views.isPlacedOn(group, context.host())) {
        return Copies.describeMissingHolders(views.size(), clusterState.getRoster());
      }
      ShardLearners.Builder learners = globalState.addLearnersBuilder();
      for (Member learner : group.getCandidatesList()) {
        CompleteLearner complete = Views.findCompleteLearner(group, learner.getReplicaId());
        if (complete == null || complete.getExpired()) {
          learners.addIncompleteHosts(learner.getHost());
        } else if (learner.getHost() != context.host() || isCaughtUp(learner, replicas)) {
          learners.addCompleteHosts(learner.getHost());
        } else {
          return "the host's learner of shard %d has not caught up".formatted(views.size());
        }
      }
      views.add(group.getView());
    }
    Roster roster = clusterState.getRoster();
    boolean isFirstStart =
        context.environment().getLogStorage().getOrigin() == Storage.Origin.FIRST_START;
    return roster.isKnownHost(context.host()) && !isFirstStart
        ? findPossibleLoss(
            new MissingCopies(
                context.cluster().getParameters(), roster, globalState.build(), views))
        : "";
  }

  /**
   * A rebuilt copy can displace a member for its rank. The wait includes that member's return as a
   * learner, but for a limited time, because its domain can be hostile. It ends after the next
   * commit certificate, so that {@code cordon status} agrees.
   */
  private String findPossibleLoss(MissingCopies copies) {
    long nowMs = clusterState.getActiveTimeMs();
    String reason = "";
    for (View view : copies.listIncompleteViews(context.host(), this::computeRanking).reversed()) {
      if (!copies.hasCopyInDomain(view, context.domain())) {
        waitEndsMsByShard.put(
            view.getShard(), nowMs + context.cluster().getParameters().getSuspicionTimeoutMs());
      }
      if (nowMs < waitEndsMsByShard.getOrDefault(view.getShard(), 0L)) {
        reason = "the host may have lost a copy, and " + copies.describeCopies(view);
      }
    }
    if (!reason.isEmpty()) {
      certificateDueMs = nowMs + context.cluster().getParameters().getCheckpointIntervalMs();
      return reason;
    }
    return nowMs < certificateDueMs ? "no commit certificate lists the rebuilt copies yet" : "";
  }

  private List<Integer> computeRanking(int shard) {
    if (placement == null) {
      placement = Placement.createTrustedPlacement(context.cluster().getGenesis());
    }
    // A child of a split has the ranking of the genesis file's shard that had its objects.
    int firstObject = clusterState.getShardMap().getObjects(shard).getFirstObject();
    return placement.computeRanking(
        context.cluster().createInitialShardMap().getShardOf(firstObject),
        clusterState.getRoster().getDomainCount());
  }

  private static boolean isCaughtUp(Member learner, List<ReplicaStatus> replicas) {
    return replicas.stream()
        .filter(copy -> copy.getReplicaId() == learner.getReplicaId())
        .anyMatch(
            copy -> ReplicaPhase.SPARE.isPhaseOf(copy) || ReplicaPhase.JOINING.isPhaseOf(copy));
  }

  /** A host whose capacity is used has as many copies as it can have lost. */
  private boolean canGainMember(int shard) {
    Roster roster = clusterState.getRoster();
    return clusterState.getGroup(shard).getCandidatesCount() > 0
        || !roster.isKnownHost(context.host())
        || clusterState.getPlacedShards(context.host()).stream().map(this::getWeight).sum()
                + getWeight(shard)
            <= roster.getHost(context.host()).getCapacity();
  }

  private int getWeight(int shard) {
    return CopyWeights.getWeight(clusterState.getGroup(shard).getView().getObjectRangesList());
  }
}
