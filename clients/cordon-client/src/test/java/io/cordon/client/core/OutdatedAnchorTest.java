package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.protocol.proto.AuditResult;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The client knows only an epoch of 13 domains, in which f is 4 and eight domains end the epoch.
 * Hosts 0 to 6 continue that epoch, which f tolerates once the cluster has 22 domains.
 */
class OutdatedAnchorTest {
  private static final int HOSTILE_HOST_COUNT = 7;

  private final ScriptedHosts hosts = new ScriptedHosts(/* objectCount= */ 1, /* seed= */ 1);

  @Test
  void forkOfTheKnownEpochGetsNoRequestWhileTheOtherDomainsAreUnreachable() {
    silenceHosts(HOSTILE_HOST_COUNT);

    assertThat(hosts.runRequest().outcome())
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).contains("latest epoch"));
    assertThat(hosts.requestHosts).isEmpty();
  }

  @Test
  void domainsThatReportALaterEpochDoNotConfirm() {
    silenceHosts(HOSTILE_HOST_COUNT);
    answerPings(/* epoch= */ 1, hosts.getWallTimeMs());

    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void domainsThatStoppedFollowingTheLogDoNotConfirm() {
    silenceHosts(HOSTILE_HOST_COUNT);
    answerPings(/* epoch= */ 0, hosts.getWallTimeMs() - EpochConfirmation.REPORT_LIFETIME_MS - 1);

    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void clientLearnsTheLaterEpochBeforeItsFirstRequest() {
    ScriptedAuthority fork = new ScriptedAuthority(hosts.cluster);
    hosts.authority.moveHost(12, 9_000, hosts.getWallTimeMs());
    for (int host = 0; host < HOSTILE_HOST_COUNT; host++) {
      hosts.stateBehaviors.put(host, () -> fork.certifyState(hosts.getWallTimeMs()));
      hosts.auditBehaviors.put(host, _ -> createPingReply(0, hosts.getWallTimeMs()));
    }

    Outcome.Certified outcome = (Outcome.Certified) hosts.runRequest().outcome();

    assertThat(outcome.state().getRoster().getEpoch()).isOne();
  }

  @Test
  void runningClientStopsWhenItsConfirmationExpires() {
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
    silenceHosts(HOSTILE_HOST_COUNT);

    hosts.scheduler.runForMs(EpochConfirmation.REPORT_LIFETIME_MS + 1_000);

    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void fSilentDomainsAndOneMoreDelayTheFirstRequestByOneRoundTrip() {
    silenceHosts(HOSTILE_HOST_COUNT + 1);
    assertThat(hosts.scheduler.runUntil(() -> hosts.core.getState() != null, 1_000)).isTrue();

    ScriptedHosts.Completion completion = hosts.runRequest();

    assertThat(completion.outcome()).isInstanceOf(Outcome.Certified.class);
    assertThat(completion.latencyMs()).isLessThan(ScriptedHosts.LATENCY_MS + 20);
  }

  @Test
  void periodicStateQueriesRenewTheConfirmationWithoutPings() {
    hosts.scheduler.runForMs(1_000);
    int pingCount = hosts.pingCount;

    hosts.scheduler.runForMs(EpochConfirmation.REPORT_LIFETIME_MS + 1_000);

    assertThat(hosts.pingCount).isEqualTo(pingCount).isEqualTo(12);
    assertThat(hosts.core.findNotReadyReason()).isNull();
  }

  private void silenceHosts(int firstHost) {
    IntStream.range(firstHost, 13)
        .forEach(
            host -> {
              hosts.stateBehaviors.put(host, () -> null);
              hosts.auditBehaviors.put(host, _ -> null);
            });
  }

  private void answerPings(long epoch, long logTimeMs) {
    IntStream.range(HOSTILE_HOST_COUNT, 13)
        .forEach(host -> hosts.auditBehaviors.put(host, _ -> createPingReply(epoch, logTimeMs)));
  }

  private static ScriptedHosts.Reply createPingReply(long epoch, long logTimeMs) {
    return ScriptedHosts.createAuditReply(
        AuditResult.newBuilder().setEpoch(epoch).setLogTimeMs(logTimeMs));
  }
}
