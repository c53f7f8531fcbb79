package io.cordon.cluster.suspicion;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.Accusation;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.MembershipChange;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Puts a new membership in force, which ends the epoch at the current commit. */
public final class Epochs {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Suspicion suspicion;

  public Epochs(ClusterState state, ViewChanges viewChanges, Suspicion suspicion) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.suspicion = suspicion;
  }

  /** Returns whether f + 1 domains end the epoch, although the protocol version has a quorum. */
  public boolean lacksQuorumRule() {
    return state.isEnabled(ProtocolFeature.LATER_QUORUM_EPOCH_ENDS)
        && !EpochTransition.requiresQuorum(state.cluster, state.roster);
  }

  public void startEpoch(Membership.Builder membership, Cause cause) {
    checkInvariant(
        !state.changes.update.hasMembership(),
        "commit %d ends two epochs",
        state.progress.getCommitIndex());
    Roster previous = state.roster;
    if (lacksQuorumRule()) {
      membership.setQuorumEndsEpoch(true);
    }
    Roster roster = new Roster(membership.setEpoch(previous.getEpoch() + 1).build());
    state.roster = roster;
    state.extendToRoster();
    state.changes.update.setMembership(roster.getMembership());
    state.changes.markGlobalStateChanged();
    state.addRecord(
        ManagementRecord.newBuilder()
            .setMembershipChange(
                MembershipChange.newBuilder()
                    .setMembership(roster.getMembership())
                    .setCause(cause)));
    viewChanges.removeReplicas(host -> !roster.isActiveHost(host), cause);
    for (int host = 0; host < roster.getHostCount(); host++) {
      if (!roster.isActiveHost(host)) {
        state.hosts.get(host).clearDown().clearDraining();
      } else if (host >= previous.getHostCount()
          && state.isEnabled(ProtocolFeature.UNHEARD_HOSTS)) {
        // Its grace period delays a conviction, but no change may rely on it before it is heard.
        state.hosts.get(host).setDown(true);
      }
    }
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      DomainRecord.Builder record = state.domains.get(domain);
      if (!previous.isActiveDomain(domain)) {
        record.clear().setGraceEndMs(state.getActiveMs() + state.timeouts.graceMs);
      }
      if (Collections.disjoint(previous.getStandbys(domain), roster.getStandbys(domain))) {
        // A new host learns its index from this epoch, so it cannot have started yet.
        record.setGraceEndMs(state.getActiveMs() + state.timeouts.graceMs);
      }
      List<Accusation> accusations =
          record.getAccusationsList().stream()
              .filter(
                  accusation ->
                      roster.isActiveHost(accusation.getAccusedHost())
                          && (!accusation.hasSecondHost()
                              || roster.isActiveHost(accusation.getSecondHost()))
                          && roster.isActiveDomain(accusation.getCorroborator().getDomain()))
              .toList();
      record.clearAccusations().addAllAccusations(accusations);
    }
    if (state.isEnabled(ProtocolFeature.REMOVAL_CHECKS)) {
      state.operators.setRemovedExclusionCount(countRemovedExclusions(previous, roster));
    }
    ConfirmedHolders.recordEpoch(state, previous);
    suspicion.startEpoch();
  }

  private static int countRemovedExclusions(Roster previous, Roster next) {
    return (int)
        IntStream.range(0, previous.getDomainCount())
            .filter(domain -> previous.getDomain(domain).hasExclusion())
            .filter(
                domain ->
                    !previous.getDomain(domain).getRemoved() && next.getDomain(domain).getRemoved())
            .count();
  }
}
