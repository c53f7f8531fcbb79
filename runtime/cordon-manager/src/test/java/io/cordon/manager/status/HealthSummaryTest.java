package io.cordon.manager.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.ActivityReports;
import io.cordon.node.ClusterOverview;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.replica.RequestSummary;
import io.cordon.replica.proto.HostActivity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seven domains, and one group in the first five. */
class HealthSummaryTest {
  private static final String GREEN_BANNER = "id=\"health\" class=\"healthy\"";

  private final DurationHistogram latency = new DurationHistogram();
  private final GlobalState.Builder globalState = GlobalState.newBuilder();
  private final Parameters.Builder parameters = Parameters.newBuilder().setCopyCount(5);
  private final Map<Integer, ByteString> reportsByHost = new HashMap<>();
  private final TestCluster.Builder clusterBuilder = TestCluster.newBuilder();
  private int hostsPerDomain = 1;
  private boolean inGracePeriod;

  @Test
  void theBannerIsGreenOnlyWithAllCopies() {
    assertThat(renderPage(List.of(), 0)).contains(GREEN_BANNER);
    parameters.setCopyCount(7);
    assertThat(renderPage(List.of(), 0)).contains("a complete copy: 1", "0 complete, 1 degraded");
  }

  @Test
  void noObjectIsGreenWhileTheLogIsStalled() {
    hostsPerDomain = 2;
    assertThat(renderPage(List.of(), 0)).contains("cell healthy");
    assertThat(renderPage(List.of(4, 5, 6), 0)).doesNotContain("cell healthy");
  }

  @Test
  void unreachableMembersDoNotCountTowardAQuorum() {
    assertThat(renderPage(List.of(0), 0)).contains(">Serving. ", "0 without a quorum");
    assertThat(renderPage(List.of(0, 1), 0)).contains(">Not serving. ", "1 without a quorum");
    globalState.addDownHosts(1);
    assertThat(renderPage(List.of(0), 0)).contains(">Not serving. ", "1 without a quorum");
  }

  @Test
  void logWithoutAQuorumIsReportedBeforeTheStall() {
    assertThat(renderPage(List.of(5, 6), 0)).contains(">Serving. ");
    assertThat(renderPage(List.of(4, 5, 6), 0)).contains(">Not serving. Too few domains");
  }

  @Test
  void failedAttemptsAloneAreNoOutage() {
    assertThat(renderPage(List.of(), 60)).contains("60% of the 100").doesNotContain("Not serving");
  }

  @Test
  void failuresAtOtherHostsDecideTheBannerAndRedNeedsMoreThanFDomains() {
    addReport(3, /* failedCount= */ 4);
    assertThat(renderPage(List.of(), 0)).contains(GREEN_BANNER);
    addReport(3, /* failedCount= */ 60);
    addReport(4, /* failedCount= */ 60);
    assertThat(renderPage(List.of(), 0))
        .contains(">Serving. Hosts that report 5% or more failed attempts: d03-h00, d04-h00.");
    addReport(5, /* failedCount= */ 60);
    assertThat(renderPage(List.of(), 0))
        .contains("class=\"failed\"", ">Attempts fail throughout the cluster. ");
  }

  @Test
  void eachSiteSaysWhetherTheLogSurvivesItsLoss() {
    clusterBuilder.customizeGenesis(
        genesis ->
            genesis
                .getMembershipBuilder()
                .getDomainsBuilderList()
                .subList(0, 2)
                .forEach(domain -> domain.setSite("oslo")));
    assertThat(renderPage(List.of(), 0)).contains(">oslo<", ">2 of 2<", ">continues<");
    assertThat(renderPage(List.of(6), 0)).contains(">stops<");
    assertThat(renderPage(List.of(0), 0)).contains(">1 of 2<", ">continues<");
  }

  @Test
  void unconfirmedTimeIsAnOutage() {
    globalState.setTimeUnconfirmed(true);
    assertThat(renderPage(List.of(), 0)).contains(">Not serving. ");
  }

  @Test
  void hostsThatMayNotHaveStartedAreNotReportedAsServing() {
    inGracePeriod = true;
    assertThat(renderPage(List.of(), 0)).contains(">Serving. ");
    hostsPerDomain = 2;
    assertThat(renderPage(List.of(6), 0)).contains(">Starting. ");
    assertThat(renderPage(List.of(4, 5, 6), 0)).contains(">Not serving. ");
    inGracePeriod = false;
    assertThat(renderPage(List.of(), 0)).contains(">Serving. ");
  }

  @Test
  void hostsOfMissingDomainsAreNotShownAsActive() {
    assertThat(renderPage(List.of(), 0)).contains("d06-h00: active");
    assertThat(renderPage(List.of(4, 5, 6), 0)).doesNotContain("d06-h00: active");
  }

  @Test
  void aHostInPurgatoryIsANotice() {
    globalState.addPurgatoryBuilder().setHost(6);
    assertThat(renderPage(List.of(), 0)).doesNotContain(GREEN_BANNER);
  }

  @Test
  void aLatencyOfSecondsIsANotice() {
    IntStream.range(0, 100).forEach(_ -> latency.addDuration(6_000));
    assertThat(renderPage(List.of(), 0)).doesNotContain(GREEN_BANNER);
  }

  private void addReport(int host, int failedCount) {
    reportsByHost.put(
        host,
        HostActivity.newBuilder()
            .setAttemptCount(100)
            .setFailedAttemptCount(failedCount)
            .build()
            .toByteString());
  }

  private String renderPage(List<Integer> missingDomains, int failedCount) {
    View.Builder view = View.newBuilder().setReplicaCount(5);
    IntStream.range(0, 5).forEach(host -> view.addMembersBuilder().setHost(host).setDomain(host));
    ClusterOverview overview =
        new ClusterOverview(
            clusterBuilder.setDomains(7, hostsPerDomain).build().getRoster(),
            globalState.build(),
            List.of(Group.newBuilder().setView(view).build()),
            HostStatus.getDefaultInstance(),
            /* commitAgeMs= */ 20,
            /* maxCommitAgeMs= */ 2_000,
            /* historyConfirmed= */ true,
            /* activeTimeMs= */ 1_000,
            missingDomains,
            inGracePeriod,
            new RequestSummary(10_000, 100, failedCount, Map.of(), latency),
            List.of(),
            List.of(),
            new ActivityReports(parameters.build(), _ -> Optional.empty(), reportsByHost));
    return new StatusPage("cluster", "host").renderPage(overview, "/").orElseThrow();
  }
}
