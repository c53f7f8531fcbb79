package io.cordon.replica.probe;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the hosts of each domain that witness a shard. */
public final class WitnessSelection {
  private WitnessSelection() {}

  /**
   * Returns the witness of {@code shard} in the active {@code domain}. A member or complete learner
   * is its domain's witness, because it has the group's data and connections already.
   */
  public static int selectWitness(LocalClusterState clusterState, int domain, int shard) {
    for (Member holder : Views.listHolders(clusterState.getGroup(shard))) {
      if (holder.getDomain() == domain) {
        return holder.getHost();
      }
    }
    return selectEndorser(clusterState, domain, shard);
  }

  /** Returns the member in the active {@code domain}, or else a host that no learner affects. */
  public static int selectEndorser(LocalClusterState clusterState, int domain, int shard) {
    for (Member member : clusterState.getGroup(shard).getView().getMembersList()) {
      if (member.getDomain() == domain) {
        return member.getHost();
      }
    }
    List<Integer> hosts = listWitnessHosts(clusterState, domain);
    return hosts.get(shard % hosts.size());
  }

  /**
   * Returns a witness that is no member, unless {@code domain} has no other host that is up. A
   * member that is cut off gets no request, and finds only the reachable members late.
   */
  static int selectOutsideWitness(LocalClusterState clusterState, int domain, int shard) {
    List<Integer> memberHosts =
        clusterState.getGroup(shard).getView().getMembersList().stream()
            .map(Member::getHost)
            .toList();
    List<Integer> hosts = listWitnessHosts(clusterState, domain, memberHosts);
    return hosts.get(shard % hosts.size());
  }

  /**
   * Returns whether the other domains are no majority without {@code domainCount} silent witnesses.
   * A domain that is wholly in purgatory may be silent in the log, which then does not count it.
   */
  static boolean preventsMajority(LocalClusterState clusterState, int domainCount) {
    Roster roster = clusterState.getRoster();
    if (2 * domainCount < roster.getActiveDomains().size() - roster.getMaxFaulty()) {
      return false;
    }
    Set<Integer> purgatoryHosts =
        clusterState.getGlobalState().getPurgatoryList().stream()
            .map(PurgatoryEntry::getHost)
            .collect(Collectors.toSet());
    return 2L * domainCount
        >= roster.getActiveDomains().stream()
            .filter(domain -> !purgatoryHosts.containsAll(roster.getActiveHosts(domain)))
            .count();
  }

  /** Returns whether the active {@code host} is a witness of {@code shard} of either kind. */
  public static boolean isWitness(LocalClusterState clusterState, int host, int shard) {
    int domain = clusterState.getRoster().getDomainOf(host);
    return selectWitness(clusterState, domain, shard) == host
        || selectEndorser(clusterState, domain, shard) == host
        || selectOutsideWitness(clusterState, domain, shard) == host;
  }

  /**
   * Standbys run the log, so they are witnesses only if the domain has no other host that is up.
   */
  static List<Integer> listWitnessHosts(LocalClusterState clusterState, int domain) {
    return listWitnessHosts(clusterState, domain, List.of());
  }

  private static List<Integer> listWitnessHosts(
      LocalClusterState clusterState, int domain, List<Integer> avoidedHosts) {
    Roster roster = clusterState.getRoster();
    List<Integer> upHosts =
        removeUnlessAll(
            roster.getActiveHosts(domain), clusterState.getGlobalState().getDownHostsList());
    if (clusterState.getGlobalState().getQuarantinesCount() > 0) {
      upHosts =
          removeUnlessAll(upHosts, upHosts.stream().filter(clusterState::isQuarantined).toList());
    }
    return removeUnlessAll(removeUnlessAll(upHosts, avoidedHosts), roster.getStandbys(domain));
  }

  private static List<Integer> removeUnlessAll(List<Integer> hosts, List<Integer> removedHosts) {
    List<Integer> remainingHosts = new ArrayList<>(hosts);
    remainingHosts.removeAll(removedHosts);
    return remainingHosts.isEmpty() ? hosts : remainingHosts;
  }
}
