package io.cordon.operations.status;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.manager.status.ActivityAggregator;
import io.cordon.manager.status.ClusterActivity;
import io.cordon.node.ActivityReports;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Fetches the certified placement and every host's report of its load. The reports come from the
 * monitoring ports, because clients must not learn each other's request rates.
 */
public final class ActivityFetcher implements AutoCloseable {
  private static final long STATE_TIMEOUT_MS = 10_000;

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final CordonClient client;
  private final long timeoutMs;

  public ActivityFetcher(CordonClient client, long timeoutMs) {
    this.client = client;
    this.timeoutMs = timeoutMs;
  }

  public ClusterActivity fetchActivity() throws IOException {
    VerifiedState state = client.fetchStatus(STATE_TIMEOUT_MS);
    Parameters parameters = client.getCluster().getParameters();
    if (!state.isRecent(parameters, client.getLogTimeMs())) {
      throw new IOException("the log is stalled; 'cordon status' names the cause");
    }
    EpochChain chain = client.fetchEpochChain(state, STATE_TIMEOUT_MS);
    Map<Integer, ByteString> reports = fetchReports(state.getRoster());
    if (reports.isEmpty()) {
      throw new IOException(
          "no host has answered on its http_port within %d ms; run 'top' on a machine that reaches the monitoring ports"
              .formatted(timeoutMs));
    }
    ActivityAggregator aggregator =
        new ActivityAggregator(
            state.getRoster(), new ActivityReports(parameters, chain::findClientName, reports));
    for (View view : state.listViews()) {
      aggregator.addShard(view, Views.getLearners(state.getGlobalState(), view.getShard()));
    }
    return aggregator.buildActivity();
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private Map<Integer, ByteString> fetchReports(Roster roster) {
    Map<Integer, CompletableFuture<Optional<ByteString>>> pendingReports = new HashMap<>();
    for (int host = 0; host < roster.getHostCount(); host++) {
      if (roster.isActiveHost(host) && roster.getHost(host).getHttpPort() != 0) {
        pendingReports.put(host, requestReport(roster.getHost(host)));
      }
    }
    Map<Integer, ByteString> reports = new HashMap<>();
    pendingReports.forEach(
        (host, pending) -> pending.join().ifPresent(report -> reports.put(host, report)));
    return reports;
  }

  private CompletableFuture<Optional<ByteString>> requestReport(Host host) {
    URI uri;
    try {
      uri = new URI("http", null, host.getAddress(), host.getHttpPort(), "/activity", null, null);
    } catch (URISyntaxException e) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    int maxBytes = ActivityReports.getMaxReportBytes(client.getCluster().getObjectCount());
    var exchange =
        httpClient.sendAsync(
            HttpRequest.newBuilder(uri).timeout(Duration.ofMillis(timeoutMs)).build(),
            BodyHandlers.limiting(BodyHandlers.ofByteArray(), maxBytes));
    // The request's own timeout does not cover the body.
    return exchange
        .copy()
        .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
        .handle(
            (response, error) -> {
              exchange.cancel(true);
              return error == null && response.statusCode() == 200
                  ? Optional.of(ByteString.copyFrom(response.body()))
                  : Optional.empty();
            });
  }
}
