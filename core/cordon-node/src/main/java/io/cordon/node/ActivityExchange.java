package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.proto.HostActivity;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Reports this host's load, and collects the other hosts' reports while its status page is viewed.
 */
public final class ActivityExchange {
  static final long REFRESH_INTERVAL_MS = 5_000;
  private static final long LOCAL_REPORT_LIFETIME_MS = 1_000;

  private final HostContext context;
  private final LocalClusterState clusterState;
  private final Supplier<HostActivity> reportSupplier;
  private final Quota requestLimiter = new Quota(/* tokensPerSecond= */ 1, /* burstTokens= */ 5);
  private final Map<Integer, ByteString> reportsByHost = new HashMap<>();
  private final BitSet pendingHosts = new BitSet();
  private long refreshedAtMs = Long.MIN_VALUE / 2;
  private ByteString localReport = ByteString.EMPTY;
  private long localReportTimeMs = Long.MIN_VALUE / 2;

  ActivityExchange(
      HostContext context, LocalClusterState clusterState, Supplier<HostActivity> reportSupplier) {
    this.context = context;
    this.clusterState = clusterState;
    this.reportSupplier = reportSupplier;
  }

  /** Returns an encoded {@link HostActivity}, which is computed once a second at most. */
  public ByteString getLocalReport() {
    if (getNowMs() - localReportTimeMs >= LOCAL_REPORT_LIFETIME_MS) {
      localReportTimeMs = getNowMs();
      localReport = reportSupplier.get().toByteString();
    }
    return localReport;
  }

  /** Asks every host for its report, unless it has done so within the refresh interval. */
  public void refreshReports() {
    long nowMs = getNowMs();
    if (nowMs - refreshedAtMs < REFRESH_INTERVAL_MS) {
      return;
    }
    refreshedAtMs = nowMs;
    pendingHosts.stream().forEach(reportsByHost::remove);
    Roster roster = clusterState.getRoster();
    for (int host = 0; host < roster.getHostCount(); host++) {
      if (host != context.host() && roster.isActiveHost(host)) {
        pendingHosts.set(host);
        sendMessage(host, HistoryMessage.newBuilder().setActivityRequest(true));
      }
    }
    context.environment().schedule(3 * REFRESH_INTERVAL_MS, () -> expireReports(nowMs));
  }

  ActivityReports getReports() {
    Map<Integer, ByteString> reports = new HashMap<>(reportsByHost);
    reports.put(context.host(), getLocalReport());
    ClientDirectory clients = clusterState.getClients();
    return new ActivityReports(
        context.cluster().getParameters(),
        id -> Optional.ofNullable(clients.findActiveClient(id)).map(Client::getName),
        reports);
  }

  void onRequest(int host) {
    Roster roster = clusterState.getRoster();
    if (roster.isActiveHost(host) && requestLimiter.tryAcquire(roster, host, 1, getNowMs())) {
      sendMessage(host, HistoryMessage.newBuilder().setActivity(getLocalReport()));
    }
  }

  void onReport(int host, ByteString report) {
    if (pendingHosts.get(host)
        && report.size() <= ActivityReports.getMaxReportBytes(context.cluster().getObjectCount())) {
      pendingHosts.clear(host);
      reportsByHost.put(host, report);
    }
  }

  private void expireReports(long requestedAtMs) {
    if (refreshedAtMs == requestedAtMs) {
      pendingHosts.clear();
      reportsByHost.clear();
    }
  }

  private void sendMessage(int host, HistoryMessage.Builder message) {
    context.environment().getNetwork().send(host, Channel.HISTORY, message.build().toByteString());
  }

  private long getNowMs() {
    return context.environment().getMonotonicTimeMs();
  }
}
