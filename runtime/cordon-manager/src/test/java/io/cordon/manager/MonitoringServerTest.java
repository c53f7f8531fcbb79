package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.manager.status.StatusPage;
import io.cordon.node.ActivityReports;
import io.cordon.node.ClusterOverview;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.replica.RequestSummary;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitoringServerTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "GET /readyz HTTP/1.1\r\nHost: "})
  void idleConnectionsDoNotBlockHealthChecks(String sentText, @TempDir Path root) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try (TestHosts hosts = new TestHosts(root);
        MonitoringServer server =
            createServer(hosts.getEndpoint(0), Runnable::run, Optional::empty)) {
      server.markStarted();
      Host endpoint = hosts.getEndpoint(0);
      while (sockets.size() < 2 * HttpListener.MAX_CONNECTIONS) {
        sockets.add(new Socket(endpoint.getAddress(), endpoint.getHttpPort()));
        sockets.getLast().getOutputStream().write(sentText.getBytes(StandardCharsets.UTF_8));
      }
      assertThat(hosts.fetchPage(0, "/readyz")).isEqualTo("200 ok");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aManagerWhoseEventLoopHangsIsNotReady(@TempDir Path root) throws Exception {
    AtomicBoolean hung = new AtomicBoolean();
    Executor loop =
        event -> {
          if (!hung.get()) {
            event.run();
          }
        };
    try (TestHosts hosts = new TestHosts(root);
        MonitoringServer server = createServer(hosts.getEndpoint(0), loop, Optional::empty)) {
      server.markStarted();
      assertThat(hosts.fetchPage(0, "/metrics")).contains("\ncordon_ready 1");
      hung.set(true);
      hosts.waitForPage(0, "/metrics", "\ncordon_ready 0");
      assertThat(hosts.fetchPage(0, "/readyz")).isEqualTo("503 the event loop does not respond");
    }
  }

  @Test
  void pageRequestsQueryTheLoopAtMostOnceASecond(@TempDir Path root) throws Exception {
    AtomicInteger queryCount = new AtomicInteger();
    try (TestHosts hosts = new TestHosts(root)) {
      Host endpoint = hosts.getEndpoint(0);
      ClusterOverview overview =
          new ClusterOverview(
              hosts.cluster.getRoster(),
              GlobalState.getDefaultInstance(),
              List.of(),
              HostStatus.getDefaultInstance(),
              0,
              /* maxCommitAgeMs= */ 2_000,
              /* historyConfirmed= */ true,
              0,
              List.of(),
              /* inGracePeriod= */ false,
              new RequestSummary(10_000, 0, 0, Map.of(), new DurationHistogram()),
              List.of(),
              List.of(),
              ActivityReports.NONE);
      try (MonitoringServer server =
          createServer(
              endpoint,
              Runnable::run,
              () -> {
                queryCount.incrementAndGet();
                return Optional.of(overview);
              })) {
        assertThat(hosts.fetchPage(0, "/")).startsWith("503");
        server.markStarted();
        long startNs = System.nanoTime();
        while (queryCount.get() < 3) {
          assertThat(TimeUnit.NANOSECONDS.toMinutes(System.nanoTime() - startNs)).isZero();
          assertThat(hosts.fetchPage(0, "/")).startsWith("200").contains("Cordon cluster test");
        }
        assertThat(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs))
            .isGreaterThanOrEqualTo(2);
      }
    }
  }

  @Test
  void thePageOfARecoveringManagerRefreshes(@TempDir Path root) throws Exception {
    try (TestHosts hosts = new TestHosts(root);
        MonitoringServer _ = createServer(hosts.getEndpoint(0), Runnable::run, Optional::empty)) {
      assertThat(hosts.fetchPage(0, "/")).containsAnyOf("/status.js", "http-equiv=\"refresh\"");
    }
  }

  private static MonitoringServer createServer(
      Host endpoint, Executor loop, Supplier<Optional<ClusterOverview>> overview)
      throws IOException {
    MetricRegistry metrics = new MetricRegistry();
    metrics.registerGauge("ready", "Readiness.", () -> 1);
    return new MonitoringServer(
        new InetSocketAddress(endpoint.getAddress(), endpoint.getHttpPort()),
        loop,
        () -> "",
        metrics,
        new StatusPage("test", endpoint.getName()),
        overview,
        () -> ByteString.EMPTY);
  }
}
