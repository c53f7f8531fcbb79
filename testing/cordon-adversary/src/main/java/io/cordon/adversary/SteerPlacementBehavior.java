package io.cordon.adversary;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CopyBinding;
import io.cordon.protocol.proto.DrainRequest;
import io.cordon.protocol.proto.HostReport;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;

/**
 * Tries to gain replicas. It leaves and returns by draining, resigning and false host reports,
 * claims to be ready without data, and says all of that in the name of correct hosts too.
 */
final class SteerPlacementBehavior implements Behavior {
  private static final long INTERVAL_MS = 250;
  private static final int RESIGNATION_PERIOD = 28;
  private static final int DOWN_REPORT_PERIOD = 60;

  private final AttackContext attack;
  private int tickCount;

  SteerPlacementBehavior(AttackContext attack) {
    this.attack = attack;
  }

  /** Asks for the opposite of the host's current draining state. */
  static void toggleDraining(AttackContext attack) {
    int host = attack.host().host();
    boolean draining = attack.getView().getGlobalState().getDrainingHostsList().contains(host);
    attack.countAction("drain_requests", 1);
    attack.submitPayload(
        Payload.newBuilder()
            .addDrainRequests(DrainRequest.newBuilder().setHost(host).setDraining(!draining)));
  }

  /** Claims that each of the host's candidates has executed the shard's head. */
  static void submitFalseJoins(AttackContext attack) {
    for (Member candidate : attack.listOwnCandidates()) {
      attack.countAction("false_joins", 1);
      attack.submitPayload(Payload.newBuilder().addJoins(createFalseJoin(attack, candidate)));
    }
  }

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, this::steerPlacement);
  }

  private void steerPlacement() {
    tickCount++;
    toggleDraining(attack);
    Payload.Builder payload = Payload.newBuilder();
    submitFalseJoins(attack);
    if (tickCount % RESIGNATION_PERIOD == 0) {
      attack
          .listOwnHolders()
          .forEach(member -> payload.addResignedReplicaIds(member.getReplicaId()));
      attack.countAction("resignations", payload.getResignedReplicaIdsCount());
    }
    if (tickCount % DOWN_REPORT_PERIOD == 0) {
      payload.addHostReports(HostReport.newBuilder().setHost(attack.host().host()).setDown(true));
    }
    impersonateCorrectHosts(payload);
    attack.submitPayload(payload);
  }

  private void impersonateCorrectHosts(Payload.Builder payload) {
    int shard = attack.getRandom().nextInt(attack.getView().getShardCount());
    for (Member victim : attack.listCorrectHolders(shard)) {
      payload
          .addResignedReplicaIds(victim.getReplicaId())
          .addDrainRequests(DrainRequest.newBuilder().setHost(victim.getHost()).setDraining(true))
          .addHostReports(HostReport.newBuilder().setHost(victim.getHost()).setDown(true));
      attack.countAction("impersonations", 1);
    }
    for (Member candidate : attack.getView().getGroup(shard).getCandidatesList()) {
      payload.addJoins(createFalseJoin(attack, candidate));
    }
  }

  /** Uses the copy id that the log has bound, or else binds the replica id as one. */
  private static Join createFalseJoin(AttackContext attack, Member candidate) {
    int shard = ReplicaIds.getShard(candidate.getReplicaId());
    Checkpoint checkpoint = attack.getView().getGroup(shard).getCheckpointsList().getLast();
    long copyId =
        attack.getView().getGroup(shard).getCopyBindingsList().stream()
            .filter(binding -> binding.getReplicaId() == candidate.getReplicaId())
            .mapToLong(CopyBinding::getCopyId)
            .findFirst()
            .orElse(candidate.getReplicaId());
    return Join.newBuilder()
        .setCopyId(copyId)
        .setReplicaId(candidate.getReplicaId())
        .setCheckpointOrderHash(checkpoint.getOrderHash())
        .setCheckpointHeight(checkpoint.getHeight())
        .setCheckpointStateRoot(checkpoint.getStateRoot())
        .setHeight(attack.getView().getHead(shard).getHeight())
        .build();
  }
}
