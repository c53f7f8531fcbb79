package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.client.RevokedReceipt;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts 0 to 4 sign every receipt, and hosts 5 and 6 are the other members. */
class ReceiptAuditorTest {
  private final ScriptedHosts hosts = new ScriptedHosts(1, 1);
  private final List<RevokedReceipt> revoked = new ArrayList<>();

  @BeforeEach
  void setListener() {
    hosts.core.getAuditor().setListener(revoked::add);
  }

  @Test
  void aReceiptThatOneMemberContestsIsRevokedOnlyWhenAllItsSignersAreExcluded() {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    Outcome.Certified outcome = (Outcome.Certified) hosts.runRequest().outcome();
    excludeDomains(0, 4);
    assertThat(hosts.samples)
        .hasSizeBetween(1, 8)
        .allMatch(sample -> sample.getSignaturesCount() == 5 && !sample.hasResult());
    assertThat(revoked).isEmpty();

    excludeDomains(4, 5);
    assertThat(revoked)
        .extracting(RevokedReceipt::requestId)
        .containsExactly(outcome.request().getRequest().getRequestId());
  }

  @ParameterizedTest
  @CsvSource({"-1000, 7", "200, 0"})
  void aSampleNamesOnlyAProcessThatStartedBeforeTheRequestEvenIfTheReceiptIsDelayed(
      long startOffsetMs, long expectedProcessId) {
    long startMs = hosts.scheduler.getTimeMs() + startOffsetMs;
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, 2_000));
    hosts.auditBehaviors.put(
        6,
        digests ->
            ScriptedHosts.createAuditReply(
                AuditResult.newBuilder()
                    .addAllUnconfirmedDigests(digests)
                    .setProcessId(7)
                    .setUptimeMs(hosts.scheduler.getTimeMs() - startMs)));
    hosts.runRequest();
    hosts.scheduler.runForMs(5_000);
    assertThat(hosts.sampleProcessIds).containsOnly(expectedProcessId);
  }

  @Test
  void anUnconfirmedReceiptIsRevokedByAnExclusionLongAfterItsAudit() {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    hosts.scheduler.runForMs(120_000);
    excludeDomains(0, 4);
    assertThat(revoked).isEmpty();
    excludeDomains(4, 5);
    assertThat(revoked).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {27_000, 120_000})
  void anAuditStartsAgainAfterAStallOfTheLog(long stallMs) {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    IntStream.range(0, 13).forEach(host -> hosts.stateBehaviors.put(host, () -> null));
    hosts.scheduler.runForMs(stallMs);
    hosts.stateBehaviors.clear();
    hosts.samples.clear();
    hosts.scheduler.runForMs(120_000);
    assertThat(hosts.samples).hasSizeBetween(6, 12);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 120_000})
  void anExclusionAlarmRevokesAReceiptWithAnExcludedSigner(long delayMs) {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    excludeDomains(0, 4);
    hosts.scheduler.runForMs(delayMs);
    setExclusionAlarm(true);

    assertThat(revoked).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExclusionStillCountsAfterAReadmissionOrRemoval(boolean removed) {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    hosts.authority.excludeDomain(0, List.of(), hosts.getWallTimeMs());
    hosts.authority.resetDomain(0, removed, hosts.getWallTimeMs());
    excludeDomains(1, 5);

    assertThat(revoked).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, false, 0", "0, true, 1", "4, false, 1"})
  void removedSignersCountOnlyAfterAnExclusionOrAnAlarm(
      int excludedCount, boolean alarm, int expectedCount) {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    excludeDomains(0, excludedCount);
    setExclusionAlarm(alarm);
    setExclusionAlarm(false);
    assertThat(revoked).isEmpty();
    IntStream.range(excludedCount, 5)
        .forEach(domain -> hosts.authority.resetDomain(domain, true, hosts.getWallTimeMs()));
    hosts.scheduler.runForMs(5_000);

    assertThat(revoked).hasSize(expectedCount);
  }

  @Test
  void aConfirmedReceiptOutlastsTheExclusionOfItsSigners() {
    hosts.runRequest();
    hosts.scheduler.runForMs(1_000);
    excludeDomains(0, 5);
    assertThat(hosts.auditedHosts).containsExactly(5, 6);
    assertThat(revoked).isEmpty();
  }

  @Test
  void aSilentMemberIsAskedAgainWithBackoffUntilTheAuditExpires() {
    hosts.auditBehaviors.put(6, _ -> null);
    hosts.runRequest();
    hosts.scheduler.runForMs(120_000);
    assertThat(hosts.auditedHosts).containsOnlyOnce(5).hasSizeBetween(6, 12);
  }

  @Test
  void closingShowsTheLastReceiptToAMemberThatContestsIt() {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    List<Receipt> sentBeforeClose = new ArrayList<>();
    hosts.core.getAuditor().finishAudits(() -> sentBeforeClose.addAll(hosts.samples));
    hosts.scheduler.runForMs(400);
    assertThat(sentBeforeClose).isNotEmpty();
  }

  @Test
  void closingEndsOnceWithTheLastConfirmation() {
    hosts.runRequest();
    List<Long> delaysMs = new ArrayList<>();
    long startMs = hosts.scheduler.getTimeMs();
    hosts.core.getAuditor().finishAudits(() -> delaysMs.add(hosts.scheduler.getTimeMs() - startMs));
    hosts.scheduler.runForMs(400);
    assertThat(hosts.auditedHosts).containsExactlyInAnyOrder(5, 6);
    assertThat(delaysMs).singleElement().matches(delayMs -> delayMs > 0 && delayMs < 20);
  }

  @Test
  void waitingForAuditsLastsUntilAContestedReceiptIsRevoked() {
    hosts.auditBehaviors.put(6, ReceiptAuditorTest::contestHeaders);
    hosts.runRequest();
    List<RevokedReceipt> revokedAtEnd = new ArrayList<>();
    hosts.core.getAuditor().awaitAudits(() -> revokedAtEnd.addAll(revoked));
    hosts.scheduler.runForMs(5_000);
    excludeDomains(0, 5);
    assertThat(revokedAtEnd).hasSize(1);
  }

  @Test
  void aReceiptForAHeightThatWasCertifiedBeforeTheRequestIsRefused() {
    hosts.authority.setHeadHeight(1);
    assertThat(hosts.runRequest().outcome())
        .isInstanceOfSatisfying(
            Outcome.Unknown.class,
            unknown ->
                assertThat(unknown.reason()).contains("not above the earlier certified head"));
  }

  @Test
  void aReceiptThatArrivesAfterItsHeightIsCertifiedIsAccepted() {
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, 4_500));
    hosts.scheduler.scheduleMs(100, () -> hosts.authority.setHeadHeight(1));
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
  }

  private static ScriptedHosts.Reply contestHeaders(List<ByteString> digests) {
    return ScriptedHosts.createAuditReply(
        AuditResult.newBuilder().addAllUnconfirmedDigests(digests));
  }

  private void setExclusionAlarm(boolean alarm) {
    hosts.authority.setGlobalState(GlobalState.newBuilder().setExclusionAlarm(alarm).build());
    hosts.scheduler.runForMs(5_000);
  }

  private void excludeDomains(int firstDomain, int endDomain) {
    IntStream.range(firstDomain, endDomain)
        .forEach(domain -> hosts.authority.excludeDomain(domain, List.of(), hosts.getWallTimeMs()));
    hosts.scheduler.runForMs(5_000);
  }
}
