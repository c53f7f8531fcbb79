package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.fixtures.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardOperationsIT {
  private static final String COUNTER_REQUEST = "{\"counter\":\"a\"}";

  @TempDir Path directory;

  @Test
  void commandsFollowSplitsUnderLoad() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster(directory.resolve("cluster"))) {
      runCommand(
              "init --domains 5 --objects 8 --shards 2 --replicas 4 --base-port %s --output %s",
              ReservedPorts.reservePorts(10), cluster.root)
          .assertExitCode(0);
      cluster.startManagers();
      assertThat(listValues(cluster.fetchStatus(), "domains", "replica_count"))
          .isEqualTo(listValues(runReport(cluster, "plan"), "domains", "replica_count"));
      assertPartialLossIsRefused(cluster);

      try (PrescriptionLoad _ =
          new PrescriptionLoad(cluster, List.of(cluster.root.resolve("clients/client-0000.key")))) {
        cluster.applyChange(
            """
            - split_shard: {object: 1}
            - split_shard: {shard: 1}
            - set_replicas: {objects: 2-3, replicas: 5}
            - set_site: {domain: [d00, d01], site: Oslo}
            """);
        runReport(cluster, "wait");

        ObjectNode status = cluster.fetchStatus();
        assertThat(status.path("shard_count").asInt()).isEqualTo(5);
        assertThat(listValues(status, "groups", "shard_objects"))
            .startsWith("0", "1", "2-3", "2-3");
        assertThat(listValues(status, "groups", "replica_count"))
            .containsExactly("4", "4", "5", "5", "4", "4", "4", "4");
        assertThat(listValues(status, "domains", "site"))
            .containsExactly("oslo", "oslo", "", "", "");
        ObjectNode activity = runReport(cluster, "top");
        assertThat(activity.path("shards")).hasSize(5);
        assertThat(listValues(activity, "objects", "requests_per_second"))
            .hasSize(8)
            .doesNotContain("0.0");

        cluster.applyChange("set_replicas: {objects: all, replicas: 4}");
        runReport(cluster, "wait");
        runReport(cluster, "drain --host d04-h00 --key " + cluster.getOperatorKey(0));
      }
      runReport(cluster, "audit");
      assertThat(runCommand("events --genesis %s", cluster.genesis).assertExitCode(0).output())
          .containsSubsequence("operator_change", "shard_split", "objects=2-3", "drain_started");
      cluster.assertNoSanction();
    }
  }

  /** Both counters are in the child, which can be captured, because q and f are both 2. */
  @Test
  void aFailedServiceInAChildIsRecoveredWithItsWholeShard() throws Exception {
    String step = "(name.length == 1 ? 1 : %s.size())".formatted(CounterJars.EXHAUST_HEAP);
    CounterJars.buildJar(directory.resolve("service.jar"), step, "");
    Path spec =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "{objects: 16, shards: 1, replicas: 2, domains: 7, port: %d, clients: 1, service: {jar: service.jar}}"
                .formatted(ReservedPorts.reservePorts(14)));
    try (OperatedCluster cluster = new OperatedCluster(directory.resolve("cluster"))) {
      runCommand("init --spec %s --output %s", spec, cluster.root).assertExitCode(0);
      cluster.startManagersWithSmallHeaps();
      Path key = cluster.root.resolve("clients/client-0000.key");
      JsonNode first = cluster.sendRequest(key, COUNTER_REQUEST).assertExitCode(0).parseJson();
      assertThat(first.at("/receipt/object").asInt()).isPositive();
      cluster.applyChange("split_shard: {shard: 0, first_moved_object: 1}");
      runReport(cluster, "wait");
      assertThat(cluster.sendRequest(key, "{\"counter\":\"oversized\"}").exitCode()).isNotZero();

      Path change = directory.resolve("recover.json");
      String recover = "service recover --object 9,15 --genesis %s --output %s";
      assertThat(runCommand(recover, cluster.genesis, change).assertExitCode(1).error())
          .contains("shard 1 (objects 1-15) has no receipt", "freeze_object: 1");
      cluster.applyChange("freeze_object: 15");
      assertThat(runCommand("status --genesis %s", cluster.genesis).assertExitCode(1).output())
          .contains("shard 1 (objects 1-15) is frozen");
      runCommand(recover, cluster.genesis, change).assertExitCode(0);
      cluster
          .submitChange(change, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
          .assertExitCode(0);

      runReport(cluster, "wait");
      assertThat(cluster.sendRequest(key, COUNTER_REQUEST).parseJson().at("/result/value").asInt())
          .isEqualTo(2);
    }
  }

  private void assertPartialLossIsRefused(OperatedCluster cluster) throws IOException {
    Path actions = Files.writeString(directory.resolve("loss.yaml"), "remove_domain: d04");
    assertThat(
            runCommand(
                    "change prepare --allow-loss 0-3,5 --genesis %s --output %s %s",
                    cluster.genesis, directory.resolve("loss.json"), actions)
                .assertExitCode(2)
                .error())
        .contains("lacks objects 4,6-7", "--allow-loss 0-7");
  }

  private static ObjectNode runReport(OperatedCluster cluster, String command) {
    return runCommand(command + " --json --genesis %s", cluster.genesis)
        .assertExitCode(0)
        .parseJson();
  }

  private static List<String> listValues(JsonNode report, String array, String field) {
    return report.path(array).valueStream().map(entry -> entry.path(field).asText()).toList();
  }
}
