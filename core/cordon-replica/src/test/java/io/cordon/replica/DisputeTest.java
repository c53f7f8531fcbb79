package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.evidence.Verdict;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongRoot;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class DisputeTest {
  private static final ByteString WRONG_DIGEST = ByteString.copyFrom(new byte[32]);

  private final ReplicaHarness harness = new ReplicaHarness(7);

  @Test
  void proposerProvesAWrongResultAndStillReturnsTheRightOne() {
    long count = harness.runLoad(0, 1_500);
    harness.lyingHosts.add(6);
    assertThat(harness.incrementCounter(0)).isEqualTo(count + 1);
    harness.cluster.runForMs(50);
    assertThat(harness.verifyAccusations(0)).extracting(Verdict::accusedHost).containsExactly(6);
  }

  @Test
  void lieThatOnlyACheckpointRevealsIsProvenFromTheCheckpointBefore() {
    harness.runLoad(0, 1_500);
    harness.blockChannel(6, Channel.REPLICA);
    harness.lyingHosts.add(6);
    harness.runLoad(0, 1_000);
    assertThat(harness.verifyAccusations(3)).extracting(Verdict::accusedHost).containsOnly(6);
    assertThat(getEvidence(3).getWrongExecution().hasDisputedReport()).isTrue();
  }

  @Test
  void receiptWithAWrongPreviousRootIsProvenFromAReportThroughoutTheAuditWindow() {
    harness.runLoad(0, 21_500);
    SignedHeader wrong =
        harness.signHeader(6, getNextHeader().setPreviousStateRoot(WRONG_DIGEST).build());
    harness.runLoad(0, Limits.AUDIT_WINDOW_MS - 500);
    harness.sendSample(1, createReceipt(wrong), /* processId= */ 0);
    assertAccused(1, 6, Evidence.KindCase.WRONG_EXECUTION);
    assertThat(getEvidence(1).getWrongExecution().getStartRecord().hasReport()).isTrue();
  }

  @Test
  void aCandidateProvesAReceiptThroughoutTheAuditWindow() {
    harness.log.filter = (_, payload) -> payload.getJoinsCount() == 0;
    harness.group.addCandidate(7);
    harness.runLoad(0, 6_500);
    SignedHeader wrong =
        harness.signHeader(6, getNextHeader().setResultsRoot(WRONG_DIGEST).build());
    harness.runLoad(0, Limits.AUDIT_WINDOW_MS - 500);

    harness.sendSample(7, createReceipt(wrong), /* processId= */ 0);

    assertAccused(7, 6, Evidence.KindCase.WRONG_EXECUTION);
  }

  @Test
  void wrongHeaderInAClientSampleIsProven() {
    harness.runLoad(0, 500);
    SignedHeader wrong =
        harness.signHeader(6, getNextHeader().setResultsRoot(WRONG_DIGEST).build());
    harness.sendSample(1, createReceipt(wrong), /* processId= */ 0);
    assertAccused(1, 6, Evidence.KindCase.WRONG_EXECUTION);
  }

  @Test
  void verificationThatOutlastsItsCopyStartsNoProof() {
    harness.runLoad(0, 1_500);
    ResultHeader wrong = getNextHeader().setResultsRoot(WRONG_DIGEST).build();
    harness.cluster.runForMs(100);
    harness.getHost(4).setComputeLatency(Latency.ofMs(3_000, 3_000));
    harness.sendMessage(
        6,
        4,
        Channel.REPLICA,
        ReplicaMessage.newBuilder().addHeaders(harness.signHeader(6, wrong)).build());
    harness.cluster.runForMs(10);
    harness.getHost(4).setComputeLatency(Latency.ofMs(1, 1));
    harness.removeMember(4);
    harness.runLoad(0, 1_000);
    harness.waitUntil(() -> harness.getReplicas(4).getStatuses().isEmpty(), 1_000);
    harness.cluster.runForMs(5_000);
    assertThat(harness.testCluster.getIdentity().getSanctionVerificationCount()).isOne();
    assertThat(harness.accusations).isEmpty();
  }

  @Test
  void headerWithAnotherOrderIsProvenAgainstTheCertifiedHead() {
    harness.runLoad(0, 500);
    sendHeader(6, harness.signHeader(6, getNextHeader().setOrderHash(WRONG_DIGEST).build()));
    assertAccused(0, 6, Evidence.KindCase.ORDER_CONTRADICTION);
  }

  /** The relay ends the accusation if the new epoch retires an attester of its certificate. */
  @Test
  void aWrongOrderIsProvenAgainIfAnEpochEndsItsAccusation() {
    harness.keepsAccusationsOpen = true;
    harness.runLoad(0, 500);
    sendHeader(6, harness.signHeader(6, getNextHeader().setOrderHash(WRONG_DIGEST).build()));
    assertAccused(0, 6, Evidence.KindCase.ORDER_CONTRADICTION);
    harness.cluster.runForMs(10_000);

    harness.log.membership =
        harness.testCluster.getRoster().getMembership().toBuilder().setEpoch(1).build();
    harness.runLoad(0, 200);
    harness.accusations.clear();

    assertAccused(0, 6, Evidence.KindCase.ORDER_CONTRADICTION);
  }

  @Test
  void receiptFromBeforeTheProcessStartedIsNotComparedWithTheOrder() throws Exception {
    long earlierProcessId = harness.queryProcessId(1);
    harness.runLoad(0, 500);
    harness.getHost(1).crash();
    harness.getHost(1).restart();
    harness.runLoad(0, 500);
    Receipt receipt =
        createReceipt(harness.signHeader(6, getNextHeader().setOrderHash(WRONG_DIGEST).build()));
    harness.sendSample(1, receipt, /* processId= */ 0);
    harness.sendSample(1, receipt, earlierProcessId);
    harness.cluster.runForMs(1_000);
    assertThat(harness.accusations).isEmpty();
    harness.sendSample(1, receipt, harness.queryProcessId(1));
    assertAccused(1, 6, Evidence.KindCase.ORDER_CONTRADICTION);
  }

  @Test
  void newMemberThatLiesInItsFirstHeaderIsProvenFromItsJoin() {
    harness.runLoad(0, 500);
    harness.removeMember(6);
    harness.group.addCandidate(7);
    harness.waitForJoin(7, 400);

    sendHeader(
        7, harness.signHeader(7, getNextHeader().setPreviousStateRoot(WRONG_DIGEST).build()));

    assertAccused(0, 7, Evidence.KindCase.WRONG_EXECUTION);
    assertThat(getEvidence(0).getWrongExecution().getStartRecord().getJoin())
        .isEqualTo(harness.group.joins.getFirst());
  }

  @Test
  void candidateNamesNoOrderHashBeforeTheLogHasBoundItsCopy() {
    harness.runLoad(0, 500);
    harness.removeMember(6);
    List<Join> joins = new ArrayList<>();
    harness.log.filter = (_, payload) -> !joins.addAll(payload.getJoinsList());

    harness.group.addCandidate(7);
    harness.cluster.runForMs(2_000);

    assertThat(joins).isNotEmpty().allMatch(join -> join.getCheckpointOrderHash().isEmpty());
  }

  @Test
  void unprovableHeaderOfAnOldHeightDoesNotShieldALaterLie() {
    ResultHeader decoy = getNextHeader().setPreviousStateRoot(WRONG_DIGEST).build();
    harness.runLoad(0, 5_000);
    var unsigned = List.of(new ResultHeaders.Unsigned(/* replicaId= */ 999, decoy));
    sendHeader(
        6,
        ResultHeaders.signHeaders(harness.testCluster.createHostSigner(6), 6, unsigned).getFirst());
    harness.cluster.runForMs(50);
    sendHeader(
        6, harness.signHeader(6, getNextHeader().setPreviousStateRoot(WRONG_DIGEST).build()));
    harness.waitUntil(() -> !harness.accusations.isEmpty(), 1_000);
    assertThat(harness.verifyAccusations(0)).extracting(Verdict::accusedHost).containsOnly(6);
  }

  /** Until then it can be a correct header of a history that a rollback has lost. */
  @Test
  void aHeaderOfALaterViewIsProvenOnlyOnceTheShardHasThatView() {
    sendHeader(6, harness.signHeader(6, getNextHeader().setView(1).build()));
    harness.runLoad(0, 2_000);
    assertThat(harness.accusations).isEmpty();

    harness.removeMember(5);

    assertAccused(0, 6, Evidence.KindCase.ORDER_CONTRADICTION);
  }

  @Test
  void aHeaderOfALaterViewHidesNoWrongOrder() {
    ResultHeader header = getNextHeader().build();
    sendHeader(6, harness.signHeader(6, header.toBuilder().setView(1).build()));
    harness.cluster.runForMs(200);
    assertThat(harness.accusations).isEmpty();

    sendHeader(6, harness.signHeader(6, header.toBuilder().setOrderHash(WRONG_DIGEST).build()));

    assertAccused(0, 6, Evidence.KindCase.ORDER_CONTRADICTION);
  }

  @Test
  void floodOfForgedHeadersAccusesNobodyAndCostsBoundedWork() {
    ResultHeader header = getNextHeader().build();
    harness.cluster.runForMs(500);
    ReplicaMessage.Builder flood = ReplicaMessage.newBuilder();
    for (int i = 0; i < 5_000; i++) {
      SignedHeader.Builder forged = harness.signHeader(6, header).toBuilder();
      forged.getHeaderBuilder().setView(i + 1).setHeight(i % 2 == 0 ? 1 : i + 2);
      flood.addHeaders(forged);
    }
    long verificationCount = harness.testCluster.getIdentity().getVerificationCount();
    for (int start = 0; start < flood.getHeadersCount(); start += 1_000) {
      ReplicaMessage.Builder frame =
          ReplicaMessage.newBuilder()
              .addAllHeaders(flood.getHeadersList().subList(start, start + 1_000));
      harness.sendMessage(6, 0, Channel.REPLICA, frame.build());
    }
    harness.cluster.runForMs(500);
    assertThat(harness.testCluster.getIdentity().getVerificationCount() - verificationCount)
        .isBetween(1L, 64L);
    assertThat(harness.getMetric(0, "replica_waiting_headers")).isEqualTo(256);
    assertThat(harness.accusations).isEmpty();
    assertThat(harness.incrementCounter(0)).isEqualTo(2);
  }

  @Test
  void capturedGroupIsProvenWrongAndRestoredFromItsOneCorrectMember() {
    Checkpoint agreed = captureGroup();
    Checkpoint wrong = harness.group.checkpoints.get(harness.group.checkpoints.indexOf(agreed) + 1);
    WrongRoot wrongRoot =
        listWrongRoots().stream()
            .filter(r -> r.getStartHeight() == agreed.getHeight())
            .findFirst()
            .orElseThrow();
    assertThat(wrongRoot.getHeight()).isEqualTo(wrong.getHeight());
    assertThat(wrongRoot.getStateRoot()).isEqualTo(wrong.getStateRoot());
    assertThat(harness.getStatus(0).getPhase()).isEqualTo("disputing");
    assertRestored(agreed, harness.runLoad(1, 20_000) / 1000);
  }

  @Test
  void correctMemberOfACapturedGroupResumesItsDisputeAfterARestart() {
    Checkpoint agreed = captureGroup();
    long lieCount = harness.runLoad(1, 20_000) / 1000;
    harness.getHost(0).crash();
    harness.accusations.clear();
    harness.getHost(0).restart();
    harness.cluster.runForMs(500);
    assertThat(listWrongRoots()).extracting(WrongRoot::getStartHeight).contains(agreed.getHeight());
    assertRestored(agreed, lieCount);
  }

  /** Makes hosts 1 to 6 certify a wrong checkpoint, and returns the last right one. */
  private Checkpoint captureGroup() {
    harness.runLoad(1, 1_500);
    Checkpoint agreed = harness.group.checkpoints.getLast();
    // The log keeps the settled checkpoint listed during a dispute.
    harness.group.listedCheckpointCount = Integer.MAX_VALUE;
    harness.lyingHosts.addAll(List.of(1, 2, 3, 4, 5, 6));
    harness.runLoad(1, 1_000);
    return agreed;
  }

  private void assertRestored(Checkpoint agreed, long lieCount) {
    harness.group.checkpoints.removeIf(checkpoint -> checkpoint.getHeight() > agreed.getHeight());
    for (int host = 1; host < 7; host++) {
      harness.removeMember(host);
      harness.getHost(host).crash();
      harness.getHost(host).eraseDisk();
    }
    harness.lyingHosts.clear();
    harness.getHost(6).restart();
    harness.cluster.runForMs(100);
    List.of(6, 7, 8, 9).forEach(harness.group::addCandidate);
    List.of(6, 7, 8, 9).forEach(host -> harness.waitForJoin(host, 2_000));
    // 75 increments precede the first lie, and each lie added 1000 in place of 1.
    assertThat(harness.incrementCounter(7)).isEqualTo(75 + lieCount + 1);
  }

  private List<WrongRoot> listWrongRoots() {
    return harness.verifyAccusations(0).stream()
        .map(Verdict::wrongRoot)
        .filter(Objects::nonNull)
        .toList();
  }

  private ResultHeader.Builder getNextHeader() {
    return harness.waitForReceipt(harness.sendIncrement(0)).getHeader().toBuilder();
  }

  private void sendHeader(int sender, SignedHeader header) {
    harness.sendMessage(
        sender, 0, Channel.REPLICA, ReplicaMessage.newBuilder().addHeaders(header).build());
  }

  private Evidence getEvidence(int accuser) {
    return harness.accusations.stream()
        .filter(accusation -> accusation.accuser() == accuser)
        .findFirst()
        .orElseThrow()
        .evidence();
  }

  private void assertAccused(int accuser, int accused, Evidence.KindCase kind) {
    harness.waitUntil(() -> !harness.accusations.isEmpty(), 1_000);
    assertThat(harness.verifyAccusations(accuser))
        .extracting(Verdict::accusedHost)
        .containsExactly(accused);
    assertThat(getEvidence(accuser).getKindCase()).isEqualTo(kind);
  }

  private static Receipt createReceipt(SignedHeader signed) {
    return Receipt.newBuilder()
        .setHeader(signed.getHeader())
        .addSignatures(signed.getSignature())
        .build();
  }
}
