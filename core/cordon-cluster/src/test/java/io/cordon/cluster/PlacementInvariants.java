package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Views;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;

/** Checks P2 and the capacities after each commit of a {@link LogDriver}. */
final class PlacementInvariants {
  private PlacementInvariants() {}

  static void checkPlacement(LogDriver driver, BitSet hostsThatKeepMembers) {
    LocalClusterState clusterState = driver.clusterState;
    int[] loads = new int[clusterState.getRoster().getHostCount()];
    List<Integer> purgatoryHosts = driver.getPurgatoryHosts();
    for (int shard = 0; shard < clusterState.getShardCount(); shard++) {
      int weight = Views.getObjects(clusterState.getGroup(shard).getView()).getObjectCount();
      assertThat(new HashSet<>(driver.getMemberDomains(shard)))
          .hasSize(driver.getMembers(shard).size());
      driver.getMembers(shard).forEach(member -> loads[member.getHost()] += weight);
      assertThat(clusterState.getGroup(shard).getCandidatesList())
          .noneMatch(candidate -> purgatoryHosts.contains(candidate.getHost()));
      clusterState
          .getGroup(shard)
          .getCandidatesList()
          .forEach(member -> loads[member.getHost()] += weight);
    }
    for (int host = 0; host < loads.length; host++) {
      boolean eligible =
          clusterState.getRoster().isActiveHost(host)
              && (!purgatoryHosts.contains(host) || hostsThatKeepMembers.get(host));
      assertThat(loads[host])
          .isLessThanOrEqualTo(eligible ? clusterState.getRoster().getHost(host).getCapacity() : 0);
    }
  }
}
