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
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks whether the cluster has recovered, and whether each replacement meets its deadline. */
public final class RecoveryChecker {
  private static final long REPLACEMENT_DEADLINE_MS = 30_000;
  private static final String MISSING_QUORUM_PATTERN =
      "the replica of object %1$d is uncertified|object %1$d has .* members, and its quorum is .*";

  private final SimulatedCluster cluster;
  private final ClusterIdentity identity;
  private final LocalClusterState state;
  private final ReferenceLog log;
  private final Placement placement;
  private final IntPredicate correctDomain;

  /** For each object, the times since which its vacancies have had a spare domain, oldest first. */
  private final List<Deque<Long>> vacancyStartsMs = new ArrayList<>();

  RecoveryChecker(SimulatedCluster cluster, ReferenceLog log, IntPredicate correctDomain) {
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
    for (int object = 0; object < identity.getObjectCount(); object++) {
      vacancyStartsMs.add(new ArrayDeque<>());
    }
  }

  /** Call it periodically, and only while Q domains and a holder of each object are responsive. */
  public void checkReplacementDeadlines() {
    long nowMs = cluster.getScheduler().getTimeMs();
    for (int object = 0; object < identity.getObjectCount(); object++) {
      Deque<Long> startsMs = vacancyStartsMs.get(object);
      View view = state.getGroup(object).getView();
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
          "object %d has had a vacancy and a spare domain for more than %d ms",
          object,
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
    for (int object = 0; object < identity.getObjectCount(); object++) {
      View view = state.getGroup(object).getView();
      if (view.getMembersCount() < view.getReplicaCount()
          && countSpareDomains(view, _ -> true) > 0) {
        return "object %d has %d of %d members"
            .formatted(object, view.getMembersCount(), view.getReplicaCount());
      }
      for (Member member : view.getMembersList()) {
        boolean stopped = !cluster.getHost(member.getHost()).isRunning();
        if (stopped || (correctDomain.test(member.getDomain()) && !isRecovered(member, view))) {
          return "replica %d of object %d on host %d is not serving"
              .formatted(member.getReplicaId(), object, member.getHost());
        }
      }
    }
    for (SimulatedHost host : hosts) {
      String reason = host.getHandler(Node.class).getStatus().getNotReadyReason();
      // In an outage, the running hosts can lack the capacity for an object's quorum.
      if (!reason.isEmpty() && !isCausedByMissingQuorum(reason)) {
        return "host " + host.getIndex() + " is not ready: " + reason;
      }
    }
    return null;
  }

  /**
   * Returns null if no correct domain is ineligible or has a host in purgatory, and each that is
   * among an object's first n eligible domains and has capacity has a member. A compromised domain
   * may decline its rank.
   */
  public @Nullable String findPlacementProblem() {
    List<SimulatedHost> hosts = cluster.getHosts().stream().filter(this::isAvailable).toList();
    for (int object = 0; object < identity.getObjectCount(); object++) {
      View view = state.getGroup(object).getView();
      List<Integer> ineligibleDomains = log.listIneligibleDomains(object);
      List<Integer> vacantDomains =
          computeRanking(object).stream()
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
          return "domain %d is ineligible for object %d".formatted(host.getDomain(), object);
        }
        if (vacantDomains.contains(host.getDomain()) && hasCapacity(host.getIndex(), object)) {
          return "object %d has no member in its leading domain %d"
              .formatted(object, host.getDomain());
        }
      }
    }
    return null;
  }

  /**
   * Returns null if {@code object} has settled {@code height}, which needs enough complete copies.
   */
  public @Nullable String findSettlingProblem(int object, long height) {
    long settledHeight = state.getGroup(object).getSettledHeight();
    return settledHeight >= height
        ? null
        : "object %d has settled height %d, expected %d".formatted(object, settledHeight, height);
  }

  /**
   * Returns null if every member and learner in a correct domain is complete and has executed its
   * object's head, and each object has its copy count as far as correct hosts can take learners.
   */
  public @Nullable String findCopyProblem() {
    for (int object = 0; object < identity.getObjectCount(); object++) {
      Group group = state.getGroup(object);
      List<Member> copies =
          Stream.concat(
                  group.getView().getMembersList().stream(), group.getCandidatesList().stream())
              .toList();
      for (Member copy : copies) {
        if (correctDomain.test(copy.getDomain()) && !isComplete(group, copy)) {
          return "replica %d of object %d on host %d is incomplete or behind"
              .formatted(copy.getReplicaId(), object, copy.getHost());
        }
      }
      int expectedCount =
          Copies.getCopyCount(
              identity.getParameters(), state.getRoster(), group.getView().getReplicaCount());
      for (SimulatedHost host : cluster.getHosts()) {
        if (copies.size() < expectedCount
            && canTakeLearner(host)
            && copies.stream().noneMatch(copy -> copy.getDomain() == host.getDomain())) {
          return "object %d has %d of %d copies, although host %d can take one"
              .formatted(object, copies.size(), expectedCount, host.getIndex());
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

  /** A learner leaves the capacity for one member free. */
  private boolean canTakeLearner(SimulatedHost host) {
    return isAvailable(host)
        && !Placement.isDedicatedStandby(state.getRoster(), host.getIndex())
        && ManagementChecker.countReplicas(identity, state, host.getIndex()) + 1
            < state.getRoster().getHost(host.getIndex()).getCapacity();
  }

  /**
   * Returns whether the correct members and spare domains of {@code object} make a quorum. In an
   * outage, the running correct hosts can lack the capacity for one.
   */
  public boolean canFormCorrectQuorum(int object) {
    View view = state.getGroup(object).getView();
    return view.getMembersList().stream()
                .filter(member -> correctDomain.test(member.getDomain()))
                .count()
            + countSpareDomains(view, _ -> true)
        >= Quorums.getGroupQuorum(view.getReplicaCount());
  }

  public List<Integer> computeRanking(int object) {
    return placement.computeRanking(object, state.getRoster().getDomainCount());
  }

  private boolean isCausedByMissingQuorum(String notReadyReason) {
    return IntStream.range(0, identity.getObjectCount())
        .filter(object -> !Views.hasQuorum(state.getGroup(object).getView()))
        .anyMatch(object -> notReadyReason.matches(MISSING_QUORUM_PATTERN.formatted(object)));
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
    return state.getGlobalState().getPurgatoryList().stream().noneMatch(e -> e.getHost() == host);
  }

  /**
   * A candidate of a full group fills no vacancy, so it does not extend the deadline of another
   * object.
   */
  private boolean hasCapacity(int host, int object) {
    long optionalCount =
        IntStream.range(0, identity.getObjectCount())
            .mapToObj(state::getGroup)
            .filter(
                group ->
                    group.getView().getMembersCount() == group.getView().getReplicaCount()
                        && Views.findByHost(group.getCandidatesList(), host) != null)
            .count();
    return Views.findByHost(state.getGroup(object).getCandidatesList(), host) != null
        || ManagementChecker.countReplicas(identity, state, host) - optionalCount
            < state.getRoster().getHost(host).getCapacity();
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
