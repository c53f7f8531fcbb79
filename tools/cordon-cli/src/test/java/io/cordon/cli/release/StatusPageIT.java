package io.cordon.cli.release;

import static io.cordon.cli.release.InstalledCluster.waitForText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.status.StatusPage;
import io.cordon.node.ActivityReports;
import io.cordon.node.ClusterOverview;
import io.cordon.node.ClusterOverview.Event;
import io.cordon.node.ClusterOverview.EventKind;
import io.cordon.node.ClusterOverview.Recovery;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.replica.RequestSummary;
import io.cordon.replica.proto.HostActivity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens pages as files, without the server's security policy, so only escaping protects them. */
class StatusPageIT {
  private static final long TIME_MS = 1_800_000_000_000L;
  private static final String HOSTILE_NAME =
      "\"'></title><script>window.injected=1</script><img src=x onerror=window.injected=1>&lt;%s";

  @AutoClose private final Browser browser = new Browser();
  @TempDir Path directory;

  private final Membership.Builder membership =
      TestCluster.newBuilder().setDomains(40, 10).build().getRoster().getMembership().toBuilder();

  private String path = "/";
  private List<Integer> missingDomains = List.of();
  private RequestSummary requests =
      new RequestSummary(10_000, 0, 0, Map.of(), new DurationHistogram());

  @Test
  void referenceClusterFitsOneScreenAndMarksEveryFault() throws IOException {
    openPage("juvelin", "", 20);
    browser.saveScreenshot(Path.of("target/status-page-400-hosts.png"));
    assertThat(browser.listTexts("#health").getFirst()).endsWith("refuse requests: 1");
    assertThat(browser.listTexts(".domain")).hasSize(40);
    assertThat(browser.listTexts(".domain .cell")).hasSize(400);
    assertThat(browser.listTexts(".domain .excluded")).hasSize(10);
    assertThat(browser.listTexts(".domain :is(.purgatory, .draining, .down)")).hasSize(3);
    assertThat(browser.listTexts("#objects .cell")).hasSize(300);
    assertThat(browser.listTexts("#objects .degraded")).containsExactly("8");
    assertThat(browser.listTexts("#objects .failed")).containsExactly("9");
    assertThat(browser.listTexts("td"))
        .contains("d39", "d01-h01", "1250 ms", "2027-01-15 08:00:30 (in 30 s)");
    assertThat(
            browser.evaluateExpression(
                "document.querySelector('#objects').getBoundingClientRect().bottom <= innerHeight"))
        .isEqualTo(true);
    assertFitsWindowWidth();
  }

  @Test
  void hostileNamesStayText() throws IOException {
    membership.getDomainsBuilderList().forEach(domain -> domain.setName(HOSTILE_NAME));
    membership.getHostsBuilderList().forEach(host -> host.setName(HOSTILE_NAME));
    openPage(HOSTILE_NAME, HOSTILE_NAME, 20);
    assertThat(browser.evaluateExpression("window.injected")).isNull();
    assertThat(browser.listTexts("script:not([src]), img, [onerror]")).isEmpty();
    assertThat(browser.evaluateExpression("document.title")).isEqualTo("Cordon: " + HOSTILE_NAME);
    assertThat(browser.listTexts("h3")).contains(HOSTILE_NAME);
    assertThat(browser.listTexts("[aria-label='Busiest clients'] td"))
        .containsExactly(HOSTILE_NAME, "~25.0");
    assertThat(browser.listTexts("td")).contains(HOSTILE_NAME);
    assertThat(browser.listTexts("strong")).contains("This host is not ready: " + HOSTILE_NAME);
    assertThat((String) browser.evaluateExpression("document.querySelector('.domain .cell').title"))
        .startsWith(HOSTILE_NAME + ": active");
    assertFitsWindowWidth();
  }

  @Test
  void pageReportsAStallAboveTwoSecondsAndKeepsTheLastState() throws IOException {
    openPage("juvelin", "", 2_000);
    assertThat(browser.listTexts("#health").getFirst()).doesNotContain("stalled");
    openPage("juvelin", "", 2_001);
    assertThat(browser.listTexts("#health").getFirst()).contains("the log is stalled");
    assertThat(browser.listTexts("#objects .cell")).hasSize(300);
  }

  @Test
  void pageWarnsOnlyAtTheLastDomainFailureThatTheLogTolerates() throws IOException {
    for (int missingCount : new int[] {11, 12}) {
      missingDomains = IntStream.range(0, missingCount).boxed().toList();
      openPage("juvelin", "", 20);
      String notices = browser.listTexts("#notices").getFirst();
      assertThat(notices).contains("Missing domains: d00, d01");
      assertThat(notices.contains("would stop the log")).isEqualTo(missingCount == 12);
    }
  }

  @Test
  void everyPageFitsAPhoneAndReportsFailingRequests() throws IOException {
    requests =
        new RequestSummary(
            10_000,
            100,
            85,
            Map.of(RefusalReason.REFUSAL_REASON_OVERLOADED, 80L),
            new DurationHistogram());
    IntStream.range(0, 15)
        .forEach(index -> requests.latency().addDuration(index == 0 ? 6_000 : 120));
    browser.emulatePhone();
    for (String pagePath : List.of("/hosts/11", "/objects/9", "/")) {
      path = pagePath;
      openPage("juvelin", "", 20);
      browser.saveScreenshot(Path.of("target/status-page-phone" + path.replace('/', '-') + ".png"));
      assertThat(browser.evaluateExpression("document.documentElement.scrollWidth"))
          .isEqualTo(Browser.PHONE_WIDTH);
      assertThat(browser.listTexts("strong"))
          .contains("85% of the 100 requests to this host in the last 10 s failed.");
    }
    assertThat(browser.listTexts("dd"))
        .containsExactly("10.0/s", "8.5/s", "8.0/s", "≤ 150 ms", "> 5000 ms");
  }

  @Test
  void aLongClientNameLeavesItsRateOnAPhoneScreen() throws IOException {
    membership.getHostsBuilder(0).setName("p".repeat(56));
    browser.emulatePhone();
    openPage("juvelin", "", 20);
    assertThat(
            browser.evaluateExpression(
                "document.querySelector(\"[aria-label='Busiest clients'] td:last-child\").getBoundingClientRect().right <= innerWidth"))
        .isEqualTo(true);
  }

  @Test
  void anOpenPageFollowsItsManagerFromTheStartToTheStop() throws Exception {
    String startPage = new StatusPage("juvelin", "a").renderUnavailablePage("recovering");
    String row = "<tr><td><a href=/hosts/%d>host</a>";
    AtomicReference<String> body = new AtomicReference<>("");
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean isScript = exchange.getRequestURI().getPath().equals("/status.js");
          String text = body.get();
          exchange
              .getResponseHeaders()
              .set("Content-Type", isScript ? "text/javascript" : "text/html");
          exchange.sendResponseHeaders(isScript || !text.isEmpty() ? 200 : 503, 0);
          exchange
              .getResponseBody()
              .write((isScript ? StatusPage.SCRIPT : startPage + text).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      browser.openPage("http://127.0.0.1:" + server.getAddress().getPort());
      body.set("<section><table>" + row.formatted(1) + row.formatted(2) + row.formatted(3));
      waitForText(() -> "links: " + browser.listTexts("a").size(), "links: 3");

      browser.evaluateExpression("document.links[1].focus()");
      body.set("<section><table>" + row.formatted(2) + row.formatted(3));
      waitForText(() -> "links: " + browser.listTexts("a").size(), "links: 2");
      assertThat(browser.evaluateExpression("document.activeElement.pathname"))
          .isEqualTo("/hosts/2");
    } finally {
      server.stop(0);
    }
    waitForText(() -> browser.listTexts("#health").getFirst(), "does not answer. The page");
    assertThat(
            browser.evaluateExpression(
                "getComputedStyle(document.querySelector('section')).filter"))
        .isEqualTo("grayscale(1)");
  }

  private void assertFitsWindowWidth() {
    assertThat(browser.evaluateExpression("document.documentElement.scrollWidth <= innerWidth"))
        .isEqualTo(true);
  }

  private void openPage(String clusterName, String notReadyReason, long commitAgeMs)
      throws IOException {
    membership
        .getDomainsBuilder(39)
        .getExclusionBuilder()
        .setLogTimeMs(TIME_MS)
        .addAllCorroborators(
            IntStream.range(0, 14)
                .mapToObj(domain -> Corroborator.newBuilder().setDomain(domain).build())
                .toList());
    List<String> excludedNames = List.of(membership.getDomains(39).getName());
    ClusterOverview overview =
        new ClusterOverview(
            new Roster(membership.build()),
            GlobalState.newBuilder()
                .addPurgatory(
                    PurgatoryEntry.newBuilder()
                        .setHost(11)
                        .setStartTimeMs(TIME_MS)
                        .setEndActiveMs(31_000))
                .addDrainingHosts(52)
                .addDownHosts(93)
                .build(),
            IntStream.range(0, 300).mapToObj(StatusPageIT::createGroup).toList(),
            HostStatus.newBuilder().setLogTimeMs(TIME_MS).setNotReadyReason(notReadyReason).build(),
            commitAgeMs,
            /* maxCommitAgeMs= */ 2_000,
            /* historyConfirmed= */ true,
            /* activeTimeMs= */ 1_000,
            missingDomains,
            /* inGracePeriod= */ false,
            requests,
            List.of(new Event(TIME_MS, EventKind.DOMAIN_EXCLUDED, excludedNames)),
            List.of(new Recovery(TIME_MS, 1250, true, excludedNames, 52)),
            createActivityReports());
    String html =
        new StatusPage(clusterName, membership.getHosts(0).getName())
            .renderPage(overview, path)
            .orElseThrow();
    browser.openPage(
        Files.writeString(Files.createTempFile(directory, "page", ".html"), html)
            .toUri()
            .toString());
  }

  /** Object 5 has 25 requests/s of one client, which has the name of host 0. */
  private ActivityReports createActivityReports() {
    HostActivity.Builder report = HostActivity.newBuilder().addClients(3);
    report.addObjectsBuilder().setObject(5).setRequestCount(250).addClientRequestCounts(250);
    return new ActivityReports(
        Parameters.newBuilder().setCopyCount(7).build(),
        _ -> Optional.of(membership.getHosts(0).getName()),
        Map.of(35, report.build().toByteString()));
  }

  /** Object 8 has exactly a quorum, and object 9 one member less. */
  private static Group createGroup(int object) {
    View.Builder view = View.newBuilder().setShard(object).setReplicaCount(7);
    int memberCount = object == 8 ? 5 : object == 9 ? 4 : 7;
    for (int index = 0; index < memberCount; index++) {
      view.addMembers(Member.newBuilder().setHost((object * 7 + index * 11) % 390));
    }
    return Group.newBuilder().setView(view).build();
  }
}
