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
    ChangeHistoryCheck history = new ChangeHistoryCheck(client.getCluster()::isKnownObject);
    List<String> problems = fetchProblems(history, ignoredHosts, timeoutMs);
    while (!problems.isEmpty() && System.nanoTime() - endNs < 0) {
      Thread.sleep(POLL_INTERVAL_MS);
      problems = fetchProblems(history, ignoredHosts, timeoutMs);
    }
    return new Report(
        Json.createObject()
            .put("healthy", problems.isEmpty())
            .set("problems", Json.convertToTree(problems)),
        problems.isEmpty() ? List.of("The cluster is healthy.") : problems,
        problems.isEmpty());
  }

  private List<String> fetchProblems(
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
      List<String> problems = new ArrayList<>(new HealthCheck(report, ignoredHosts).listProblems());
      List<Integer> ignored =
          ignoredHosts.stream()
              .flatMap(name -> state.getRoster().findHost(name).stream().boxed())
              .toList();
      problems.addAll(history.listBlockers(state.getRoster(), statuses, ignored::contains));
      return problems;
    } catch (IOException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }
}
