package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Finds the shards that lack complete copies, and have a host on which the log can build one. */
public record MissingCopies(
    Parameters parameters, Roster roster, GlobalState globalState, List<View> views) {
  /**
   * Returns nothing if no copy is left to wait for.
   *
   * @param rankings maps a shard to its domains, best first
   */
  public List<String> listBlockers(IntFunction<List<Integer>> rankings) {
    List<View> incompleteViews = listIncompleteViews(findUnavailableHosts(), rankings);
    return incompleteViews.isEmpty()
        ? List.of()
        : List.of(
            "%d shards, such as shard %d, wait for learners to be rebuilt"
                .formatted(incompleteViews.size(), incompleteViews.getFirst().getShard()));
  }

  /**
   * Returns the views of the shards that wait for a copy. {@code returningHost} counts as
   * available, because its purgatory or drain will end.
   *
   * @param rankings maps a shard to its domains, best first
   */
  public List<View> listIncompleteViews(int returningHost, IntFunction<List<Integer>> rankings) {
    BitSet unavailableHosts = findUnavailableHosts();
    unavailableHosts.clear(returningHost);
    return listIncompleteViews(unavailableHosts, rankings);
  }

  /** Returns whether a missing copy is being built, or an available host has capacity for it. */
  public boolean canBuildCopy() {
    BitSet freeDomains = findFreeDomains(findUnavailableHosts());
    return views.stream().anyMatch(view -> awaitsCopy(view, freeDomains));
  }

  public boolean hasCopyInDomain(View view, int domain) {
    return listHolderHosts(view).stream().anyMatch(host -> roster.getDomainOf(host) == domain);
  }

  public String describeCopies(View view) {
    return "shard %d has only %d of %d complete copies"
        .formatted(view.getShard(), listHolderHosts(view).size(), getCopyCount(view));
  }

  private List<View> listIncompleteViews(
      BitSet unavailableHosts, IntFunction<List<Integer>> rankings) {
    BitSet freeDomains = findFreeDomains(unavailableHosts);
    int[] loads = countLoads();
    return views.stream()
        .filter(view -> awaitsCopy(view, freeDomains))
        .filter(view -> !awaitsOnlyDisplacement(view, freeDomains, loads, rankings))
        .toList();
  }

  private int getCopyCount(View view) {
    return Copies.getCopyCount(
        parameters,
        roster,
        Math.max(view.getReplicaCount(), getLearners(view).getTargetReplicaCount()));
  }

  private boolean awaitsCopy(View view, BitSet freeDomains) {
    List<Integer> holderHosts = listHolderHosts(view);
    BitSet otherDomains = (BitSet) freeDomains.clone();
    holderHosts.forEach(host -> otherDomains.clear(roster.getDomainOf(host)));
    return holderHosts.size() < getCopyCount(view)
        && (getLearners(view).getIncompleteHostsCount() > 0 || !otherDomains.isEmpty());
  }

  /**
   * Returns whether the incomplete candidates can add no copy: each would displace a member for its
   * rank, and no domain has capacity for a further learner, even after its member has left.
   */
  private boolean awaitsOnlyDisplacement(
      View view, BitSet freeDomains, int[] loads, IntFunction<List<Integer>> rankings) {
    ShardLearners learners = getLearners(view);
    List<Integer> memberHosts = view.getMembersList().stream().map(Member::getHost).toList();
    if (!freeDomains.isEmpty()
        || memberHosts.size() < Math.max(view.getReplicaCount(), learners.getTargetReplicaCount())
        || listHolderHosts(view).size() < Endorsements.getRequiredDomainCount(roster)
        || Stream.concat(memberHosts.stream(), learners.getIncompleteHostsList().stream())
            .anyMatch(host -> loads[host] < roster.getHost(host).getCapacity())) {
      return false;
    }
    List<Integer> ranking = rankings.apply(view.getShard());
    return findWorstRank(learners.getIncompleteHostsList(), ranking)
        < findWorstRank(memberHosts, ranking);
  }

  private int findWorstRank(List<Integer> hosts, List<Integer> ranking) {
    return hosts.stream().map(roster::getDomainOf).mapToInt(ranking::indexOf).max().orElse(-1);
  }

  private int[] countLoads() {
    int[] loads = new int[roster.getHostCount()];
    for (View view : views) {
      listHolderHosts(view).forEach(host -> loads[host]++);
      getLearners(view).getIncompleteHostsList().forEach(host -> loads[host]++);
    }
    return loads;
  }

  /** Returns the domains with a host that can take a learner, and then still a member. */
  private BitSet findFreeDomains(BitSet unavailableHosts) {
    int[] loads = countLoads();
    BitSet domains = new BitSet();
    for (int host = 0; host < loads.length; host++) {
      if (roster.isActiveHost(host)
          && !unavailableHosts.get(host)
          && !Placement.isDedicatedStandby(roster, host)
          && loads[host] + 1 < roster.getHost(host).getCapacity()) {
        domains.set(roster.getDomainOf(host));
      }
    }
    return domains;
  }

  private BitSet findUnavailableHosts() {
    BitSet hosts = new BitSet();
    globalState.getDownHostsList().forEach(hosts::set);
    globalState.getDrainingHostsList().forEach(hosts::set);
    globalState.getPurgatoryList().forEach(entry -> hosts.set(entry.getHost()));
    return hosts;
  }

  private List<Integer> listHolderHosts(View view) {
    return Stream.concat(
            view.getMembersList().stream().map(Member::getHost),
            getLearners(view).getCompleteHostsList().stream())
        .toList();
  }

  private ShardLearners getLearners(View view) {
    return Views.getLearners(globalState, view.getShard());
  }
}
