package io.cordon.replica.endorsement;

import io.cordon.protocol.Complaint;
import io.cordon.protocol.Endorsements;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.ReplicaRole;

/**
 * Tells the log that an object has enough copies, and its receipts still need proofs. The log adds
 * learners if that lasts.
 */
final class LearnerComplainant {
  private final ReplicaContext context;
  private final ReplicaRole role;
  private long nextComplaintMs = Long.MIN_VALUE;

  LearnerComplainant(ReplicaContext context, ReplicaRole role) {
    this.context = context;
    this.role = role;
  }

  /** Records a receipt that needed an endorser without a copy. */
  void recordEndorsedReceipt() {
    if (context.getNowMs() >= nextComplaintMs
        && role.getHolders().size()
            >= Endorsements.getRequiredDomainCount(context.clusterState.getRoster())) {
      nextComplaintMs =
          context.getNowMs() + context.cluster.getParameters().getSuspicionTimeoutMs() / 4;
      context
          .outbox
          .getPayload()
          .addComplaintReplicaIds(
              Complaint.createAboutLearners(role.getObject()).encodeComplaint());
    }
  }
}
