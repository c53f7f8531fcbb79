package io.cordon.cluster.checkpoint;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.EndorsedRoot;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.cluster.proto.RootReport;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.CheckpointReport;
import java.util.BitSet;

/** Counts the domains that vouch for a pending checkpoint's root, as members or as endorsers. */
final class CheckpointEndorsements {
  private CheckpointEndorsements() {}

  static boolean isRequired(ClusterState state, GroupState group) {
    return Endorsements.isRequired(
        state.operators.getProtocolVersion(), state.roster, group.getQuorum());
  }

  /** Adds the first valid endorsement of {@code domain}, and returns whether this is it. */
  static boolean addEndorsement(
      PendingCheckpoint.Builder pending, int domain, CheckpointReport report) {
    if (!report.getOrderHash().equals(pending.getCheckpoint().getOrderHash())
        || report.getStateRoot().size() != Digests.DIGEST_BYTES
        || pending.getEndorsementsList().stream()
            .anyMatch(endorsed -> endorsed.getDomainsList().contains(domain))) {
      return false;
    }
    for (int index = 0; index < pending.getEndorsementsCount(); index++) {
      EndorsedRoot endorsed = pending.getEndorsements(index);
      if (endorsed.getStateRoot().equals(report.getStateRoot())) {
        pending.setEndorsements(index, endorsed.toBuilder().addDomains(domain));
        return true;
      }
    }
    pending.addEndorsements(
        EndorsedRoot.newBuilder().setStateRoot(report.getStateRoot()).addDomains(domain));
    return true;
  }

  /** Returns whether enough domains vouch for {@code root}, given that q members report it. */
  static boolean hasEnoughDomains(
      ClusterState state, GroupState group, PendingCheckpoint.Builder pending, ByteString root) {
    if (!isRequired(state, group)) {
      return true;
    }
    BitSet domains = new BitSet();
    for (RootReport report : pending.getReportsList()) {
      if (report.getStateRoot().equals(root)) {
        domains.set(report.getDomain());
      }
    }
    for (EndorsedRoot endorsed : pending.getEndorsementsList()) {
      if (endorsed.getStateRoot().equals(root)) {
        endorsed.getDomainsList().forEach(domains::set);
      }
    }
    return state.roster.countActiveDomains(domains)
        >= Endorsements.getRequiredDomainCount(state.roster);
  }
}
