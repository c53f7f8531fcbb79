package io.cordon.simulator.faults;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.AddHost;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.DelegateKeys;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.QuarantineRequest;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.proto.SetStandbys;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.SplitShard;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Signed changes of hosts, domains, standbys and group sizes. Each is sent once, and may be lost.
 */
final class OperatorChanges {
  private static final int MAX_QUARANTINE_SECONDS = 30;

  private final SimulatedCluster cluster;
  private final TestCluster keys;
  private final RandomGenerator random;
  private final FaultBudget budget;
  final Set<OperatorChange> sentChanges = new HashSet<>();

  OperatorChanges(SimulatedCluster cluster, RandomGenerator random, FaultBudget budget) {
    this.cluster = cluster;
    this.keys = cluster.getTestCluster();
    this.random = random;
    this.budget = budget;
  }

  ActiveFault sendChange(LocalClusterState state) {
    Roster roster = state.getRoster();
    int domain = RandomChoices.drawElement(random, roster.getActiveDomains());
    List<OperatorAction> actions =
        switch (random.nextInt(8)) {
          case 0 -> List.of(createAddHost(roster, roster.getDomain(domain).getName()));
          case 1 -> createAddDomain(roster);
          case 2, 3 -> List.of(drawReplicaCount());
          default -> List.of(drawStandbys(roster, domain));
        };
    return signAndSendChange(state, OperatorChange.newBuilder().addAllActions(actions));
  }

  /** Requests one to three splits or group sizes, for objects that may have a shard already. */
  ActiveFault sendSplits(LocalClusterState state) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    for (int count = random.nextInt(4) == 0 ? random.nextInt(2, 4) : 1; count > 0; count--) {
      change.addActions(random.nextInt(4) == 0 ? drawReplicaCount() : drawSplit(state));
    }
    return signAndSendChange(state, change);
  }

  /** A thief of the responder key names any hosts and domains, and operators sometimes react. */
  ActiveFault sendQuarantine(LocalClusterState state) {
    Roster roster = state.getRoster();
    ByteString publicKey = keys.getDelegatePublicKey(0);
    Delegate delegate =
        Delegates.findDelegate(state.getGlobalState().getDelegatesList(), publicKey).orElse(null);
    OperatorChange.Builder change = OperatorChange.newBuilder();
    OperatorAction.Builder action = change.addActionsBuilder();
    if (delegate == null) {
      action.getSetRespondersBuilder().addPublicKeys(publicKey);
    } else if (random.nextInt(12) == 0) {
      action.setSetResponders(DelegateKeys.getDefaultInstance());
    } else if (random.nextInt(6) == 0) {
      action.setLiftQuarantine(drawName(roster));
    } else {
      QuarantineRequest.Builder request =
          action
              .getQuarantineBuilder()
              .setReason("simulation")
              .setDurationSeconds(
                  (int) RandomChoices.drawLogUniform(random, 1, MAX_QUARANTINE_SECONDS));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        request.addNames(drawName(roster));
      }
      change.setSequence(delegate.getSequence()).setExpiryMs(state.getLogTimeMs() + 5_000);
      return sendSignedChange(roster, keys.signDelegatedChange(0, change));
    }
    return signAndSendChange(state, change);
  }

  private String drawName(Roster roster) {
    int domain = RandomChoices.drawElement(random, roster.getActiveDomains());
    return random.nextBoolean()
        ? roster.getDomain(domain).getName()
        : roster
            .getHost(RandomChoices.drawElement(random, roster.getActiveHosts(domain)))
            .getName();
  }

  private OperatorAction drawSplit(LocalClusterState state) {
    int object = random.nextInt(keys.getIdentity().getObjectCount());
    SplitShard.Builder split =
        random.nextBoolean()
            ? SplitShard.newBuilder().setObject(object)
            : SplitShard.newBuilder()
                .setShard(state.getShardMap().getShardOf(object))
                .setFirstMovedObject(object);
    return OperatorAction.newBuilder().setSplitShard(split).build();
  }

  ActiveFault signAndSendChange(LocalClusterState state, OperatorChange.Builder builder) {
    Roster roster = state.getRoster();
    OperatorChange change =
        builder.setSequence(state.getGlobalState().getOperatorSequence()).build();
    sentChanges.add(change);
    return sendSignedChange(roster, keys.signOperatorChange(change));
  }

  ActiveFault sendSignedChange(Roster roster, SignedOperatorChange signed) {
    OperatorChange change = signed.getChange();
    int receiverDomain = RandomChoices.drawElement(random, roster.getActiveDomains());
    cluster
        .getNetwork()
        .connectClient(
            RandomChoices.drawElement(random, roster.getStandbys(receiverDomain)),
            _ -> {},
            () -> {})
        .sendToHost(ClientMessage.newBuilder().setOperatorChange(signed).build().toByteString());
    return new ActiveFault(
        change.getActionsList().stream().map(OperatorAction::getActionCase).toList().toString(),
        () -> {});
  }

  /** The sequence number ensures that the host gets the index whose key it has. */
  private OperatorAction createAddHost(Roster roster, String domainName) {
    int index = roster.getHostCount();
    Host host =
        roster.getHost(0).toBuilder()
            .setName("added-h" + index)
            .setAddress("127.1.0." + index)
            .setPublicKey(keys.getScheme().derivePublicKey(TestCluster.getHostKey(index)))
            .build();
    return OperatorAction.newBuilder()
        .setAddHost(AddHost.newBuilder().setDomain(domainName).setHost(host))
        .build();
  }

  private List<OperatorAction> createAddDomain(Roster roster) {
    String name = "added-d" + roster.getDomainCount();
    OperatorAction addHost = createAddHost(roster, name);
    SetStandbys.Builder standbys =
        SetStandbys.newBuilder().setDomain(name).addHosts(addHost.getAddHost().getHost().getName());
    return List.of(
        OperatorAction.newBuilder().setAddDomain(name).build(),
        addHost,
        OperatorAction.newBuilder().setSetStandbys(standbys).build());
  }

  /** New standbys have none of the domain's state, so they are charged like a lost disk. */
  private OperatorAction drawStandbys(Roster roster, int domain) {
    List<Integer> standbys = roster.getStandbys(domain);
    List<Integer> choices =
        random.nextBoolean() && budget.tryChargeNewStandbys(domain)
            ? roster.getActiveHosts(domain)
            : standbys;
    SetStandbys.Builder change =
        SetStandbys.newBuilder().setDomain(roster.getDomain(domain).getName());
    for (int host : RandomChoices.drawSubset(random, choices, standbys.size())) {
      change.addHosts(roster.getHost(host).getName());
    }
    return OperatorAction.newBuilder().setSetStandbys(change).build();
  }

  /** Takes the initial size of some object or one more, so the smallest quorum does not shrink. */
  private OperatorAction drawReplicaCount() {
    int replicaCount =
        RandomChoices.drawElement(random, keys.getGenesis().getObjectsList()).getReplicaCount()
            + random.nextInt(2);
    return OperatorAction.newBuilder()
        .setSetReplicaCount(
            SetReplicaCount.newBuilder()
                .setObject(random.nextInt(keys.getIdentity().getObjectCount()))
                .setReplicaCount(Math.min(replicaCount, keys.getRoster().getDomainCount())))
        .build();
  }
}
