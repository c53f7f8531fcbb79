package io.cordon.cluster.operator;

import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.protocol.ProtocolFeature;

/**
 * Marks log time as unconfirmed while more than f domains report that it may lack a downtime. No
 * request is ordered meanwhile, because it could use a record that has expired.
 *
 * <p>From protocol version 3, the reporters must also outnumber the running domains that disagree.
 * None counts as running just after a stall or restart, when a downtime is first reported.
 */
public final class TimeConfirmation {
  private final ClusterState state;

  public TimeConfirmation(ClusterState state) {
    this.state = state;
  }

  public void applyReport(int domain, boolean clockAhead) {
    state.domains.get(domain).setClockAhead(clockAhead);
  }

  /** Counts the reports, and returns whether unconfirmed log time has just become confirmed. */
  public boolean countReports() {
    int aheadCount = 0;
    for (int domain : state.roster.getActiveDomains()) {
      DomainRecord.Builder record = state.domains.get(domain);
      if (record.getClockAhead() && isReportExpired(record)) {
        record.clearClockAhead();
      }
      aheadCount += record.getClockAhead() ? 1 : 0;
    }
    boolean unconfirmed = aheadCount > state.roster.getMaxFaulty();
    if (unconfirmed == state.progress.getTimeUnconfirmed()
        || (unconfirmed
            && state.isEnabled(ProtocolFeature.CLOCK_REPORT_EXPIRY)
            && aheadCount <= countAgreeingDomains())) {
      return false;
    }
    state.progress.setTimeUnconfirmed(unconfirmed);
    state.changes.markGlobalStateChanged();
    return !unconfirmed;
  }

  /**
   * A stopped domain cannot withdraw its report. That expires, unless log time is unconfirmed and
   * the domain has run since the last stall or restart, so that it may have seen a real downtime.
   */
  private boolean isReportExpired(DomainRecord.Builder domain) {
    long referenceMs =
        state.progress.getTimeUnconfirmed()
            ? Math.min(state.getActiveMs(), state.progress.getInterruptionEndMs())
            : state.getActiveMs();
    return state.isEnabled(ProtocolFeature.CLOCK_REPORT_EXPIRY)
        && domain.getLastHeardMs() + state.timeouts.suspicionMs < referenceMs;
  }

  /** Counts the running domains whose clocks agree with log time. */
  private long countAgreeingDomains() {
    long heardAfterMs =
        Math.max(
            state.progress.getInterruptionEndMs(),
            state.getActiveMs() - state.timeouts.suspicionMs);
    return state.roster.getActiveDomains().stream()
        .map(state.domains::get)
        .filter(domain -> !domain.getClockAhead() && domain.getLastHeardMs() > heardAfterMs)
        .count();
  }
}
