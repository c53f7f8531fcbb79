package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.proto.Host;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManagerTest {
  private final List<Manager> managers = new ArrayList<>();
  private TestHosts hosts;

  @BeforeEach
  void createHosts(@TempDir Path root) throws IOException {
    hosts = new TestHosts(root);
  }

  @AfterEach
  void closeManagers() throws IOException {
    hosts.close();
    for (Manager manager : managers) {
      manager.close();
    }
  }

  @Test
  void managersExchangeMessagesAndAnswerClients() throws Exception {
    startManager(0);
    startManager(3);
    assertThat(hosts.sendCommand(0, "ask 3")).isEqualTo("answer from 3");
    assertThat(hosts.sendCommand(0, "ask 0")).isEqualTo("answer from 0");
  }

  @Test
  void healthEndpointsTellAliveFromServing() throws Exception {
    startManager(0);
    assertThat(hosts.fetchPage(0, "/livez")).isEqualTo("200 ok");
    assertThat(hosts.fetchPage(0, "/readyz")).isEqualTo("503 no command yet");
    assertThat(hosts.fetchPage(0, "/other")).startsWith("404");
    hosts.sendCommand(0, "get");
    hosts.waitForPage(0, "/readyz", "200 ok");
  }

  @Test
  void metricsHoldTheHandlersAndTheProcessMeasurements() throws Exception {
    startManager(0);
    hosts.sendCommand(0, "put a");
    assertThat(hosts.fetchPage(0, "/metrics"))
        .contains(
            "\ncordon_commands_total 1.0",
            "\ncordon_on_event_loop 1.0",
            "\ncordon_storage_log_syncs_total 1.0")
        .containsPattern("\ncordon_signature_verifications_total [1-9]")
        .containsPattern("\nprocess_cpu_seconds_total [0-9]")
        .contains("\nprocess_resident_memory_bytes ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "timer", "deferred", "sync", "worker", "callback"})
  void exceptionInAnyKindOfEventCrashesTheManager(String eventKind) throws Exception {
    Manager manager = startManager(0);
    manager.getTermination().whenCompleteAsync((_, _) -> hosts.onConnectionFailure(0));
    hosts.sendCommand(0, "throw " + eventKind);
    assertThatThrownBy(manager.getTermination()::join)
        .hasRootCauseMessage("broken in " + eventKind);
  }

  @Test
  void hungTasksDoNotBlockLaterOnes() throws Exception {
    startManager(0);
    int hungTaskCount =
        Math.clamp(Runtime.getRuntime().availableProcessors(), WorkerPool.MIN_THREADS, 16) + 1;
    assertThat(hosts.sendCommand(0, "hang " + hungTaskCount))
        .matches("cordon-worker-\\d+ cordon-loop.*");
  }

  @Test
  void startThatFailsOnAPortLeavesTheStoresUnopened() throws Exception {
    Host endpoint = hosts.getEndpoint(0);
    try (var _ =
        new ServerSocket(endpoint.getPort(), 1, InetAddress.getByName(endpoint.getAddress()))) {
      assertThatThrownBy(() -> startManager(0))
          .hasMessageContaining("cannot listen on " + endpoint.getAddress());
    }
    startManager(0);
    assertThat(hosts.sendCommand(0, "get")).isEqualTo("FIRST_START ");
  }

  private Manager startManager(int host) throws IOException {
    managers.add(
        Manager.startManager(
            HostDirectory.readDirectory(hosts.getDirectory(host)), CommandHandler::new));
    return managers.getLast();
  }
}
