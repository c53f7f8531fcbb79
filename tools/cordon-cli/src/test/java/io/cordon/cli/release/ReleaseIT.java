package io.cordon.cli.release;

import static io.cordon.cli.release.InstalledCluster.waitForText;
import static io.cordon.cli.release.Programs.CHECKOUT;
import static io.cordon.cli.release.Programs.findProgram;
import static io.cordon.cli.release.Programs.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.gateway.Json;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.Manager;
import io.cordon.manager.ServiceJar;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionService;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.DomainDatagramPacket;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Builds the release archive, and uses it outside the checkout. */
@EnabledOnOs(OS.LINUX)
class ReleaseIT {
  private static final String MARKER = "confidential";

  @TempDir static Path root;
  private static Path installation;
  private static Path launcher;
  private static ClientExample clientExample;

  @TempDir Path directory;

  @BeforeAll
  static void installArchive() throws Exception {
    String archive =
        runProgram(root, CHECKOUT.resolve("bin/package"), root).lines().toList().getLast();
    archive = archive.substring(archive.indexOf('/'));
    runProgram(root, "sha256sum", "--check", archive + ".sha256");
    installation = Files.createDirectory(root.resolve("with space"));
    runProgram(installation, "tar", "-xzf", archive, "--strip-components=1");
    launcher = Files.createSymbolicLink(root.resolve("cordon"), installation.resolve("bin/cordon"));
    clientExample = ClientExample.buildProject(installation, root);
  }

  @Test
  void archiveHasItsVersionAndNoTestCodeOrKeys() throws Exception {
    String version = runProgram(directory, launcher, "--version").strip().replace("cordon ", "");
    assertThat(version).matches("\\d+\\.\\d+\\.\\d+(-SNAPSHOT)?");
    assertThat(listFiles().stream().map(file -> file.getFileName().toString()))
        .contains("cordon-manager-" + version + ".jar", "CHANGELOG.md", "CounterService.java")
        .contains("sbom.json", "cordon-client-" + version + "-javadoc.jar")
        .noneMatch(
            Pattern.compile("(adversary|testkit|simulator|fixtures|junit|selenium).*\\.jar|\\.key$")
                .asPredicate());
  }

  @Test
  void thePrescriptionJarLoadsWithItsRevisionAndRetention() throws IOException {
    Path jar =
        listFiles().stream()
            .filter(
                file -> file.getFileName().toString().matches("cordon-prescriptions-[\\d.]+jar"))
            .findFirst()
            .orElseThrow();
    Service service = ServiceJar.readJar(jar).getService();
    assertThat(service.getRevision()).isEqualTo(PrescriptionService.REVISION);
    assertThat(service.getRetentionMs(Map.of(PrescriptionService.RETENTION_SETTING, "7")))
        .hasValue(7);
  }

  @Test
  void readmeLinksEveryPageAndTheArchiveHasTheLinkedPages() throws IOException {
    String readme = Files.readString(installation.resolve("README.md"));
    for (Path file : listFiles()) {
      if (file.toString().endsWith(".md")) {
        for (String link : findMatches("\\]\\(([^)#:]+)[)#]", Files.readString(file))) {
          assertThat(file.resolveSibling(link)).as("a link in %s", file).exists();
        }
        if (file.getParent().endsWith("docs")) {
          assertThat(readme).contains("(docs/" + file.getFileName());
        }
      }
    }
  }

  @Test
  void theLauncherUsesAnAotCacheOnlyWithTheJarsThatItWasCreatedFor() throws Exception {
    runProgram(installation, "cp", "-a", "bin", "lib", directory);
    runProgram(
        directory,
        "bash",
        "-ec",
        """
        source lib/launcher.sh
        require_jdk java
        CORDON_JAVA_OPTIONS="${AOT_OPTIONS[*]} -Xmx512m -XX:AOTCacheOutput=$(get_aot_cache_path lib)" \
          bin/cordon manager --help
        """);
    Object[] command = {
      "env", "CORDON_JAVA_OPTIONS=-Xmx512m -Xlog:class+load", "bin/cordon", "manager", "--help"
    };
    String cachedClass = "io.cordon.cli.CordonCommand source: shared objects file";
    assertThat(runProgram(directory, command)).contains(cachedClass);

    runProgram(directory, "bash", "-ec", "cp lib/cordon-api-*.jar lib/z.jar");
    assertThat(runProgram(directory, command))
        .contains("is for another JDK or other jars")
        .doesNotContain(cachedClass);
  }

  @Test
  void systemdAcceptsTheUnitAndRatesItsExposureAtMostTwo() throws Exception {
    Path analyzer = findProgram("systemd-analyze");
    Path unit = installUnits();
    assertThat(
            findMatches(
                "(?m)^((?:StateDirectory|ReadWritePaths|ProtectSystem)=.*)",
                Files.readString(unit)))
        .as("the only writable directory, which must not hold the configuration")
        .containsExactly(
            "StateDirectory=cordon/host/data cordon/host/epochs", "ProtectSystem=strict");
    assertThat(runProgram(directory, analyzer, "verify", unit))
        .doesNotContain("cordon.service", "cordon-time-sync.service");
    runProgram(directory, analyzer, "security", "--offline=true", "--threshold=20", unit);
    Path clientUnit = directory.resolve("cordon-client@.service");
    assertThat(runProgram(directory, analyzer, "verify", clientUnit)).doesNotContain("cordon-");
    runProgram(directory, analyzer, "security", "--offline=true", "--threshold=20", clientUnit);
  }

  @Test
  void systemdStartsTheManagerAfterTheWaitForNtp() throws Exception {
    Path analyzer = findProgram("systemd-analyze");
    assertThat(
            runProgram(
                directory, "env", "SYSTEMD_LOG_LEVEL=debug", analyzer, "verify", installUnits()))
        .contains(
            "job cordon-time-sync.service/start",
            "Requires: cordon-time-sync.service",
            "After: cordon-time-sync.service");
  }

  @Test
  void theWaitForNtpEndsOnlyAtSynchronizationOrWithTheOverrideFile() throws Exception {
    Path calls = Files.createFile(directory.resolve("calls"));
    Path mock =
        Files.writeString(
            directory.resolve("timedatectl"),
            """
            #!/bin/sh
            echo >> calls
            case $(wc -l < calls) in 1) exit 1 ;; 3) echo yes ;; *) echo no ;; esac
            """);
    assertThat(mock.toFile().setExecutable(true)).isTrue();
    Path script = installation.resolve("bin/wait-for-time-sync");
    String searchPath = "PATH=" + directory + ":" + System.getenv("PATH");

    assertThat(runProgram(directory, "env", searchPath, "timeout", 60, script, "override"))
        .contains("touch override");
    assertThat(Files.readAllLines(calls)).hasSize(3);
    Files.createFile(directory.resolve("override"));
    runProgram(directory, "env", searchPath, "timeout", 60, script, "override");
  }

  /** Returns the manager's unit. */
  private Path installUnits() throws IOException {
    Path programs = Files.createSymbolicLink(directory.resolve("bin"), installation.resolve("bin"));
    for (String name :
        List.of("cordon.service", "cordon-time-sync.service", "cordon-client@.service")) {
      Files.writeString(
          directory.resolve(name),
          Files.readString(installation.resolve("systemd").resolve(name))
              .replace("/opt/cordon/bin", programs.toString()));
    }
    return directory.resolve("cordon.service");
  }

  @Test
  void statusUsesAClassArchiveUntilAJarChanges(@TempDir Path cache) throws Exception {
    try (InstalledCluster cluster = new InstalledCluster(launcher, directory)) {
      for (int host = 0; host < 4; host++) {
        cluster.startManager(host, Map.of());
      }
      Callable<String> status =
          () -> {
            String output =
                runProgram(
                    directory,
                    "env",
                    "CORDON_NO_CLASS_CACHE=",
                    "XDG_CACHE_HOME=" + cache,
                    "CORDON_JAVA_OPTIONS=-Xlog:class+load",
                    "sh",
                    "-c",
                    "\"$0\" status --genesis genesis.json --json | grep 'CryptoProvider source\\|\"serving\"'",
                    launcher);
            return output.replaceAll("\\s+", " ");
          };
      waitForText(status, "source: shared objects file \"serving\" : true");
      runProgram(installation, "sh", "-c", "touch lib/cordon-cli-*.jar");
      // Without a certified state, this run starts no background process that writes an archive.
      cluster.close();
      assertThat(status.call()).contains("source: file:");
      waitForText(
          () -> runProgram(cache, "sh", "-c", "find . -name '*.classes' | grep . || echo none"),
          "none");
    }
  }

  @Test
  void aManagerUsesTheClassArchiveOfCreateManagerCache(@TempDir Path cache) throws Exception {
    String script =
        """
        export CORDON_NO_CLASS_CACHE= XDG_CACHE_HOME=$0
        bin/create-manager-cache
        CORDON_JAVA_OPTIONS='-Xmx512m -Xlog:class+load' bin/cordon manager --help | grep node.Node
        """;
    assertThat(runProgram(installation, "bash", "-ec", script, cache))
        .contains("io.cordon.node.Node source: shared objects file");
  }

  @Test
  void ansibleAcceptsThePlaybooks() throws Exception {
    String script = "LC_ALL=C.UTF-8 \"$0\" --syntax-check -i inventory.example.ini *.yml";
    runProgram(
        installation.resolve("ansible"), "sh", "-c", script, findProgram("ansible-playbook"));
  }

  @Test
  void managerNotifiesReadinessAndExportsEveryAlertMetricWithoutAQuorum() throws Exception {
    Path socket = directory.resolveSibling(directory.getFileName() + ".socket");
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (InstalledCluster cluster = new InstalledCluster(launcher, directory)) {
      CompletableFuture<String> notification = receiveDatagram(group, socket);
      cluster.startManager(0, Map.of("NOTIFY_SOCKET", socket.toString()));
      assertThat(notification.get(3, TimeUnit.MINUTES)).isEqualTo("READY=1");
      waitForText(() -> cluster.fetchPage(cluster.getUrl(0, "/")), "the log is stalled");
      waitForText(() -> cluster.fetchPage(cluster.getUrl(0, "/metrics")), "cordon_ready 0");
      String alerts = Files.readString(installation.resolve("examples/monitoring/alerts.yml"));
      assertThat(
              findMatches(
                  "(?m)^(?:# TYPE )?(\\w+) ", cluster.fetchPage(cluster.getUrl(0, "/metrics"))))
          .containsAll(findMatches("\\b((?:cordon|process|jvm)_\\w+)", alerts));
      assertThat(Files.readString(installation.resolve("docs/runbook.md")))
          .contains(findMatches("alert: (\\w+)", alerts));
      assertThat(cluster.stopProcess("d00-h00")).isZero();
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void prometheusAcceptsTheExamplesAndFiresOnlyOnAMajority() throws Exception {
    Path examples = installation.resolve("examples/monitoring");
    runProgram(examples, findProgram("promtool"), "check", "config", "prometheus.yml");
    runProgram(CHECKOUT, findProgram("promtool"), "test", "rules", "packaging/alerts-test.yml");
  }

  @Test
  void statusPageFollowsAKillAStallAndAnExclusionAndLogsHoldNoRequestData() throws Exception {
    AtomicBoolean compromised = new AtomicBoolean();
    try (Browser browser = new Browser();
        InstalledCluster cluster = new InstalledCluster(launcher, directory);
        Manager _ = startCompromisableManager(compromised)) {
      for (int host = 0; host < 3; host++) {
        cluster.startManager(host, Map.of());
      }
      waitForText(() -> cluster.fetchPage(cluster.getUrl(0, "/")), "<html");
      browser.openPage(cluster.getUrl(0, "/"));
      waitForText(() -> readPage(browser), "Every object has all its members");
      sendMarkedRequests(cluster);
      assertThat(clientExample.runExample(directory))
          .contains("REGISTERED", "fillsRemaining=2", "claimId=C-77");
      waitForText(() -> cluster.fetchPage(cluster.getUrl(0, "/metrics")), "cordon_ready 1");
      checkMetrics(cluster);

      browser.emulatePhone();
      browser.evaluateExpression("document.querySelector('[href=\"/hosts/2\"]').focus()");
      browser.evaluateExpression("scrollTo(0, 50)");
      followKillAndStall(browser, cluster);
      assertThat(browser.evaluateExpression("scrollY > 0")).isEqualTo(true);

      compromised.set(true);
      cluster.startProcess(
          "request",
          Map.of(),
          launcher,
          "request",
          "--genesis=genesis.json",
          "--key=clients/client-0000.key",
          "--timeout=24",
          "{\"op\":\"get\",\"prescription_id\":\"RX\"}");
      waitForText(() -> readPage(browser), "domain excluded: d03");
      browser.saveScreenshot(Path.of("target/status-page-exclusion.png"));
      browser.pressKeys(Keys.TAB, Keys.ENTER);
      waitForText(() -> readPage(browser), "Host d03-h00");
      assertThat(browser.listTexts("td")).contains("excluded");
      cluster.killProcess("d00-h00");
      waitForText(() -> readPage(browser), "This manager does not answer");

      assertThat(cluster.readLog("d00-h00").lines().filter(line -> line.contains("purgatory")))
          .anyMatch(
              line ->
                  Json.parseObject(line.getBytes(UTF_8)).path("hosts").asText().equals("d02-h00"));
      for (String name : List.of("d00-h00", "d01-h00", "d02-h00", "gateway", "access")) {
        assertThat(cluster.readLog(name))
            .doesNotContain(MARKER, HexFormat.of().formatHex(MARKER.getBytes(UTF_8)));
      }
    }
  }

  /** Sends a valid, a denied, an invalid and a malformed request through a gateway. */
  private void sendMarkedRequests(InstalledCluster cluster) throws Exception {
    String address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    cluster.startProcess(
        "gateway",
        Map.of(),
        launcher,
        "gateway",
        "--genesis=genesis.json",
        "--key=clients",
        "--access-log=access.log",
        "--listen=" + address);
    waitForText(() -> cluster.readLog("gateway"), "Listening");
    String token = Files.readString(directory.resolve("clients/client-0000.token")).strip();
    String register =
        """
        {"op":"register","prescription_id":"$","patient_id":"$","drug_code":"$","fills":1,
         "quantity_per_fill":30,"min_refill_interval_ms":0,"valid_for_ms":3600000}""";
    String claim =
        "{\"op\":\"authorize\",\"prescription_id\":\"$\",\"claim_id\":\"$\",\"quantity\":31}";
    List<List<String>> cases =
        List.of(
            List.of(register, "REGISTERED"),
            List.of(claim, "QUANTITY_EXCEEDED"),
            List.of("{\"op\":\"$\",\"prescription_id\":\"$\"}", "INVALID_ARGUMENT"),
            List.of("{$", "invalid-request"));
    for (List<String> requestAndAnswer : cases) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create("http://" + address + "/v1/requests"))
              .header("Authorization", "Bearer " + token)
              .header("Idempotency-Key", MARKER + requestAndAnswer.getLast())
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      requestAndAnswer.getFirst().replace("$", MARKER)));
      waitForText(() -> cluster.sendRequest(request), requestAndAnswer.getLast());
    }
    checkGateway(cluster, address, token);
  }

  private void checkGateway(InstalledCluster cluster, String address, String token)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + address + "/v1/requests"))
            .header("Authorization", "Bearer " + token)
            .POST(
                HttpRequest.BodyPublishers.ofString("{\"op\":\"get\",\"prescription_id\":\"RX\"}"));
    Path responseFile = directory.resolve("response.json");
    waitForText(
        () -> Files.readString(Files.writeString(responseFile, cluster.sendRequest(request))),
        "NOT_FOUND");
    assertThat(runProgram(directory, launcher, "verify", "--genesis=genesis.json", responseFile))
        .contains("(client-0000)");
    Path verifier = installation.resolve("verifier");
    runProgram(verifier, findProgram("npm"), "ci", "--omit=dev", "--prefer-offline", "--no-audit");
    assertThat(
            runProgram(
                directory, "node", verifier.resolve("src/cli.js"), "genesis.json", responseFile))
        .contains("\"client_name\":\"client-0000\"");
    runProgram(verifier, "rm", "-r", "node_modules");
    waitForText(() -> cluster.readLog("access"), "\"status\":400");
    String metrics = cluster.fetchPage("http://" + address + "/metrics");
    assertThat(metrics)
        .contains("cordon_gateway_request_duration_seconds_bucket")
        .doesNotContain(MARKER);
    lintMetrics(metrics);
  }

  private static void followKillAndStall(Browser browser, InstalledCluster cluster)
      throws Exception {
    cluster.killProcess("d02-h00");
    waitForText(() -> readPage(browser), "purgatory entered: d02-h00");
    waitForText(() -> readPage(browser), "would stop the log. Missing domains: d02.");
    browser.saveScreenshot(Path.of("target/status-page-kill.png"));
    cluster.killProcess("d01-h00");
    waitForText(() -> readPage(browser), "log stalled: d01, d02");
    assertThat(readPage(browser))
        .contains("Not serving.", "the log is stalled", "Missing domains: d01, d02.", "ms so far");
    browser.saveScreenshot(Path.of("target/status-page-stall.png"));
    cluster.startManager(1, Map.of());
    cluster.startManager(2, Map.of());
    waitForText(() -> readPage(browser), "log resumed");
  }

  /** Runs d03-h00 in this process. Once {@code compromised} is set, it signs wrong results. */
  private Manager startCompromisableManager(AtomicBoolean compromised) throws IOException {
    HostDirectory host = HostDirectory.readDirectory(directory.resolve("hosts/d03-h00"));
    Service correct = new PrescriptionService();
    Service service =
        (Service)
            Proxy.newProxyInstance(
                Service.class.getClassLoader(),
                new Class<?>[] {Service.class},
                (_, method, arguments) ->
                    compromised.get() && method.getName().equals("execute")
                        ? new byte[1]
                        : method.invoke(correct, arguments));
    return Manager.startManager(
        host,
        (context, _) -> new Node(context, _ -> Optional.of(service), host.getInitialStates()));
  }

  private void checkMetrics(InstalledCluster cluster) throws Exception {
    List<String> pages = new ArrayList<>();
    for (int host = 0; host < 4; host++) {
      pages.add(cluster.fetchPage(cluster.getUrl(host, "/metrics")));
      for (String path : List.of("/", "/hosts/0", "/objects/0", "/readyz", "/metrics")) {
        assertThat(cluster.fetchPage(cluster.getUrl(host, path)))
            .isNotEmpty()
            .doesNotContain(MARKER, HexFormat.of().formatHex(MARKER.getBytes(UTF_8)));
      }
    }
    assertThat(String.join("", pages))
        .containsPattern("cordon_request_duration_seconds_count [1-9]");
    lintMetrics(pages.getFirst());
  }

  private void lintMetrics(String page) throws Exception {
    Files.writeString(directory.resolve("metrics.txt"), page);
    runProgram(
        directory, "sh", "-c", "\"$0\" check metrics < metrics.txt", findProgram("promtool"));
  }

  /** Reads the open page, which refreshes itself. */
  private static String readPage(Browser browser) {
    return String.join("", browser.listTexts("body"));
  }

  private static CompletableFuture<String> receiveDatagram(EventLoopGroup group, Path socket)
      throws InterruptedException {
    CompletableFuture<String> text = new CompletableFuture<>();
    new Bootstrap()
        .group(group)
        .channel(EpollDomainDatagramChannel.class)
        .handler(
            new SimpleChannelInboundHandler<DomainDatagramPacket>() {
              @Override
              protected void channelRead0(
                  ChannelHandlerContext unused, DomainDatagramPacket packet) {
                text.complete(packet.content().toString(UTF_8));
              }
            })
        .bind(new DomainSocketAddress(socket.toFile()))
        .sync();
    return text;
  }

  private static List<String> findMatches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }

  private static List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(installation)) {
      return files.toList();
    }
  }
}
