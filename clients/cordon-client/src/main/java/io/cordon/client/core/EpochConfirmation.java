package io.cordon.client.core;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.Roster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides whether the client's last epoch is still the cluster's. As many domains as end an epoch
 * must each have recently reported no later one. A certificate needs only f + 1 domains, and those
 * can all be hostile if f has risen in an epoch that the client does not know.
 */
public final class EpochConfirmation {
  /** The periodic state queries reach every domain well within half of this. */
  static final long REPORT_LIFETIME_MS = 600_000;

  private record Report(int host, long epoch, long logTimeMs) {}

  private final ClusterIdentity cluster;
  private final Map<Integer, Report> reportsByDomain = new HashMap<>();

  /** The log time that enough domains have reached without a later epoch. */
  private long confirmedLogTimeMs = Long.MIN_VALUE;

  public EpochConfirmation(ClusterIdentity cluster) {
    this.cluster = cluster;
  }

  /** Records the epoch and log time that {@code host} itself has sent. */
  public void addReport(Roster roster, int host, long epoch, long logTimeMs) {
    if (roster.isActiveHost(host)) {
      reportsByDomain.put(roster.getDomainOf(host), new Report(host, epoch, logTimeMs));
    }
    if (!EpochTransition.requiresQuorum(cluster, roster)) {
      return;
    }
    roster.getActiveDomains().stream()
        .map(reportsByDomain::get)
        .filter(Objects::nonNull)
        .filter(report -> confirmsRoster(report, roster))
        .map(Report::logTimeMs)
        .sorted(Comparator.reverseOrder())
        .skip(EpochTransition.getAttesterCount(cluster, roster) - 1)
        .findFirst()
        .ifPresent(timeMs -> confirmedLogTimeMs = Math.max(confirmedLogTimeMs, timeMs));
  }

  public boolean isConfirmed(Roster roster, long logTimeMs) {
    return isConfirmedSince(roster, logTimeMs - REPORT_LIFETIME_MS);
  }

  boolean needsReports(Roster roster, long logTimeMs) {
    return !isConfirmedSince(roster, logTimeMs - REPORT_LIFETIME_MS / 2);
  }

  /** Returns the domains without a report that would end {@link #needsReports}. */
  public List<Integer> listMissingDomains(Roster roster, long logTimeMs) {
    return roster.getActiveDomains().stream()
        .filter(
            domain ->
                !(reportsByDomain.get(domain) instanceof Report report
                    && confirmsRoster(report, roster)
                    && report.logTimeMs() >= logTimeMs - REPORT_LIFETIME_MS / 2))
        .toList();
  }

  /** Where f + 1 domains end an epoch, they can also certify a membership of only themselves. */
  private boolean isConfirmedSince(Roster roster, long logTimeMs) {
    return !EpochTransition.requiresQuorum(cluster, roster) || confirmedLogTimeMs >= logTimeMs;
  }

  private static boolean confirmsRoster(Report report, Roster roster) {
    return roster.isActiveHost(report.host())
        && Long.compareUnsigned(report.epoch(), roster.getEpoch()) <= 0;
  }
}
