package io.cordon.replica;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.replica.endorsement.Endorser;
import io.cordon.replica.host.ReplicaContext;
import java.util.List;

/** Tells {@code cordon service recover} what this host has signed, and can still sign. */
record RecoveryResponder(ReplicaContext context, ReplicaSet replicas, Endorser endorser) {
  HostStatus prepareRecovery(int shard) {
    HostStatus.Builder status = HostStatus.newBuilder();
    List<Replica> copies = replicas.getCopies(shard);
    copies.forEach(copy -> status.addReplicas(copy.prepareRecovery()));
    endorser.findResults(shard).ifPresent(status::setEndorserResults);
    if (replicas.findHolder(shard) instanceof Replica learner
        && !learner.role.isMember()
        && Endorsements.isRequired(context.clusterState, learner.role.getGroup().getView())) {
      status.setEndorserResults(
          learner.createEndorserResults().toBuilder()
              .setLastExecutedHeight(status.getEndorserResults().getLastExecutedHeight()));
    }

    // A copy without a group reports an empty signing record.
    if (copies.stream().allMatch(copy -> copy.role.hasGroup())) {
      long prunedHeight =
          copies.stream().mapToLong(RecoveryResponder::getPrunedHeight).max().orElse(0);
      context
          .freezes
          .acknowledgeFreeze(shard)
          .ifPresent(freeze -> status.setFreeze(freeze.setPrunedHeight(prunedHeight)));
    }
    return status.build();
  }

  private static long getPrunedHeight(Replica copy) {
    return Math.max(copy.role.getLatestCheckpoint().getHeight(), copy.order.getFirstHeight() - 1);
  }
}
