package io.cordon.operations.status;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.operations.ChangeHistoryCheck;
import io.cordon.operations.Report;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.HostStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Combines the certified state with what every host reports. */
public record StatusQueries(CordonClient client) {
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long POLL_INTERVAL_MS = 1_000;

  private record Health(List<String> problems, List<String> warnings) {}

  /**
   * The report is successful if the cluster serves. {@code object} selects one object's replicas.
   */
  public Report fetchStatus(@Nullable Integer object, long timeoutMs) throws IOException {
    ClusterIdentity cluster = client.getCluster();
    VerifiedState state = null;
    String stateError = "";
    client.getWarmup().connectToAllHosts();
    try {
      state = client.fetchStatus(timeoutMs);
    } catch (IOException e) {
      stateError = String.valueOf(e.getMessage());
    }
    long nowMs = client.getLogTimeMs();
    long clockOffsetMs = System.currentTimeMillis() - nowMs;
    // An old state is a problem already.
    if (state != null && state.isRecent(cluster.getParameters(), nowMs)) {
      try {
        state = client.getMaintenanceCalls().confirmEpoch(state, timeoutMs);
        nowMs = Math.max(nowMs, state.getLogTimeMs());
      } catch (IOException e) {
        stateError = String.valueOf(e.getMessage());
      }
    }
    Map<Integer, HostStatus> statuses = client.queryHosts(timeoutMs);
    ObjectNode report =
        new StatusReport(cluster, state, statuses).buildReport(stateError, nowMs, object);
    List<String> warnings =
        state == null
            ? List.of()
            : ClockWarnings.listWarnings(state.getRoster(), statuses, clockOffsetMs);
    warnings.forEach(report.withArrayProperty("warnings")::add);
    if (state != null) {
      ResourceWarnings.listWarnings(state.getRoster(), statuses)
          .forEach(report.withArrayProperty("warnings")::add);
    }
    return new Report(
        report,
        StatusText.formatReport(report, object != null),
        report.path("serving").asBoolean());
  }

  public Report waitUntilHealthy(List<String> ignoredHosts, long timeoutMs)
      throws InterruptedException {
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    ChangeHistoryCheck history = new ChangeHistoryCheck(_ -> true);
    Health health = fetchHealth(history, ignoredHosts, timeoutMs);
    while (!health.problems.isEmpty() && System.nanoTime() - endNs < 0) {
      Thread.sleep(POLL_INTERVAL_MS);
      health = fetchHealth(history, ignoredHosts, timeoutMs);
    }
    boolean isHealthy = health.problems.isEmpty();
    ObjectNode report = Json.createObject().put("healthy", isHealthy);
    report.set("problems", Json.convertToTree(health.problems));
    report.set("warnings", Json.convertToTree(health.warnings));
    List<String> lines =
        new ArrayList<>(isHealthy ? List.of("The cluster is healthy.") : health.problems);
    health.warnings.forEach(warning -> lines.add("Warning: " + warning));
    return new Report(report, lines, isHealthy);
  }

  private Health fetchHealth(
      ChangeHistoryCheck history, List<String> ignoredHosts, long timeoutMs) {
    try {
      long queryTimeoutMs = Math.min(timeoutMs, QUERY_TIMEOUT_MS);
      client.getWarmup().connectToAllHosts();
      VerifiedState state = client.fetchStatus(queryTimeoutMs);
      long nowMs = client.getLogTimeMs();
      Map<Integer, HostStatus> statuses = client.queryHosts(queryTimeoutMs);
      ObjectNode report =
          new StatusReport(client.getCluster(), state, statuses)
              .buildReport("", nowMs, /* selectedObject= */ null);
      HealthCheck check =
          HealthCheck.createCheck(client.getCluster().getParameters(), state, report, ignoredHosts);
      List<String> problems = new ArrayList<>(check.listProblems());
      List<Integer> ignored =
          ignoredHosts.stream()
              .flatMap(name -> state.getRoster().findHost(name).stream().boxed())
              .toList();
      problems.addAll(
          history.listBlockers(state.getRoster(), state.listViews(), statuses, ignored::contains));
      return new Health(problems, check.listWarnings());
    } catch (IOException e) {
      return new Health(List.of(String.valueOf(e.getMessage())), List.of());
    }
  }
}
