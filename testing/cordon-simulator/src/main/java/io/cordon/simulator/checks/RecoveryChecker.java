package io.cordon.simulator.checks;

import io.cordon.cluster.state.Placement;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.Node;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Copies;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CompleteLearner;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks whether the cluster has recovered, and whether each replacement meets its deadline. */
public final class RecoveryChecker {
  private static final long REPLACEMENT_DEADLINE_MS = 30_000;
  private static final String MISSING_QUORUM_PATTERN =
      "the replica of shard %1$d is uncertified|shard %1$d has .* members, and its quorum is .*";

  private final SimulatedCluster cluster;
  private final ClusterIdentity identity;
  private final LocalClusterState state;
  private final ReferenceLog log;
  private final ShardLineage lineage;
  private final Placement placement;
  private final IntPredicate correctDomain;

  /** For each shard, the times since which its vacancies have had a spare domain, oldest first. */
  private final Map<Integer, Deque<Long>> vacancyStartsMs = new HashMap<>();

  RecoveryChecker(
      SimulatedCluster cluster,
      ReferenceLog log,
      ShardLineage lineage,
      IntPredicate correctDomain) {
    this.cluster = cluster;
    this.identity = cluster.getTestCluster().getIdentity();
    this.log = log;
    this.state = log.getView();
    try {
      placement = Placement.createPlacement(identity.getGenesis());
    } catch (InvalidMessageException e) {
      throw new IllegalArgumentException("the genesis has no valid placement", e);
    }
    this.correctDomain = correctDomain;
    this.lineage = lineage;
  }

  /** Call it periodically, and only while Q domains and a holder of each shard are responsive. */
  public void checkReplacementDeadlines() {
    long nowMs = cluster.getScheduler().getTimeMs();
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      Deque<Long> startsMs = vacancyStartsMs.computeIfAbsent(shard, _ -> new ArrayDeque<>());
      View view = state.getGroup(shard).getView();
      int vacancyCount = view.getReplicaCount() - view.getMembersCount();
      long fillableCount =
          vacancyCount == 0
              ? 0
              : Math.min(vacancyCount, countSpareDomains(view, this::isOutOfPurgatory));
      while (startsMs.size() > fillableCount) {
        startsMs.removeFirst();
      }
      while (startsMs.size() < fillableCount) {
        startsMs.addLast(nowMs);
      }
      Invariant.REPLACEMENT_DEADLINE.checkCondition(
          startsMs.isEmpty() || nowMs - startsMs.getFirst() <= REPLACEMENT_DEADLINE_MS,
          "shard %d has had a vacancy and a spare domain for more than %d ms",
          shard,
          REPLACEMENT_DEADLINE_MS);
    }
  }

  /**
   * Returns null if every group is as full as the capacity of running correct hosts allows, has no
   * member on a stopped host, and every running correct host is ready. Otherwise it returns the
   * first obstacle.
   */
  public @Nullable String findProblem() {
    List<SimulatedHost> hosts = cluster.getHosts().stream().filter(this::isAvailable).toList();
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      View view = state.getGroup(shard).getView();
      if (view.getMembersCount() < view.getReplicaCount()
          && countSpareDomains(view, _ -> true) > 0) {
        return "shard %d has %d of %d members"
            .formatted(shard, view.getMembersCount(), view.getReplicaCount());
      }
      for (Member member : view.getMembersList()) {
        boolean stopped = !cluster.getHost(member.getHost()).isRunning();
        if (stopped || (correctDomain.test(member.getDomain()) && !isRecovered(member, view))) {
          return "replica %d of shard %d on host %d is not serving"
              .formatted(member.getReplicaId(), shard, member.getHost());
        }
      }
    }
    for (SimulatedHost host : hosts) {
      String reason = host.getHandler(Node.class).getStatus().getNotReadyReason();
      // In an outage, the running hosts can lack the capacity for a shard's quorum.
      if (!reason.isEmpty() && !isCausedByMissingQuorum(reason)) {
        return "host " + host.getIndex() + " is not ready: " + reason;
      }
    }
    return null;
  }

  /**
   * Returns null if no correct domain is ineligible or has a host in purgatory, and each that is
   * among a shard's first n eligible domains and has capacity has a member. A compromised domain
   * may decline its rank.
   */
  public @Nullable String findPlacementProblem() {
    List<SimulatedHost> hosts = cluster.getHosts().stream().filter(this::isAvailable).toList();
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      View view = state.getGroup(shard).getView();
      List<Integer> ineligibleDomains = log.listIneligibleDomains(shard);
      List<Integer> vacantDomains =
          computeRanking(shard).stream()
              .filter(state.getRoster()::isActiveDomain)
              .filter(domain -> !ineligibleDomains.contains(domain))
              .limit(view.getReplicaCount())
              .filter(
                  domain -> view.getMembersList().stream().noneMatch(m -> m.getDomain() == domain))
              .toList();
      for (SimulatedHost host : hosts) {
        if (!isOutOfPurgatory(host.getIndex())) {
          return "host %d is in purgatory".formatted(host.getIndex());
        }
        if (ineligibleDomains.contains(host.getDomain())) {
          return "domain %d is ineligible for shard %d".formatted(host.getDomain(), shard);
        }
        if (vacantDomains.contains(host.getDomain()) && hasCapacity(host.getIndex(), shard)) {
          return "shard %d has no member in its leading domain %d"
              .formatted(shard, host.getDomain());
        }
      }
    }
    return null;
  }

  /**
   * Returns null if {@code shard} has settled {@code height}, which needs enough complete copies.
   */
  public @Nullable String findSettlingProblem(int shard, long height) {
    long settledHeight = state.getGroup(shard).getSettledHeight();
    return settledHeight >= height
        ? null
        : "shard %d has settled height %d, expected %d".formatted(shard, settledHeight, height);
  }

  /**
   * Returns null if every member and learner in a correct domain is complete and has executed its
   * shard's head, and each shard has its copy count as far as correct hosts can take learners.
   */
  public @Nullable String findCopyProblem() {
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      Group group = state.getGroup(shard);
      List<Member> copies =
          Stream.concat(
                  group.getView().getMembersList().stream(), group.getCandidatesList().stream())
              .toList();
      for (Member copy : copies) {
        if (correctDomain.test(copy.getDomain()) && !isComplete(group, copy)) {
          return "replica %d of shard %d on host %d is incomplete or behind"
              .formatted(copy.getReplicaId(), shard, copy.getHost());
        }
      }
      int expectedCount =
          Copies.getCopyCount(
              identity.getParameters(), state.getRoster(), group.getView().getReplicaCount());
      for (SimulatedHost host : cluster.getHosts()) {
        if (copies.size() < expectedCount
            && canTakeLearner(host, group.getView())
            && copies.stream().noneMatch(copy -> copy.getDomain() == host.getDomain())) {
          return "shard %d has %d of %d copies, although host %d can take one"
              .formatted(shard, copies.size(), expectedCount, host.getIndex());
        }
      }
    }
    return null;
  }

  private boolean isComplete(Group group, Member copy) {
    SimulatedHost host = cluster.getHost(copy.getHost());
    long headHeight = state.getHead(group.getView().getShard()).getHeight();
    return (group.getView().getMembersList().contains(copy)
            || (Views.findCompleteLearner(group, copy.getReplicaId())
                    instanceof CompleteLearner learner
                && !learner.getExpired()))
        && host.isRunning()
        && host.getHandler(Node.class).getStatus().getReplicasList().stream()
            .anyMatch(
                status ->
                    status.getReplicaId() == copy.getReplicaId()
                        && status.getExecutedHeight() >= headHeight);
  }

  /** Without listed shards, a learner leaves the capacity for one member free. */
  private boolean canTakeLearner(SimulatedHost host, View view) {
    int reservedCount = identity.hasObjectDirectories() ? 0 : 1;
    return isAvailable(host)
        && !Placement.isDedicatedStandby(state.getRoster(), host.getIndex())
        && ManagementChecker.countReplicas(state, host.getIndex())
                + ManagementChecker.countObjects(view)
                + reservedCount
            <= state.getRoster().getHost(host.getIndex()).getCapacity();
  }

  /**
   * Returns whether the correct members and spare domains of {@code shard} make a quorum. In an
   * outage, the running correct hosts can lack the capacity for one.
   */
  public boolean canFormCorrectQuorum(int shard) {
    View view = state.getGroup(shard).getView();
    return view.getMembersList().stream()
                .filter(member -> correctDomain.test(member.getDomain()))
                .count()
            + countSpareDomains(view, _ -> true)
        >= Quorums.getGroupQuorum(view.getReplicaCount());
  }

  public boolean hasSpareDomain(int shard) {
    return countSpareDomains(state.getGroup(shard).getView(), _ -> true) > 0;
  }

  public List<Integer> computeRanking(int shard) {
    return placement.computeRanking(
        lineage.getInitialAncestor(shard), state.getRoster().getDomainCount());
  }

  private boolean isCausedByMissingQuorum(String notReadyReason) {
    return IntStream.range(0, state.getShardCount())
        .filter(shard -> !Views.hasQuorum(state.getGroup(shard).getView()))
        .anyMatch(shard -> notReadyReason.matches(MISSING_QUORUM_PATTERN.formatted(shard)));
  }

  /** Without a quorum no checkpoint is certified, but each member must still have caught up. */
  private boolean isRecovered(Member member, View view) {
    SimulatedHost host = cluster.getHost(member.getHost());
    return host.getHandler(Node.class).getStatus().getReplicasList().stream()
        .filter(status -> status.getReplicaId() == member.getReplicaId())
        .anyMatch(
            status ->
                status.getServing()
                    || (!Views.hasQuorum(view) && status.getPhase().equals("uncertified")));
  }

  private long countSpareDomains(View view, IntPredicate eligibleHost) {
    return cluster.getHosts().stream()
        .filter(host -> isAvailable(host) && eligibleHost.test(host.getIndex()))
        .filter(host -> hasCapacity(host.getIndex(), view.getShard()))
        .mapToInt(SimulatedHost::getDomain)
        .distinct()
        .filter(domain -> view.getMembersList().stream().noneMatch(m -> m.getDomain() == domain))
        .count();
  }

  private boolean isOutOfPurgatory(int host) {
    return !state.isQuarantined(host)
        && state.getGlobalState().getPurgatoryList().stream().noneMatch(e -> e.getHost() == host);
  }

  /**
   * A candidate of a full group fills no vacancy, so it does not extend the deadline of another
   * shard.
   */
  private boolean hasCapacity(int host, int shard) {
    long optionalCount =
        IntStream.range(0, state.getShardCount())
            .mapToObj(state::getGroup)
            .filter(
                group ->
                    group.getView().getMembersCount() == group.getView().getReplicaCount()
                        && Views.findByHost(group.getCandidatesList(), host) != null)
            .mapToLong(group -> ManagementChecker.countObjects(group.getView()))
            .sum();
    return Views.findByHost(state.getGroup(shard).getCandidatesList(), host) != null
        || ManagementChecker.countReplicas(state, host)
                - optionalCount
                + ManagementChecker.countObjects(state.getGroup(shard).getView())
            <= state.getRoster().getHost(host).getCapacity();
  }

  private boolean isAvailable(SimulatedHost host) {
    return host.isRunning()
        && correctDomain.test(host.getDomain())
        && state.getRoster().isActiveHost(host.getIndex())
        && hasRunningMajority(host.getDomain());
  }

  private boolean hasRunningMajority(int domain) {
    List<Integer> standbys = state.getRoster().getStandbys(domain);
    return 2 * standbys.stream().filter(host -> cluster.getHost(host).isRunning()).count()
        > standbys.size();
  }
}
