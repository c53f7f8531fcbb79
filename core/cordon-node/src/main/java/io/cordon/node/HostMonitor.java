package io.cordon.node;

import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostReport;
import io.cordon.protocol.proto.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A standby's failure detector for the hosts of its own domain. It measures silence in ticks, so a
 * pause of the standby itself does not count against anyone.
 */
final class HostMonitor {
  static final long TICK_MS = 50;

  /** A longer gap between ticks is a pause of this standby. */
  private static final long MAX_TICK_MS = 200;

  /** A host is alive, and a standby's report is current, for this long after a heartbeat. */
  private static final long FRESHNESS_MS = 1_000;

  /** A short suspicion timeout must not make the gap between two heartbeats a silence. */
  private static final long MIN_UNRESPONSIVE_MS =
      2 * FeedSubscriber.HEARTBEAT_INTERVAL_MS + TICK_MS;

  private static final class HostRecord {
    boolean heard;
    long silenceMs;
    List<Integer> reportedSilentHosts = List.of();

    boolean isFresh() {
      return heard && silenceMs < FRESHNESS_MS;
    }
  }

  private final Parameters parameters;
  private final int domain;
  private final Map<Integer, HostRecord> records = new TreeMap<>();
  private long lastTickMs;

  HostMonitor(Parameters parameters, int domain, long nowMs) {
    this.parameters = parameters;
    this.domain = domain;
    this.lastTickMs = nowMs;
  }

  void onHeartbeat(int host, List<Integer> reportedSilentHosts) {
    HostRecord record = getRecord(host);
    record.heard = true;
    record.silenceMs = 0;
    record.reportedSilentHosts = reportedSilentHosts;
  }

  void advanceTime(Roster roster, long nowMs) {
    long elapsedMs = Math.min(nowMs - lastTickMs, MAX_TICK_MS);
    lastTickMs = nowMs;
    List<Integer> hosts = roster.getActiveHosts(domain);
    records.keySet().retainAll(hosts);
    for (int host : hosts) {
      getRecord(host).silenceMs += elapsedMs;
    }
  }

  /** Returns the hosts not heard for the suspicion timeout, or never within the grace period. */
  List<Integer> getSilentHosts() {
    List<Integer> silentHosts = new ArrayList<>();
    records.forEach(
        (host, record) -> {
          long timeoutMs =
              record.heard ? parameters.getSuspicionTimeoutMs() : parameters.getGracePeriodMs();
          if (record.silenceMs >= timeoutMs) {
            silentHosts.add(host);
          }
        });
    return silentHosts;
  }

  /** Returns the reports that would bring {@code downHosts} in line with the standbys' majority. */
  List<HostReport> createReports(Roster roster, List<Integer> downHosts) {
    List<Integer> standbys = roster.getStandbys(domain);
    List<HostReport> reports = new ArrayList<>();
    for (int host : roster.getActiveHosts(domain)) {
      boolean silent = countAccusers(standbys, host) >= Quorums.getMajority(standbys.size());
      boolean down = downHosts.contains(host);
      if (silent != down && (silent || getRecord(host).isFresh())) {
        reports.add(HostReport.newBuilder().setHost(host).setDown(silent).build());
      }
    }
    return reports;
  }

  /**
   * Returns a report for each host that has missed its heartbeats, until the standbys' majority
   * decides whether it is down. This standby's word suffices, because the report is no sanction.
   */
  List<HostReport> createUnresponsiveReports() {
    long timeoutMs = parameters.getSuspicionTimeoutMs();
    long minSilenceMs = Math.max(timeoutMs / 4, MIN_UNRESPONSIVE_MS);
    List<HostReport> reports = new ArrayList<>();
    records.forEach(
        (host, record) -> {
          if (record.heard && record.silenceMs >= minSilenceMs && record.silenceMs < timeoutMs) {
            reports.add(HostReport.newBuilder().setHost(host).setUnresponsive(true).build());
          }
        });
    return reports;
  }

  private int countAccusers(List<Integer> standbys, int host) {
    int accuserCount = 0;
    for (int standby : standbys) {
      HostRecord record = getRecord(standby);
      if (record.isFresh() && record.reportedSilentHosts.contains(host)) {
        accuserCount++;
      }
    }
    return accuserCount;
  }

  private HostRecord getRecord(int host) {
    return records.computeIfAbsent(host, _ -> new HostRecord());
  }
}
