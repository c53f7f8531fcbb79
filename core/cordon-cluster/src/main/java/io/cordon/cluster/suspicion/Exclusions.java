package io.cordon.cluster.suspicion;

import io.cordon.cluster.proto.Accusation;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.protocol.Certificates;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Membership;

/** Excludes a domain once f + 1 domains, so at least one correct one, have verified evidence. */
public final class Exclusions {
  private final ClusterState state;
  private final Epochs epochs;

  public Exclusions(ClusterState state, Epochs epochs) {
    this.state = state;
    this.epochs = epochs;
  }

  public void applyCorroboration(int domain, Corroboration corroboration) {
    int host = corroboration.getAccusedHost();
    if (!state.roster.isActiveHost(host)
        || (corroboration.hasSecondHost()
            && !state.roster.isActiveHost(corroboration.getSecondHost()))
        || Certificates.lacksActiveAttesters(corroboration, state.roster)
        || corroboration.getEvidenceDigest().size() != Digests.DIGEST_BYTES) {
      return;
    }
    boolean isScoped = state.isEnabled(ProtocolFeature.SCOPED_CORROBORATIONS);
    if (isScoped && (domain == state.roster.getDomainOf(host) || maySpanRollback(corroboration))) {
      return;
    }
    DomainRecord.Builder accused = state.domains.get(state.roster.getDomainOf(host));
    removeStaleAccusations(accused);
    if (accused.getAccusationsList().stream()
        .noneMatch(other -> other.getCorroborator().getDomain() == domain)) {
      Accusation.Builder accusation =
          accused
              .addAccusationsBuilder()
              .setAccusedHost(host)
              .setCorroborator(
                  Corroborator.newBuilder()
                      .setDomain(domain)
                      .setEvidenceDigest(corroboration.getEvidenceDigest()));
      if (corroboration.hasSecondHost()) {
        accusation.setSecondHost(corroboration.getSecondHost());
      }
      if (isScoped) {
        accusation.setEpoch(state.roster.getEpoch());
      }
      state.changes.accusationsChanged = true;
    }
  }

  /** A domain can have verified the evidence before it saw the commit that shows the restart. */
  private boolean maySpanRollback(Corroboration corroboration) {
    return corroboration.hasOrderView()
        && (state.progress.getRenumberingCommitIndex() != 0
            || Views.mayPrecedeRollback(
                GlobalState.newBuilder()
                    .setTimeUnconfirmed(state.progress.getTimeUnconfirmed())
                    .setRestartView(state.progress.getRestartView())
                    .build(),
                corroboration.getOrderView()));
  }

  /**
   * The bound f holds for the keys of one epoch, and the evidence is on that epoch's standbys.
   * Correct domains repeat their corroborations in each epoch.
   */
  private void removeStaleAccusations(DomainRecord.Builder accused) {
    if (state.isEnabled(ProtocolFeature.SCOPED_CORROBORATIONS)
        && accused.getAccusationsCount() > 0) {
      Accusation first = accused.getAccusations(0);
      if (!first.hasEpoch() || first.getEpoch() != state.roster.getEpoch()) {
        accused.clearAccusations();
      }
    }
  }

  /** Excludes the corroborated domains, up to f of the configured ones, in one epoch change. */
  public void excludeDomains() {
    Roster roster = state.roster;
    int threshold = roster.getMaxFaulty() + 1;
    int configuredCount = roster.getConfiguredDomainCount();
    // The removal of an excluded domain allows a further exclusion, even if it lowers f.
    int allowedCount =
        Math.min(
            roster.getMaxFaulty(),
            Quorums.getMaxFaulty(configuredCount + state.operators.getRemovedExclusionCount())
                - (configuredCount - roster.getActiveDomains().size()));
    Membership.Builder membership = roster.getMembership().toBuilder();
    int excludedCount = 0;
    boolean alarm = false;
    for (int domain : roster.getActiveDomains()) {
      DomainRecord.Builder record = state.domains.get(domain);
      removeStaleAccusations(record);
      if (record.getAccusationsCount() < threshold) {
        continue;
      }
      if (excludedCount >= allowedCount) {
        alarm = true;
        continue;
      }
      excludedCount++;
      Exclusion.Builder exclusion =
          membership
              .getDomainsBuilder(domain)
              .getExclusionBuilder()
              .setCommitIndex(state.progress.getCommitIndex())
              .setLogTimeMs(state.getLogTimeMs());
      record
          .getAccusationsList()
          .subList(0, threshold)
          .forEach(accusation -> exclusion.addCorroborators(accusation.getCorroborator()));
    }
    boolean listsPending = alarm && state.isEnabled(ProtocolFeature.PENDING_EXCLUSIONS);
    if (alarm != state.operators.getExclusionAlarm()
        || (listsPending && state.changes.accusationsChanged)) {
      state.operators.setExclusionAlarm(alarm);
      state.changes.markGlobalStateChanged();
    }
    if (excludedCount > 0) {
      epochs.startEpoch(membership, Cause.CAUSE_EXCLUDED);
    }
  }
}
