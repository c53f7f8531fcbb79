package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.Timeouts;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Applies the loss of several domains and an exclusion to a scratch state machine, so that the JVM
 * has compiled that code before a real fault. Interpreted, one commit that changes every view can
 * outlast a validator's election timeout. See journal/jvm-options.md.
 */
public final class FaultWarmUp {
  /** A commit counts at most 1/32 of the suspicion timeout; the rest is for the replacements. */
  private static final int COMMITS_PER_TIMEOUT = 40;

  private static final int COMMITS_PER_REPLACEMENT = 4;

  private final ClusterIdentity cluster;
  private final ClusterStateMachine machine;
  private final LocalClusterState clusterState;
  private final long commitIntervalMs;
  private final BitSet silentDomains = new BitSet();
  private long commitIndex;

  private FaultWarmUp(ClusterIdentity cluster) {
    this.cluster = cluster;
    machine = new ClusterStateMachine(cluster);
    clusterState = new LocalClusterState(cluster);
    clusterState.applyUpdate(machine.createFullUpdate());
    commitIntervalMs = new Timeouts(cluster.getParameters()).maxRoundMs;
  }

  /** Runs the faults and returns the scratch cluster's last state. Any thread may call it. */
  public static LocalClusterState simulateFaults(Genesis genesis) {
    ClusterIdentity cluster = new ClusterIdentity(genesis, Ed25519.INSTANCE);
    FaultWarmUp warmUp = new FaultWarmUp(cluster);
    Roster roster = cluster.getGenesisRoster();
    warmUp.applyCommits(COMMITS_PER_REPLACEMENT, Payload.getDefaultInstance());
    warmUp.silentDomains.set(0, Math.ceilDiv(roster.getMaxFaulty(), 2));
    warmUp.applyCommits(COMMITS_PER_TIMEOUT, Payload.getDefaultInstance());
    Payload.Builder accusation = Payload.newBuilder();
    accusation
        .addCorroborationsBuilder()
        .setAccusedHost(roster.getHostCount() - 1)
        .setEvidenceDigest(cluster.getClusterId());
    warmUp.applyCommits(COMMITS_PER_REPLACEMENT, accusation.build());
    return warmUp.clusterState;
  }

  /** Each domain that is not silent sends {@code commonItems} and the joins of its candidates. */
  private void applyCommits(int commitCount, Payload commonItems) {
    for (int i = 0; i < commitCount; i++) {
      List<Payload.Builder> payloads =
          Stream.generate(commonItems::toBuilder)
              .limit(clusterState.getRoster().getDomainCount())
              .toList();
      for (int shard = 0; shard < cluster.getInitialShards().size(); shard++) {
        addJoins(clusterState.getGroup(shard), payloads);
      }
      long logTimeMs = ++commitIndex * commitIntervalMs;
      List<DomainBlock> blocks = new ArrayList<>();
      for (int domain : clusterState.getRoster().getActiveDomains()) {
        if (!silentDomains.get(domain)) {
          ByteString payload = payloads.get(domain).build().toByteString();
          blocks.add(
              new DomainBlock(domain, commitIndex, logTimeMs, /* equivocation= */ false, payload));
        }
      }
      CommitEffects effects = machine.applyCommit(commitIndex, logTimeMs, blocks);
      clusterState.applyUpdate(
          Messages.parseTrusted(ClusterUpdate.parser(), effects.update().toByteString()));
      if (effects.checkpoint()) {
        machine.createSnapshot();
      }
    }
  }

  private void addJoins(Group group, List<Payload.Builder> payloads) {
    int shard = group.getView().getShard();
    Checkpoint checkpoint = group.getCheckpointsList().getLast();
    int quota = cluster.getPayloadLimits().getQuota(PayloadSection.JOINS, clusterState.getRoster());
    for (Member candidate : group.getCandidatesList()) {
      Payload.Builder payload = payloads.get(candidate.getDomain());
      if (payload.getJoinsCount() == quota
          || (Views.findCompleteLearner(group, candidate.getReplicaId()) != null
              && group.getSpareReplicaIdsList().contains(candidate.getReplicaId()))) {
        continue;
      }
      payload
          .addJoinsBuilder()
          .setReplicaId(candidate.getReplicaId())
          .setCopyId(candidate.getReplicaId())
          .setCheckpointHeight(checkpoint.getHeight())
          .setCheckpointStateRoot(checkpoint.getStateRoot())
          .setHeight(clusterState.getHead(shard).getHeight())
          .setCheckpointOrderHash(checkpoint.getOrderHash());
    }
  }
}
