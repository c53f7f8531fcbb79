package io.cordon.cli.release;

import static io.cordon.cli.release.InstalledCluster.waitForText;
import static io.cordon.cli.release.Programs.CHECKOUT;
import static io.cordon.cli.release.Programs.findProgram;
import static io.cordon.cli.release.Programs.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.gateway.Json;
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
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Builds the release archive, and uses it outside the checkout. */
@EnabledOnOs(OS.LINUX)
class ReleaseIT {
  private static final String MARKER = "confidential";

  @TempDir static Path root;
  private static Path installation;
  private static Path launcher;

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
  }

  @Test
  void archiveHasItsVersionAndNoTestCodeOrKeys() throws Exception {
    String version = runProgram(directory, launcher, "--version").strip().replace("cordon ", "");
    assertThat(version).matches("\\d+\\.\\d+\\.\\d+(-SNAPSHOT)?");
    assertThat(listFiles().stream().map(file -> file.getFileName().toString()))
        .contains("cordon-manager-" + version + ".jar", "CHANGELOG.md", "CounterService.java")
        .noneMatch(
            Pattern.compile("(adversary|testkit|simulator|fixtures|junit|selenium).*\\.jar|\\.key$")
                .asPredicate());
  }

  @Test
  void readmeLinksEveryPageAndTheArchiveHasTheLinkedPages() throws IOException {
    String readme = Files.readString(installation.resolve("README.md"));
    for (Path file : listFiles()) {
      if (file.toString().endsWith(".md")) {
        for (String link : findMatches("\\]\\(([^)#:]+)[)#]", Files.readString(file))) {
          if (link.matches("(?!.*journal/).*\\.(md|png|yaml)|.*examples/.*")) {
            assertThat(file.resolveSibling(link)).as("a link in %s", file).exists();
          }
        }
        if (file.getParent().endsWith("docs")) {
          assertThat(readme).contains("(docs/" + file.getFileName());
        }
      }
    }
  }

  @Test
  void systemdAcceptsTheUnitAndRatesItsExposureAtMostTwo() throws Exception {
    Path analyzer = findProgram("systemd-analyze");
    Path unit =
        Files.writeString(
            directory.resolve("cordon.service"),
            Files.readString(installation.resolve("systemd/cordon.service"))
                .replace("/opt/cordon/bin/cordon", launcher.toString()));
    assertThat(
            findMatches(
                "(?m)^((?:StateDirectory|ReadWritePaths|ProtectSystem)=.*)",
                Files.readString(unit)))
        .as("the only writable directory, which must not hold the configuration")
        .containsExactly("StateDirectory=cordon/host/data", "ProtectSystem=strict");
    assertThat(runProgram(directory, analyzer, "verify", unit)).doesNotContain("cordon.service");
    runProgram(directory, analyzer, "security", "--offline=true", "--threshold=20", unit);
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
      assertThat(findMatches("(?m)^(\\w+) ", cluster.fetchPage(cluster.getUrl(0, "/metrics"))))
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
  void statusPageFollowsAFailureAndAStallAndLogsHoldNoRequestData() throws Exception {
    try (Browser browser = new Browser();
        InstalledCluster cluster = new InstalledCluster(launcher, directory)) {
      for (int host = 0; host < 4; host++) {
        cluster.startManager(host, Map.of());
      }
      waitForText(() -> readPage(browser, cluster), "Every object has all its members");
      assertThat(browser.evaluateExpression("performance.getEntriesByType('resource').length"))
          .isEqualTo(0L);
      sendMarkedRequests(cluster);
      waitForText(() -> cluster.fetchPage(cluster.getUrl(0, "/metrics")), "cordon_ready 1");

      cluster.stopProcess("d03-h00");
      waitForText(() -> readPage(browser, cluster), "purgatory entered: d03-h00");
      waitForText(() -> readPage(browser, cluster), "No recent block from: d03");
      cluster.stopProcess("d02-h00");
      waitForText(() -> readPage(browser, cluster), "the log is stalled");
      assertThat(readPage(browser, cluster))
          .contains("ms so far")
          .doesNotContain("No recent block");

      assertThat(cluster.readLog("d00-h00").lines().filter(line -> line.contains("purgatory")))
          .anyMatch(
              line ->
                  Json.parseObject(line.getBytes(UTF_8)).path("hosts").asText().equals("d03-h00"));
      for (String name : List.of("d00-h00", "d01-h00", "d02-h00", "d03-h00", "gateway")) {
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
        "--key=clients/client-0000.key",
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
  }

  private static String readPage(Browser browser, InstalledCluster cluster) throws Exception {
    waitForText(() -> cluster.fetchPage(cluster.getUrl(0, "/")), "<html");
    browser.openPage(cluster.getUrl(0, "/"));
    return browser.listTexts("body").getFirst();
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
