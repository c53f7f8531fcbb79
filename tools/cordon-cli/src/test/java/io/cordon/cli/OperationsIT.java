package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static io.cordon.cli.OperatedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.operations.request.ActiveCodec;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operates clusters of the example service under load, which checks every answer. */
class OperationsIT {
  private static final String REQUEST = "{\"counter\":\"a\"}";

  @TempDir Path directory;
  private OperatedCluster cluster;
  private int nextPort;
  private String firstStep = "STEP";

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void membershipChangesCauseNoFailedRequest() throws Exception {
    startCluster(8, 1, 1, 1, 1, 1);
    try (CounterLoad _ = new CounterLoad(cluster, List.of(1L))) {
      cluster.applyChange(
          "add_domain: {name: new, hosts: [{%s}]}".formatted(describeNewHost("new-a")));
      startNewHosts("new-a");
      waitUntil(
          "the new domain has replicas",
          () -> cluster.fetchHost("new-a").path("replica_count").asInt() > 0);

      cluster.applyChange(
          "add_host: [{domain: d0, %s}, {domain: d0, %s}]"
              .formatted(describeNewHost("b"), describeNewHost("c")));
      startNewHosts("b", "c");
      cluster.applyChange("set_standbys: {domain: d0, hosts: [b, c, d0-0]}");
      cluster.applyChange("set_replicas: {objects: all, replicas: 5}");
      waitUntil(
          "all groups have 5 members",
          () ->
              cluster
                  .fetchStatus()
                  .path("groups")
                  .valueStream()
                  .allMatch(group -> group.path("members").size() == 5));

      rotateHostKey("d1-0");

      cluster.applyChange("- remove_host: d0-0\n- set_standbys: {domain: d0, hosts: [b]}");
      cluster.waitUntilActive("b");
      waitUntil(
          "all groups have 5 members",
          () ->
              cluster
                  .fetchStatus()
                  .path("groups")
                  .valueStream()
                  .allMatch(group -> group.path("members").size() == 5));
      cluster.applyChange("remove_domain: d2");
      assertThat(cluster.fetchStatus().path("domains")).hasSize(5);
    }
    cluster.assertNoSanction();
    assertThat(runCommand("audit --genesis %s", cluster.genesis).assertExitCode(0).output())
        .doesNotContain("warning:");
  }

  @Test
  void clientKeyAndServiceChangesNeedEnoughCurrentOperators() throws Exception {
    startCluster(2, 1, 1, 1, 1, 1);
    try (CounterLoad _ = new CounterLoad(cluster, List.of(1L, 10L))) {
      Path key = cluster.root.resolve("shop.key");
      Path enrolment =
          cluster.prepareChange(
              "enrol_client: {name: shop, public_key: '%s'}"
                  .formatted(cluster.generateKey("shop")));
      assertThat(
              cluster
                  .submitChange(
                      enrolment, cluster.getOperatorKey(0), cluster.getOperatorKey(0), key)
                  .assertExitCode(1)
                  .error())
          .contains("of 1 current operators, expected 2");
      cluster.sendRequest(key, REQUEST).assertExitCode(2);
      cluster.submitChange(enrolment, cluster.getOperatorKey(2)).assertExitCode(0);
      checkReceiptNamesClient(key, "shop");

      cluster.applyChange(
          "update_client: {name: shop, roles: [backup], rate_limit: 50, public_key: '%s'}"
              .formatted(cluster.generateKey("shop2")));
      assertThat(cluster.sendRequest(key, REQUEST).assertExitCode(1).output())
          .contains("key-revoked\"");
      Path rotatedKey = cluster.root.resolve("shop2.key");
      runCommand(
              "backup --genesis %s --key %s --output %s",
              cluster.genesis, rotatedKey, directory.resolve("backup"))
          .assertExitCode(0);
      checkExportWithoutRecordCodec();
      cluster.applyChange("revoke_client: shop");
      assertThat(cluster.submitChange(enrolment).assertExitCode(1).error())
          .contains("already applied");
      assertThat(cluster.sendRequest(rotatedKey, REQUEST).assertExitCode(1).output())
          .contains("key-revoked");

      // Key 0 is lost, so the other two sign its replacement.
      String operatorKey = cluster.generateKey("operator");
      cluster
          .submitChange(
              cluster.prepareChange(
                  "rotate_operator_key: {index: 0, public_key: '%s'}".formatted(operatorKey)),
              cluster.getOperatorKey(1),
              cluster.getOperatorKey(2))
          .assertExitCode(0);
      upgradeService();
      checkListings(operatorKey);
    }
    cluster.assertNoSanction();
  }

  @Test
  void aRollingRebootCausesNoPurgatoryAndNoFailedRequest() throws Exception {
    startCluster(2, 3, 1, 1, 1, 1);
    String drain = "drain --genesis %s --host %s --key %s";
    assertThat(
            runCommand(
                    drain,
                    cluster.genesis,
                    "d1-0",
                    cluster.getHostDirectory("d2-0").resolve("host.key"))
                .assertExitCode(1)
                .error())
        .contains("neither this host's key nor an operator key");
    try (CounterLoad _ = new CounterLoad(cluster, List.of(1L))) {
      for (String host : List.of("d0-0", "d0-1", "d0-2", "d1-0", "d2-0", "d3-0", "d4-0")) {
        runCommand(
                drain,
                cluster.genesis,
                host,
                host.startsWith("d0")
                    ? cluster.getOperatorKey(2)
                    : cluster.getHostDirectory(host).resolve("host.key"))
            .assertExitCode(0);
        assertThat(cluster.fetchHost(host).path("replica_count").asInt()).isZero();
        cluster.killManager(host);
        // The outage must exceed suspicion_timeout_ms, or it would need no drain.
        Thread.sleep(Limits.DEFAULT_PARAMETERS.getSuspicionTimeoutMs() + 1_000);
        cluster.startManagers();
        cluster.waitUntilActive(host);
      }
      runCommand(drain, cluster.genesis, "d1-0", cluster.getOperatorKey(0)).assertExitCode(0);
      assertThat(
              runCommand(
                      drain + " --timeout 3",
                      cluster.genesis,
                      "d2-0",
                      cluster.getHostDirectory("d2-0").resolve("host.key"))
                  .assertExitCode(1)
                  .output())
          .contains("NOT safe to stop");
      runCommand(drain + " --cancel", cluster.genesis, "d1-0,d2-0", cluster.getOperatorKey(0))
          .assertExitCode(0);
    }
    cluster.assertNoSanction();
  }

  @Test
  void anObjectWithAFailedServiceIsRecoveredWithItsCertifiedWrites() throws Exception {
    startClusterAndFailService(/* replicaCount= */ 4, 1, 1, 1, 1, 1);
    runRecovery("").assertExitCode(0);
    StringBuilder logs = new StringBuilder();
    for (int domain = 0; domain < 5; domain++) {
      logs.append(Files.readString(cluster.root.resolve("hosts/d" + domain + "-0/manager.log")));
    }
    assertThat(logs)
        .containsPattern("is faulted.*OutOfMemoryError.*CounterService")
        .doesNotContain("oversized");
    checkRecoveryKeepsCertifiedWrite();
    cluster.assertNoSanction();
  }

  @Test
  void aGroupThatCanBeCapturedIsRecoveredOnlyAfterAFreeze() throws Exception {
    // q and f are both 2.
    startClusterAndFailService(/* replicaCount= */ 2, 1, 1, 1, 1, 1, 1, 1);
    for (String option : List.of("", "--assume-uncaptured")) {
      assertThat(runRecovery(option).assertExitCode(1).error())
          .contains("unless its group is captured", "freeze_object: 0");
      assertThat(directory.resolve("recover.json")).doesNotExist();
    }
    cluster.applyChange("freeze_object: 0");
    assertThat(runCommand("status --genesis %s", cluster.genesis).assertExitCode(1).output())
        .contains("object 0 is frozen");
    assertThat(runRecovery("").assertExitCode(0).error()).contains("on has a receipt");
    checkRecoveryKeepsCertifiedWrite();
    cluster.assertNoSanction();
  }

  @Test
  void aFrozenObjectNeedsAnAssumptionWhileTwoDomainsAreSilent() throws Exception {
    startClusterAndFailService(/* replicaCount= */ 2, 1, 1, 1, 1, 1, 1, 1);
    JsonNode learners = cluster.fetchStatus().at("/groups/0/learners");
    cluster.applyChange("freeze_object: 0");
    cluster.killManager(learners.at("/0/host").asText());
    cluster.killManager(learners.at("/1/host").asText());
    assertThat(runRecovery("").assertExitCode(1).error()).contains("pass --assume-uncaptured");
    assertThat(runRecovery("--assume-uncaptured").assertExitCode(0).error())
        .contains("MAY HAVE RECEIPTS if the group is captured");
    checkRecoveryKeepsCertifiedWrite();
  }

  @Test
  void anExclusionRecordOutlivesItsServiceVersionAndEveryHostKey() throws Exception {
    firstStep =
        "(%s.endsWith(\"d0-0\") ? 2 : 1)"
            .formatted(CounterJars.createPropertyReader("cordon.host.directory"));
    startCluster(4, 1, 1, 1, 1, 1);
    try (CounterLoad _ = new CounterLoad(cluster, List.of(1L))) {
      waitUntil("d0 is excluded", () -> !cluster.fetchStatus().path("exclusions").isEmpty());
      cluster.killManager("d0-0");
      Files.move(cluster.getHostDirectory("d0-0"), directory.resolve("excluded"));
      cluster.applyChange(
          "readmit_domain: {name: d0, hosts: [{%s}]}".formatted(describeNewHost("clean")));
      startNewHosts("clean");
      waitUntil(
          "d0 has replicas again",
          () -> cluster.fetchHost("clean").path("replica_count").asInt() > 0);

      Path jar = CounterJars.buildJar(directory.resolve("v2.jar"), "STEP", "");
      for (String host : List.of("clean", "d1-0", "d2-0", "d3-0", "d4-0")) {
        Files.copy(jar, cluster.getHostDirectory(host).resolve("services/v2.jar"));
      }
      Files.copy(jar, cluster.root.resolve("services/v2.jar"));
      Path upgrade = cluster.prepareChange("set_service: {jar: " + jar + "}", "--force");
      waitUntil(
          "the upgrade is applied",
          () ->
              cluster
                      .submitChange(upgrade, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
                      .exitCode()
                  == 0);
      for (String host : List.of("d1-0", "d2-0", "d3-0", "d4-0")) {
        rotateHostKey(host);
      }
    }
    assertThat(runCommand("events --genesis %s", cluster.genesis).assertExitCode(0).output())
        .containsPattern("exclusion domain=d0 .* host=d0-0 evidence=");
    Path record = directory.resolve("d0.record");
    runCommand("evidence export --genesis %s --domain d0 --output %s", cluster.genesis, record)
        .assertExitCode(0);
    Path outsiderGenesis = Files.copy(cluster.genesis, directory.resolve("genesis.json"));
    String verify = "verify --genesis %s --service-jar %s %s";
    runCommand(verify, outsiderGenesis, directory.resolve("v2.jar"), record).assertExitCode(1);
    assertThat(
            runCommand(verify, outsiderGenesis, directory.resolve("v1.jar"), record)
                .assertExitCode(0)
                .output())
        .contains("wrong_execution");
    assertThat(runCommand("audit --genesis %s", cluster.genesis).assertExitCode(0).output())
        .doesNotContain("warning:");
  }

  @Test
  void aClientEncodesNoRequestUntilItHasTheActiveJar() throws Exception {
    startCluster(1, 1, 1, 1, 1);
    ServiceCatalog catalog = new ServiceCatalog(cluster.root.resolve("services"));
    for (int version : List.of(2, 3)) {
      Path jar = CounterJars.buildJar(directory.resolve("v" + version + ".jar"), "" + version, "");
      Path change = cluster.prepareChange("set_service: {jar: " + jar + "}", "--force");
      cluster
          .submitChange(change, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
          .assertExitCode(1);
      runCommand("change submit --force --genesis %s %s", cluster.genesis, change)
          .assertExitCode(0);
      if (version == 2) {
        Files.copy(jar, cluster.root.resolve("services/v2.jar"));
      }
    }
    try (CordonClient client = CordonClient.connect(cluster.genesis, ClientOptions.DEFAULTS)) {
      ActiveCodec codec = new ActiveCodec(client, catalog);
      assertThat(codec.getCodecs()).isEmpty();

      ServiceJar activeJar = ServiceJar.readJar(directory.resolve("v3.jar"));
      catalog.addJar(activeJar);
      codec.refreshCodec();
      assertThat(codec.getCodecs().getFirst().jarDigest()).isEqualTo(activeJar.getDigest());
    }
  }

  private void checkExportWithoutRecordCodec() throws IOException {
    Path export = directory.resolve("export.jsonl");
    runCommand(
            "export --genesis %s --backup %s --output %s",
            cluster.genesis, directory.resolve("backup"), export)
        .assertExitCode(0);
    long exportedCount =
        Files.readAllLines(export).stream().filter(line -> line.contains("entry_value")).count();
    String progress =
        runCommand(
                "restore records --spec %s --output %s %s",
                directory.resolve("cluster.yaml"), directory.resolve("imported"), export)
            .assertExitCode(0)
            .error();
    assertThat(
            Pattern.compile("(\\d+) entries")
                .matcher(progress)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum())
        .isPositive()
        .isEqualTo(exportedCount);
  }

  private void checkListings(String newOperatorKey) {
    assertThat(runCommand("clients --genesis %s", cluster.genesis).assertExitCode(0).output())
        .containsPattern("0 +client-0000 .* active")
        .containsPattern("4 +shop +backup +revoked +50 ");
    assertThat(runCommand("change list --genesis %s", cluster.genesis).assertExitCode(0).output())
        .contains("\"name\":\"shop\"", "operator 0, key " + newOperatorKey, "Operator changes: 5.");
    JsonNode changes =
        runCommand("change list --json --genesis %s", cluster.genesis).parseJson().path("changes");
    assertThat(changes).hasSize(5).allMatch(change -> change.path("applied").asBoolean());
    assertThat(changes.at("/0/signers").findValuesAsText("index")).containsExactly("0", "2");
    assertThat(changes.at("/0/signers/0/public_key").asText()).isNotEqualTo(newOperatorKey);
    assertThat(changes.at("/4/signers/0/public_key").asText()).isEqualTo(newOperatorKey);
  }

  private void rotateHostKey(String host) throws Exception {
    runCommand(
            "drain --genesis %s --host %s --key %s",
            cluster.genesis, host, cluster.getOperatorKey(0))
        .assertExitCode(0);
    cluster.applyChange(
        "rotate_host_key: {host: %s, public_key: '%s'}".formatted(host, cluster.generateKey(host)));
    cluster.killManager(host);
    Files.move(cluster.getHostDirectory(host), directory.resolve("retired-" + host));
    startNewHosts(host);
  }

  /** Activates a version whose results differ, while a host with a replica lacks its jar. */
  private void upgradeService() throws Exception {
    Path jar = CounterJars.buildJar(directory.resolve("v2.jar"), "10", "");
    String yaml = "set_service: {jar: " + jar + "}";
    assertThat(
            runCommand(
                    "change prepare --genesis %s --output %s %s",
                    cluster.genesis,
                    directory.resolve("refused.json"),
                    Files.writeString(directory.resolve("refused.yaml"), yaml))
                .assertExitCode(1)
                .error())
        .contains("lack jar");
    Path upgrade = cluster.prepareChange(yaml, "--force");
    assertThat(
            cluster
                .submitChange(upgrade, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
                .assertExitCode(1)
                .error())
        .contains("of 1 current operators");
    String lackingHost = cluster.fetchStatus().at("/groups/0/members/0/host").asText();
    for (JsonNode host : cluster.fetchStatus().path("hosts")) {
      if (!host.path("name").asText().equals(lackingHost)) {
        Files.copy(
            jar, cluster.getHostDirectory(host.path("name").asText()).resolve("services/v2.jar"));
      }
    }
    waitUntil(
        "only one host lacks the jar",
        () ->
            cluster
                .submitChange(upgrade, cluster.root.resolve("operator.key"))
                .assertExitCode(1)
                .error()
                .contains("directory: " + lackingHost + ";"));
    runCommand("change submit --force --genesis %s %s", cluster.genesis, upgrade).assertExitCode(0);
    Path receipt = directory.resolve("receipt.json");
    ObjectNode response =
        runCommand(
                "request --json --genesis %s --key %s --service-jar %s --receipt %s %s",
                cluster.genesis,
                cluster.root.resolve("clients/client-0000.key"),
                jar,
                receipt,
                REQUEST)
            .assertExitCode(0)
            .parseJson();
    assertThat(response.at("/result/value").asLong()).isEqualTo(11);
    assertThat(response.at("/receipt/signers").toString()).doesNotContain(lackingHost);
    Path outsiderGenesis = Files.copy(cluster.genesis, directory.resolve("genesis.json"));
    runCommand("verify --genesis %s %s", outsiderGenesis, receipt).assertExitCode(1);
    runCommand("verify --genesis %s --service-jar %s %s", outsiderGenesis, jar, receipt)
        .assertExitCode(0);
    assertThat(cluster.fetchHost(lackingHost).at("/reported/not_ready_reason").asText())
        .contains("not installed");
    Files.copy(jar, cluster.getHostDirectory(lackingHost).resolve("services/v2.jar"));
    cluster.waitUntilActive(lackingHost);
  }

  private void checkReceiptNamesClient(Path key, String name) throws IOException {
    Path receipt = directory.resolve(name + ".receipt");
    Files.delete(cluster.genesis.resolveSibling("epochs.json"));
    runCommand(
            "request --genesis %s --key %s --receipt %s %s", cluster.genesis, key, receipt, REQUEST)
        .assertExitCode(0);
    assertThat(VerifiableRecord.parseFrom(Files.readAllBytes(receipt)).hasReceipt()).isTrue();
    assertThat(
            runCommand("verify --genesis %s %s", cluster.genesis, receipt)
                .assertExitCode(0)
                .output())
        .contains("(" + name + ")");
  }

  private void startClusterAndFailService(int replicaCount, int... hostCounts) throws IOException {
    firstStep = "(name.length == 1 ? 1 : %s.size())".formatted(CounterJars.EXHAUST_HEAP);
    initializeCluster(/* objectCount= */ 1, replicaCount, hostCounts);
    cluster.startManagersWithSmallHeaps();
    Path key = cluster.root.resolve("clients/client-0000.key");
    assertThat(cluster.sendRequest(key, REQUEST).parseJson().at("/result/value").asInt())
        .isEqualTo(1);
    assertThat(cluster.sendRequest(key, "{\"counter\":\"oversized\"}").exitCode()).isNotZero();
  }

  private CommandResult runRecovery(String option) {
    String command = "service recover --object 0 --genesis %s --output %s/recover.json " + option;
    return runCommand(command.strip(), cluster.genesis, directory);
  }

  private void checkRecoveryKeepsCertifiedWrite() throws Exception {
    Path change = directory.resolve("recover.json");
    Path key = cluster.root.resolve("clients/client-0000.key");
    cluster
        .submitChange(change, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
        .assertExitCode(0);

    String request = "request --json --idempotency-key second --genesis %s --key %s %s";
    waitUntil(
        "object 0 serves",
        () -> runCommand(request, cluster.genesis, key, REQUEST).exitCode() == 0);
    JsonNode response = runCommand(request, cluster.genesis, key, REQUEST).parseJson();
    assertThat(response.at("/result/value").asInt()).isEqualTo(2);
  }

  private void startCluster(int objectCount, int... hostCounts) throws IOException {
    initializeCluster(objectCount, /* replicaCount= */ 4, hostCounts);
    cluster.startManagers();
  }

  private void initializeCluster(int objectCount, int replicaCount, int... hostCounts)
      throws IOException {
    cluster = new OperatedCluster(directory.resolve("cluster"));
    CounterJars.buildJar(directory.resolve("v1.jar"), firstStep, "");
    nextPort = ReservedPorts.reservePorts(20);
    StringBuilder inventory = new StringBuilder("domain,host,address,port\n");
    for (int domain = 0; domain < hostCounts.length; domain++) {
      for (int host = 0; host < hostCounts[domain]; host++, nextPort += 2) {
        inventory.append("d%d,d%d-%d,127.0.0.1,%d\n".formatted(domain, domain, host, nextPort));
      }
    }
    Files.writeString(directory.resolve("hosts.csv"), inventory);
    Path spec =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "{objects: %d, replicas: %d, clients: 1, inventory: hosts.csv, service: {jar: v1.jar}}"
                .formatted(objectCount, replicaCount));
    runCommand("init --spec %s --output %s", spec, cluster.root).assertExitCode(0);
  }

  private String describeNewHost(String name) {
    nextPort += 2;
    return "name: %s, address: 127.0.0.1, port: %d, public_key: '%s'"
        .formatted(name, nextPort - 2, cluster.generateKey(name));
  }

  private void startNewHosts(String... names) throws InterruptedException {
    for (String name : names) {
      cluster.initializeHost(name, name);
    }
    cluster.startManagers();
    for (String name : names) {
      cluster.waitUntilActive(name);
    }
  }
}
