package io.cordon.cluster.operator;

import io.cordon.cluster.state.ClusterState;

/**
 * Marks log time as unconfirmed while more than f domains report that it may lack a downtime. No
 * request is ordered meanwhile, because it could use a record that has expired.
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
      aheadCount += state.domains.get(domain).getClockAhead() ? 1 : 0;
    }
    boolean unconfirmed = aheadCount > state.roster.getMaxFaulty();
    if (unconfirmed == state.progress.getTimeUnconfirmed()) {
      return false;
    }
    state.progress.setTimeUnconfirmed(unconfirmed);
    state.changes.markStandingChanged();
    return !unconfirmed;
  }
}
