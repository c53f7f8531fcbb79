package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.ProtocolFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Starts {@link Moves} from a domain's busy hosts to its least busy one. It never chooses a domain,
 * so load, which an attacker can generate, changes no shard's exposure.
 */
final class Balancer {
  /** A move must leave its target this many eighths below the source's former load. */
  private static final int BUNDLE_MARGIN_EIGHTHS = 1;

  /** A split bundle costs its proposer a further frame, and the log a further vote, each round. */
  private static final int SPLIT_MARGIN_EIGHTHS = 2;

  /** For shards of single objects. A larger shard can exceed it alone. */
  private static final int MAX_OBJECTS_PER_MOVE = 8;

  private static final int DOMAINS_PER_MOVE = 4;

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final HostSelector hostSelector;

  Balancer(ClusterState state, ViewChanges viewChanges, HostSelector hostSelector) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.hostSelector = hostSelector;
  }

  void balanceHosts() {
    long nowMs = state.getActiveMs();
    if (nowMs < state.progress.getNextBalanceMs()) {
      return;
    }
    state.progress.setNextBalanceMs(nowMs + state.timeouts.balanceIntervalMs);
    LoadHistory.recordPeriod(state);
    if (!hasLocalRecoveries() && state.groups.stream().anyMatch(Balancer::isRecovering)) {
      state.progress.setLastRecoveryMs(nowMs);
      state.groups.forEach(group -> viewChanges.cancelSuccessors(group, _ -> true));
    } else if (precedesHistory(state.progress.getLastRecoveryMs())
        && state.progress.getMeanRoundMs() <= state.timeouts.maxRoundMs) {
      startMoves();
    }
  }

  /**
   * Returns whether a recovery delays only the moves of its own shard, and those that would need
   * its host or its transfer slot. One hostile domain can keep some shard recovering at all times.
   */
  private boolean hasLocalRecoveries() {
    return state.isEnabled(ProtocolFeature.LOCAL_RECOVERIES);
  }

  private static boolean isRecovering(GroupState group) {
    for (CandidateRecord.Builder candidate : group.candidates) {
      if (!candidate.getLoaded() && candidate.getState() != State.EXPIRED) {
        return true;
      }
    }
    return group.placement.getUrgent();
  }

  private boolean precedesHistory(long timeMs) {
    return state.getActiveMs() >= timeMs + LoadHistory.PERIOD_COUNT * state.timeouts.loadPeriodMs;
  }

  /** An old move delays only its own domain, because its progress reports can be false. */
  private void startMoves() {
    BitSet movingDomains = new BitSet();
    BitSet countedDomains = new BitSet();
    BitSet movingShards = new BitSet();
    for (GroupState group : state.groups) {
      for (CandidateRecord.Builder successor : group.successors.values()) {
        movingDomains.set(successor.getMember().getDomain());
        if (!precedesHistory(successor.getPlacedMs())) {
          countedDomains.set(successor.getMember().getDomain());
          movingShards.set(group.shard);
        }
      }
    }
    List<Integer> domains = state.roster.getActiveDomains();
    int slotCount = Math.ceilDiv(domains.size(), DOMAINS_PER_MOVE) - countedDomains.cardinality();
    LoadHistory[] loads = computeHostLoads();
    List<Integer> sources = new ArrayList<>();
    domains.forEach(domain -> sources.addAll(state.roster.getActiveHosts(domain)));
    sources.sort(Comparator.comparingLong(host -> -loads[host].getTotalKib()));
    for (int source : sources) {
      int domain = state.roster.getDomainOf(source);
      if (slotCount > 0
          && !movingDomains.get(domain)
          && tryStartMove(source, loads, movingShards)) {
        movingDomains.set(domain);
        slotCount--;
      }
    }
  }

  private LoadHistory[] computeHostLoads() {
    LoadHistory[] loads = new LoadHistory[state.hosts.size()];
    Arrays.setAll(loads, _ -> new LoadHistory(state));
    for (GroupState group : state.groups) {
      group.members.forEach(member -> loads[member.host].addGroup(group));
      group.candidates.forEach(learner -> loads[learner.getMember().getHost()].addGroup(group));
    }
    return loads;
  }

  private boolean tryStartMove(int source, LoadHistory[] loads, BitSet movingShards) {
    int domain = state.roster.getDomainOf(source);
    LoadHistory noLoad = new LoadHistory(state);
    List<Integer> targets =
        state.roster.getActiveHosts(domain).stream()
            .filter(host -> loads[source].exceedsSum(loads[host], noLoad, BUNDLE_MARGIN_EIGHTHS))
            .filter(this::acceptsMoves)
            .sorted(Comparator.comparingLong(host -> loads[host].getTotalKib()))
            .toList();
    for (int target : targets) {
      int maxCount = countFreeCapacity(target);
      if (maxCount > 0) {
        List<LoadHistory> bundles = listMovableBundles(loads[source], domain, movingShards);
        List<GroupState> groups = selectGroups(bundles, loads[source], loads[target], maxCount);
        for (GroupState group : groups) {
          viewChanges.addSuccessor(group, target);
          movingShards.set(group.shard);
        }
        return !groups.isEmpty();
      }
    }
    return false;
  }

  /** The host must have run without a fault for the whole history. */
  private boolean acceptsMoves(int host) {
    HostRecord.Builder record = state.hosts.get(host);
    return hostSelector.isAvailable(host)
        && state.hostLoads[host] < hostSelector.getSpareLimit(host)
        && (!hasLocalRecoveries()
            || (hostSelector.isIdle(host) && hostSelector.hasBackgroundSlot()))
        && host != state.roster.getStandbys(state.roster.getDomainOf(host)).getFirst()
        && !FailingHosts.isFailing(state, host)
        && !state.isSlowDomain(state.roster.getDomainOf(host))
        && precedesHistory(record.getGraceEndMs() - state.timeouts.graceMs)
        && precedesHistory(Math.max(record.getLastReleaseMs(), record.getNextDrainChangeMs()));
  }

  /**
   * Returns the objects that may move to {@code target}. Whatever the load, no move gives a host
   * more than four thirds of its share.
   */
  private int countFreeCapacity(int target) {
    int copyCount = 0;
    int hostCount = 0;
    for (int host : state.roster.getActiveHosts(state.roster.getDomainOf(target))) {
      copyCount += state.hostLoads[host];
      hostCount += state.hostLoads[host] > 0 || host == target ? 1 : 0;
    }
    int maxCount =
        Math.min(Math.ceilDiv(4 * copyCount, 3 * hostCount), hostSelector.getSpareLimit(target));
    int freeCount = maxCount - state.hostLoads[target];
    return state.cluster.hasObjectDirectories()
        ? freeCount
        : Math.min(MAX_OBJECTS_PER_MOVE, freeCount);
  }

  /** A bundle moves in one domain at a time, so its shards have one successor each. */
  private List<LoadHistory> listMovableBundles(
      LoadHistory source, int domain, BitSet movingShards) {
    Map<Integer, LoadHistory> bundles = new TreeMap<>();
    for (GroupState group : source.getGroups()) {
      bundles
          .computeIfAbsent(state.getFirstBundledShard(group), _ -> new LoadHistory(state))
          .addGroup(group);
    }
    for (GroupState group : source.getGroups()) {
      if (movingShards.get(group.shard)
          || !Moves.isMovable(state, group)
          || isRecovering(group)
          || (group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder learner
              && (learner.getState() != State.SPARE || !Candidates.isComplete(learner)))) {
        bundles.remove(state.getFirstBundledShard(group));
      }
    }
    return List.copyOf(bundles.values());
  }

  /** Returns the bundle that evens the two hosts best, or else a part of one, or no group. */
  private List<GroupState> selectGroups(
      List<LoadHistory> bundles, LoadHistory source, LoadHistory target, int maxCount) {
    long idealKib = (source.getTotalKib() - target.getTotalKib()) / 2;
    Comparator<LoadHistory> order =
        Comparator.comparingLong(moved -> Math.abs(moved.getTotalKib() - idealKib));
    return bundles.stream()
        .filter(bundle -> bundle.getObjectCount() <= maxCount)
        .filter(bundle -> source.exceedsSum(target, bundle, BUNDLE_MARGIN_EIGHTHS))
        .min(order)
        .or(
            () ->
                bundles.stream()
                    .map(bundle -> bundle.selectPart(idealKib, maxCount))
                    .filter(part -> source.exceedsSum(target, part, SPLIT_MARGIN_EIGHTHS))
                    .min(order))
        .map(LoadHistory::getGroups)
        .orElse(List.of());
  }
}
