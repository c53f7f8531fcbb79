package io.cordon.cluster.attribution;

import io.cordon.cluster.proto.AbuseRecord;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.AbuseReport;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.SuspectedDomain;
import io.cordon.protocol.proto.SuspicionChange;
import java.util.BitSet;
import java.util.List;

/**
 * Lists the suspected domains. A suspicion needs the reports of f + 1 domains, the complaints of a
 * majority, or the suspect's own blocks, so f domains cannot cause one of a correct domain.
 */
public final class Attribution {
  /** Reports count together for this many suspicion timeouts: 2 min. */
  private static final int REPORT_WINDOW_TIMEOUTS = 30;

  /** A suspicion lasts this many after its last confirmation: 5 min. */
  private static final int DURATION_TIMEOUTS = 75;

  /** Hosts must remain {@link StoppedHolders} for this many: 24 s. */
  private static final int STOPPED_TIMEOUTS = 6;

  /** One machine can fail, or be far too slow. */
  private static final int MIN_WITHHOLDING_HOST_COUNT = 2;

  /** The complaints after one pause or partition can fall in two periods. */
  private static final int MIN_FALSE_PERIOD_COUNT = 3;

  private final ClusterState state;

  /** That of the start of the commit. */
  private Roster roster;

  public Attribution(ClusterState state) {
    this.state = state;
    roster = state.roster;
  }

  public void applyReport(int reporter, AbuseReport report) {
    int domain = report.getDomain();
    if (!state.roster.isActiveDomain(domain)
        || (report.getAbuse() != Abuse.ABUSE_FLOODING
            && report.getAbuse() != Abuse.ABUSE_INVALID_EVIDENCE)) {
      return;
    }
    AbuseRecord.Builder record = openRecord(domain, report.getAbuse());
    if (state.getActiveMs() >= record.getWindowEndMs()) {
      record
          .clearReporterDomains()
          .setWindowEndMs(
              state.getActiveMs() + REPORT_WINDOW_TIMEOUTS * state.timeouts.suspicionMs);
    }
    if (!record.getReporterDomainsList().contains(reporter)) {
      record.addReporterDomains(reporter);
    }
    if (record.getReporterDomainsCount() > state.roster.getMaxFaulty()) {
      confirmAbuse(domain, record);
      record.clearReporterDomains().clearWindowEndMs();
    }
  }

  /** Reads the commit's sanctions, and once a second the complaints. */
  public void finishCommit() {
    if (state.changes.update.hasMembership()) {
      applyMembership();
    }
    if (!state.isEnabled(ProtocolFeature.ATTRIBUTION)) {
      return;
    }
    for (ManagementRecord record : state.changes.records) {
      PurgatoryChange change = record.getPurgatoryChange();
      if (change.getEntered() && change.getCause() == Cause.CAUSE_COMPLAINTS) {
        change.getHostsList().forEach(this::recordConviction);
      }
    }
    if (state.getActiveMs() >= state.progress.getNextAttributionMs()) {
      state.progress.setNextAttributionMs(state.getActiveMs() + state.timeouts.maxLagMs);
      new FalseComplaints(state).findComplainants().stream().forEach(this::recordFalseComplaints);
      BitSet stoppedHosts = new StoppedHolders(state).findHosts();
      state.roster.getActiveDomains().forEach(domain -> checkStoppedHosts(domain, stoppedHosts));
      state.roster.getActiveDomains().forEach(this::checkDeadlines);
    }
  }

  /** The bound f holds for one epoch. A domain whose keys are all replaced starts afresh. */
  private void applyMembership() {
    for (int domain : roster.getActiveDomains()) {
      boolean isReplaced =
          roster.getActiveHosts(domain).stream().noneMatch(state.roster::isActiveHost);
      for (AbuseRecord.Builder record : state.domains.get(domain).getAbusesBuilderList()) {
        record.clearReporterDomains();
        if (isReplaced) {
          endSuspicion(record);
        }
      }
      if (isReplaced) {
        state.domains.get(domain).clearAbuses();
      }
    }
    roster = state.roster;
  }

  private void recordConviction(int host) {
    if (!state.roster.isActiveHost(host)) {
      return;
    }
    AbuseRecord.Builder record =
        openRecord(state.roster.getDomainOf(host), Abuse.ABUSE_WITHHOLDING);
    if (!record.getWithholdingHostsList().contains(host)) {
      record
          .addWithholdingHosts(host)
          .setWindowEndMs(state.getActiveMs() + 2 * state.timeouts.suspicionMs);
    }
  }

  private void recordFalseComplaints(int domain) {
    AbuseRecord.Builder record = openRecord(domain, Abuse.ABUSE_FALSE_ACCUSATIONS);
    long periodMs = state.timeouts.complaintPeriodMs;
    long nextPeriodEndMs = (state.getActiveMs() / periodMs + 2) * periodMs;
    if (record.getWindowEndMs() != nextPeriodEndMs) {
      int earlierCount =
          state.getActiveMs() < record.getWindowEndMs() ? record.getPeriodCount() : 0;
      record
          .setWindowEndMs(nextPeriodEndMs)
          .setPeriodCount(Math.min(earlierCount + 1, MIN_FALSE_PERIOD_COUNT));
      if (record.getPeriodCount() == MIN_FALSE_PERIOD_COUNT) {
        confirmAbuse(domain, record);
      }
    }
  }

  private void checkDeadlines(int domain) {
    DomainRecord.Builder owner = state.domains.get(domain);
    for (int index = owner.getAbusesCount() - 1; index >= 0; index--) {
      AbuseRecord.Builder record = owner.getAbusesBuilder(index);
      if (record.getWithholdingHostsCount() > 0) {
        checkWithholding(domain, record);
      }
      if (state.getActiveMs() >= record.getEndMs()) {
        endSuspicion(record);
      }
      if (state.getActiveMs()
              >= Math.max(
                  record.getEndMs(), Math.max(record.getWindowEndMs(), record.getStoppedExpiryMs()))
          && record.getWithholdingHostsCount() == 0) {
        owner.removeAbuses(index);
      }
    }
  }

  /** Complaints can convict a host that has crashed, before its domain reports it. */
  private void checkWithholding(int domain, AbuseRecord.Builder record) {
    List<Integer> runningHosts =
        record.getWithholdingHostsList().stream()
            .filter(host -> state.hosts.get(host).hasPurgatory() && isRunning(host))
            .toList();
    record.clearWithholdingHosts().addAllWithholdingHosts(runningHosts);
    if (state.getActiveMs() >= record.getWindowEndMs()
        && runningHosts.size()
            >= Math.min(MIN_WITHHOLDING_HOST_COUNT, state.roster.getActiveHosts(domain).size())) {
      confirmAbuse(domain, record);
    }
  }

  private void checkStoppedHosts(int domain, BitSet stoppedHosts) {
    List<Integer> hosts =
        state.roster.getActiveHosts(domain).stream()
            .filter(host -> state.hostLoads[host] > 0)
            .toList();
    long stoppedCount =
        hosts.stream().filter(host -> stoppedHosts.get(host) && isRunning(host)).count();
    if (stoppedCount < Math.clamp(hosts.size(), 1, MIN_WITHHOLDING_HOST_COUNT)) {
      return;
    }
    AbuseRecord.Builder record = openRecord(domain, Abuse.ABUSE_WITHHOLDING);
    long nowMs = state.getActiveMs();
    if (nowMs >= record.getStoppedExpiryMs()) {
      record.setStoppedSinceMs(nowMs);
    }
    record.setStoppedExpiryMs(nowMs + 2 * state.timeouts.maxLagMs);
    if (nowMs >= record.getStoppedSinceMs() + STOPPED_TIMEOUTS * state.timeouts.suspicionMs) {
      confirmAbuse(domain, record);
    }
  }

  private boolean isRunning(int host) {
    DomainRecord.Builder domain = state.domains.get(state.roster.getDomainOf(host));
    return !domain.getSilent() && !domain.getLagging() && !state.hosts.get(host).getDown();
  }

  private void confirmAbuse(int domain, AbuseRecord.Builder record) {
    record.setEndMs(state.getActiveMs() + DURATION_TIMEOUTS * state.timeouts.suspicionMs);
    if (!record.hasSuspicion()) {
      record.setSuspicion(
          SuspectedDomain.newBuilder()
              .setDomain(domain)
              .setAbuse(record.getAbuse())
              .setStartTimeMs(state.getLogTimeMs()));
      recordChange(
          SuspicionChange.newBuilder()
              .setSuspicion(record.getSuspicion())
              .setStarted(true)
              .addAllReporterDomains(record.getReporterDomainsList()));
    }
  }

  private void endSuspicion(AbuseRecord.Builder record) {
    if (record.hasSuspicion()) {
      recordChange(SuspicionChange.newBuilder().setSuspicion(record.getSuspicion()));
      record.clearSuspicion();
    }
  }

  private void recordChange(SuspicionChange.Builder change) {
    // No placement depends on it.
    state.changes.globalStateChanged = true;
    state.addRecord(ManagementRecord.newBuilder().setSuspicionChange(change));
  }

  private AbuseRecord.Builder openRecord(int domain, Abuse abuse) {
    for (AbuseRecord.Builder record : state.domains.get(domain).getAbusesBuilderList()) {
      if (record.getAbuse() == abuse) {
        return record;
      }
    }
    return state.domains.get(domain).addAbusesBuilder().setAbuse(abuse);
  }
}
