package io.cordon.replica.probe;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Member;
import java.util.ArrayList;
import java.util.List;

/** Selects the one host of each domain that witnesses an object. */
public final class WitnessSelection {
  private WitnessSelection() {}

  /**
   * Returns the witness of {@code object} in the active {@code domain}. A member is its domain's
   * witness, because it has the group's data and connections already.
   */
  public static int selectWitness(LocalClusterState clusterState, int domain, int object) {
    for (Member member : clusterState.getGroup(object).getView().getMembersList()) {
      if (member.getDomain() == domain) {
        return member.getHost();
      }
    }
    List<Integer> hosts = listWitnessHosts(clusterState, domain);
    return hosts.get(object % hosts.size());
  }

  /**
   * Standbys run the log, so they are witnesses only if the domain has no other host that is up.
   */
  static List<Integer> listWitnessHosts(LocalClusterState clusterState, int domain) {
    Roster roster = clusterState.getRoster();
    List<Integer> upHosts =
        removeUnlessAll(
            roster.getActiveHosts(domain), clusterState.getGlobalState().getDownHostsList());
    return removeUnlessAll(upHosts, roster.getStandbys(domain));
  }

  private static List<Integer> removeUnlessAll(List<Integer> hosts, List<Integer> removedHosts) {
    List<Integer> remainingHosts = new ArrayList<>(hosts);
    remainingHosts.removeAll(removedHosts);
    return remainingHosts.isEmpty() ? hosts : remainingHosts;
  }
}
