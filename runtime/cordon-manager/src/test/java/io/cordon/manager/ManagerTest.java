package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.node.Node;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Host;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManagerTest {
  private final List<Manager> managers = new ArrayList<>();
  private TestHosts hosts;
  private Node node;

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
  void aManagerKnowsItsLastEpochAfterItsDataIsReplaced() throws Exception {
    Path directory = hosts.getDirectory(0);
    ScriptedAuthority authority = new ScriptedAuthority(hosts.cluster);
    authority.moveHost(3, hosts.getEndpoint(3).getPort(), /* timeMs= */ 1);
    EpochFile.writeEpochs(
        hosts
            .cluster
            .getIdentity()
            .withKnownEpochs(authority.certifyState(1).getEpochsList())
            .getKnownChain(),
        directory.resolve(GenesisFile.FILE_NAME));
    try (Manager _ = startNode(directory)) {
      long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      while (!Files.exists(directory.resolve("epochs").resolve(EpochFile.FILE_NAME))) {
        assertThat(System.nanoTime() - deadlineNs).as("waiting for the saved epochs").isNegative();
        Thread.sleep(10);
      }
    }
    Files.delete(directory.resolve(EpochFile.FILE_NAME));
    Files.move(directory.resolve("data"), directory.resolve("replaced-data"));

    managers.add(startNode(directory));

    assertThat(node.getEpochChain().getRoster().getEpoch()).isOne();
  }

  @Test
  void aManagerStartsWithADamagedCopyOfItsEpochs() throws Exception {
    Path directory = Files.createDirectory(hosts.getDirectory(0).resolve("epochs"));
    Files.write(directory.resolve(EpochFile.FILE_NAME), new byte[8]);

    startManager(0);

    assertThat(hosts.sendCommand(0, "ask 0")).isEqualTo("answer from 0");
  }

  private Manager startNode(Path path) throws IOException {
    HostDirectory directory = HostDirectory.readDirectory(path);
    return Manager.startManager(
        directory,
        (context, services) -> node = new Node(context, services, directory.getInitialStates()));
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
