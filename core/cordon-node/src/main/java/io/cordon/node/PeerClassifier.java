package io.cordon.node;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.replica.ReplicaHost;
import io.cordon.replica.probe.WitnessSelection;
import java.util.HashMap;
import java.util.Map;

/** Decides from this host's own state which hosts of other domains and which messages it needs. */
final class PeerClassifier {
  private final int localHost;
  private final LocalClusterState clusterState;
  private final Standby standby;
  private final ReplicaHost replicas;
  private final Map<Integer, Boolean> probePeersByHost = new HashMap<>();

  PeerClassifier(
      HostContext context, LocalClusterState clusterState, Standby standby, ReplicaHost replicas) {
    localHost = context.host();
    this.clusterState = clusterState;
    this.standby = standby;
    this.replicas = replicas;
  }

  void onUpdate(ClusterUpdate update) {
    if (update.hasMembership()
        || update.hasGlobalState()
        || update.getGroupsList().stream().anyMatch(GroupUpdate::getPlacementChanged)) {
      probePeersByHost.clear();
    }
  }

  /** See {@link io.cordon.protocol.runtime.EventHandler#isNeededPeer}. */
  boolean isNeededPeer(int host) {
    Roster roster = standby.getRoster();
    return (roster.isStandby(host) && roster.isStandby(localHost))
        || replicas.isGroupPeer(host)
        || isProbePeer(host);
  }

  /** See {@link io.cordon.protocol.runtime.EventHandler#classifyTraffic}. */
  TrafficClass classifyTraffic(int host, Channel channel) {
    boolean expected =
        switch (channel) {
          case CONSENSUS, CATCH_UP -> standby.isExpectedSender(host, channel);
          case REPLICA, TRANSFER -> replicas.isGroupPeer(host);
          case PROBE -> isProbePeer(host) || replicas.isGroupPeer(host);
          case ENDORSEMENT -> replicas.isEndorsementPeer(host);
          // Any host may send these. A correct one does so rarely, within its domain's burst.
          case EVIDENCE, HISTORY -> false;
          case FAILOVER, FEED, SUBMISSION, CLIENT -> false;
        };
    return expected ? TrafficClass.getExpectedClass(channel) : TrafficClass.UNSOLICITED;
  }

  /** Returns whether one of {@code host} and this host is a witness of a shard of the other. */
  private boolean isProbePeer(int host) {
    return probePeersByHost.computeIfAbsent(
        host, _ -> isWitnessOf(host, localHost) || isWitnessOf(localHost, host));
  }

  private boolean isWitnessOf(int witness, int holder) {
    return clusterState.isInitialized()
        && clusterState.getRoster().isActiveHost(witness)
        && clusterState.getPlacedShards(holder).stream()
            .anyMatch(shard -> WitnessSelection.isWitness(clusterState, witness, shard));
  }
}
