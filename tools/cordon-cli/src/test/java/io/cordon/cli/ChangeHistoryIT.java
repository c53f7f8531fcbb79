package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeHistoryIT {
  private static final String REGISTRATION =
      """
      {"op":"register","prescription_id":"RX","patient_id":"P","drug_code":"D",\
      "quantity_per_fill":1,"fills":1,"min_refill_interval_ms":0,"valid_for_ms":86400000}""";
  private static final String BLOCKER = "the change history of 1 objects";

  @TempDir Path directory;

  @Test
  void drainWaitAndRemovalWaitUntilNewHoldersHaveTheHistory() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster(directory.resolve("cluster"))) {
      runCommand(
              "init --domains 4 --hosts-per-domain 2 --objects 1 --replicas 4 --base-port %s --output %s",
              ReservedPorts.reservePorts(16), cluster.root)
          .assertExitCode(0);
      cluster.startManagers();
      cluster
          .sendRequest(cluster.root.resolve("clients/client-0000.key"), REGISTRATION)
          .assertExitCode(0);
      List<String> members = cluster.fetchStatus().at("/groups/0/members").findValuesAsText("host");
      List<Path> blockedPaths = blockChangeDirectories(cluster, members);

      // Three of four domains are f + 2.
      drainHost(cluster, members.get(0), 60).assertExitCode(0);
      assertThat(drainHost(cluster, members.get(1), 15).assertExitCode(1).output())
          .contains(BLOCKER);
      assertThat(runCommand("wait --genesis %s --timeout 2", cluster.genesis).output())
          .contains(BLOCKER);
      runCommand(
              "drain --genesis %s --host %s --key %s --timeout 15 --ignore-host %s",
              cluster.genesis,
              members.get(1),
              cluster.getHostDirectory(members.get(1)).resolve("host.key"),
              String.join(",", listSpareHosts(cluster, members)))
          .assertExitCode(0);
      Path actions =
          Files.writeString(directory.resolve("removal.yaml"), "remove_host: " + members.get(0));
      CompletableFuture<CommandResult> removal =
          CompletableFuture.supplyAsync(
              () ->
                  runCommand(
                      "change prepare --genesis %s --output %s %s",
                      cluster.genesis, directory.resolve("removal.json"), actions));
      Thread.sleep(8_000);
      assertThat(removal).isNotDone();

      for (Path path : blockedPaths) {
        Files.delete(path);
      }

      assertThat(removal.get(90, TimeUnit.SECONDS).assertExitCode(0).error())
          .contains(BLOCKER, "--allow-loss 0");
      drainHost(cluster, members.get(1), 60).assertExitCode(0);
    }
  }

  /** A file in place of its directory fails every access to the history of the spare hosts. */
  private static List<Path> blockChangeDirectories(OperatedCluster cluster, List<String> members)
      throws IOException {
    List<Path> paths =
        listSpareHosts(cluster, members).stream()
            .map(name -> cluster.getHostDirectory(name).resolve("data/changes"))
            .toList();
    for (Path path : paths) {
      Files.createFile(path);
    }
    return paths;
  }

  private static List<String> listSpareHosts(OperatedCluster cluster, List<String> members)
      throws IOException {
    return cluster
        .fetchStatus()
        .path("hosts")
        .valueStream()
        .map(host -> host.path("name").asText())
        .filter(name -> !members.contains(name))
        .toList();
  }

  private static CommandResult drainHost(OperatedCluster cluster, String name, int timeoutSeconds) {
    return runCommand(
        "drain --genesis %s --host %s --key %s --timeout %s",
        cluster.genesis, name, cluster.getHostDirectory(name).resolve("host.key"), timeoutSeconds);
  }
}
