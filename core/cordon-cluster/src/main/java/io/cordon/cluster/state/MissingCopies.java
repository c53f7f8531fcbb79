package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Finds the shards that lack complete copies, and have a host on which the log can build one. */
public record MissingCopies(
    Parameters parameters, Roster roster, GlobalState globalState, List<View> views) {
  /** The free capacity, in objects. That of a domain is of its best host for a learner. */
  private static final class Availability {
    final int[] freeCountsByHost;
    final int[] maxFreeCountsByDomain;
    int lostDomainCount;

    Availability(Roster roster) {
      freeCountsByHost = new int[roster.getHostCount()];
      Arrays.setAll(freeCountsByHost, host -> roster.getHost(host).getCapacity());
      maxFreeCountsByDomain = new int[roster.getDomainCount()];
    }

    BitSet findFreeDomains(View view) {
      int weight = CopyWeights.getLearnerWeight(view.getObjectRangesList());
      BitSet domains = new BitSet();
      for (int domain = 0; domain < maxFreeCountsByDomain.length; domain++) {
        domains.set(domain, weight <= maxFreeCountsByDomain[domain]);
      }
      return domains;
    }
  }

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
    Availability availability = computeAvailability(findUnavailableHosts());
    return views.stream().anyMatch(view -> awaitsCopy(view, availability));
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
    Availability availability = computeAvailability(unavailableHosts);
    return views.stream()
        .filter(view -> awaitsCopy(view, availability))
        .filter(view -> !awaitsOnlyDisplacement(view, availability, rankings))
        .toList();
  }

  private int getCopyCount(View view) {
    return Copies.getCopyCount(parameters, roster, getTargetCount(view));
  }

  private int getTargetCount(View view) {
    return Math.max(view.getReplicaCount(), getLearners(view).getTargetReplicaCount());
  }

  private boolean awaitsCopy(View view, Availability availability) {
    List<Integer> holderHosts = listHolderHosts(view);
    BitSet otherDomains = availability.findFreeDomains(view);
    holderHosts.forEach(host -> otherDomains.clear(roster.getDomainOf(host)));
    return holderHosts.size()
            < RepairGoals.getRepairCopyCount(
                roster, getCopyCount(view), getTargetCount(view), availability.lostDomainCount)
        && (getLearners(view).getIncompleteHostsCount() > 0 || !otherDomains.isEmpty());
  }

  /**
   * Returns whether the incomplete candidates can add no copy: each would displace a member for its
   * rank, and no domain has capacity for a further learner, even after its member has left.
   */
  private boolean awaitsOnlyDisplacement(
      View view, Availability availability, IntFunction<List<Integer>> rankings) {
    ShardLearners learners = getLearners(view);
    List<Integer> memberHosts = view.getMembersList().stream().map(Member::getHost).toList();
    int weight = CopyWeights.getWeight(view.getObjectRangesList());
    if (!availability.findFreeDomains(view).isEmpty()
        || memberHosts.size() < getTargetCount(view)
        || listHolderHosts(view).size() < Endorsements.getRequiredDomainCount(roster)
        || Stream.concat(memberHosts.stream(), learners.getIncompleteHostsList().stream())
            .anyMatch(host -> weight <= availability.freeCountsByHost[host])) {
      return false;
    }
    List<Integer> ranking = rankings.apply(view.getShard());
    return findWorstRank(learners.getIncompleteHostsList(), ranking)
        < findWorstRank(memberHosts, ranking);
  }

  private int findWorstRank(List<Integer> hosts, List<Integer> ranking) {
    return hosts.stream().map(roster::getDomainOf).mapToInt(ranking::indexOf).max().orElse(-1);
  }

  private Availability computeAvailability(BitSet unavailableHosts) {
    Availability availability = new Availability(roster);
    int[] freeCounts = availability.freeCountsByHost;
    for (View view : views) {
      int weight = CopyWeights.getWeight(view.getObjectRangesList());
      listHolderHosts(view).forEach(host -> freeCounts[host] -= weight);
      getLearners(view).getIncompleteHostsList().forEach(host -> freeCounts[host] -= weight);
    }
    for (int domain : roster.getActiveDomains()) {
      List<Integer> hosts = roster.getActiveHosts(domain);
      availability.maxFreeCountsByDomain[domain] =
          hosts.stream()
              .filter(host -> !unavailableHosts.get(host))
              .filter(host -> !Placement.isDedicatedStandby(roster, host))
              .mapToInt(host -> freeCounts[host])
              .max()
              .orElse(0);
      availability.lostDomainCount +=
          hosts.stream().allMatch(host -> unavailableHosts.get(host) && isLost(host)) ? 1 : 0;
    }
    return availability;
  }

  private boolean isLost(int host) {
    return globalState.getDownHostsList().contains(host)
        || globalState.getPurgatoryList().stream().anyMatch(entry -> entry.getHost() == host);
  }

  private BitSet findUnavailableHosts() {
    BitSet hosts = Quarantines.findHosts(roster, globalState.getQuarantinesList());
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
