package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerificationTest {
  private static final long NOW_MS = 1_000_000;
  private static final long WINDOW_MS = Limits.DEFAULT_PARAMETERS.getViewWindowMs();
  private static final ByteString PAYLOAD = ByteString.copyFromUtf8("approved");

  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(10, 1).setObjects(2, 7).build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final ReceiptVerifier verifier = new ReceiptVerifier(cluster.getIdentity());
  private final Request request =
      Request.newBuilder().setRequestId(PAYLOAD).setDeadlineMs(NOW_MS + 5_000).build();
  private final View view = authority.getView(0);
  private final Receipt receipt = authority.createReceipt(request, PAYLOAD);

  @Test
  void quorumOfSignaturesIsAcceptedAndOneFewerIsNot() throws InvalidMessageException {
    assertThat(verifyReceipt(receipt, NOW_MS)).isEqualTo(receipt);
    assertRejected(
        receipt.toBuilder().removeSignatures(4).build(), "4 valid signatures, expected 5");
  }

  @Test
  void repeatedSignerCountsOnce() {
    assertRejected(receipt.toBuilder().setSignatures(4, receipt.getSignatures(0)).build(), "twice");
  }

  @Test
  void forgedSignatureIsRejectedAlsoAfterTheValidReceiptWasCached() throws InvalidMessageException {
    verifyReceipt(receipt, NOW_MS);
    Receipt.Builder forged = receipt.toBuilder();
    forged.getSignaturesBuilder(2).setSignature(receipt.getSignatures(1).getSignature());
    assertRejected(forged.build(), "signature of host d02-h00 is invalid");
  }

  @Test
  void invalidSurplusSignatureIsDropped() throws InvalidMessageException {
    Receipt.Builder padded = signWith(view, view.getMembersList()).toBuilder();
    padded.getSignaturesBuilder(0).clearSignature();
    assertThat(verifyReceipt(padded.build(), NOW_MS).getSignaturesList())
        .extracting(HeaderSignature::getHost)
        .containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void hostOutsideTheViewCannotSignForAMember() {
    List<Member> signers = new ArrayList<>(view.getMembersList().subList(0, 4));
    signers.add(view.getMembers(4).toBuilder().setHost(9).build());
    assertRejected(signWith(view, signers), "is not a member");
  }

  @Test
  void receiptForAnotherRequestObjectOrResultIsRejected() {
    assertRejected(
        authority.createReceipt(request.toBuilder().setClient(1).build(), PAYLOAD),
        "another request");
    View otherObject = authority.getView(1);
    assertRejected(signWith(otherObject, otherObject.getMembersList()), "view of shard 1");
    Receipt.Builder altered = receipt.toBuilder();
    altered.getResultBuilder().setPayload(ByteString.copyFromUtf8("denied"));
    assertRejected(altered.build(), "Merkle path");
  }

  @Test
  void uncertifiedViewIsRejected() {
    assertRejected(
        signWith(view.toBuilder().setNumber(2).build(), view.getMembersList()),
        "not a recent certified view");
  }

  @Test
  void endedViewIsAcceptedOnlyWithinTheWindow() throws InvalidMessageException {
    authority.changeView(0, List.of(3, 4, 5, 6, 7, 8, 9), NOW_MS - 100);
    assertThat(verifyReceipt(receipt, NOW_MS - 100 + WINDOW_MS)).isEqualTo(receipt);
    assertThatThrownBy(() -> verifyReceipt(receipt, NOW_MS - 99 + WINDOW_MS))
        .hasMessageContaining("10001 ms before the request");
  }

  @Test
  void currentViewOfAnOldStateIsAcceptedOnlyWithinTheWindow() throws InvalidMessageException {
    assertThat(verifyReceipt(receipt, NOW_MS + WINDOW_MS)).isEqualTo(receipt);
    assertThatThrownBy(() -> verifyReceipt(receipt, NOW_MS + WINDOW_MS + 1))
        .hasMessageContaining("before the request");
  }

  @Test
  void excludedDomainStopsCountingAtOnce() throws InvalidMessageException {
    verifyReceipt(receipt, NOW_MS);
    authority.excludeDomain(4, List.of(), NOW_MS);
    assertRejected(receipt, "domain d04 is excluded");
  }

  @Test
  void stateWithAlteredViewsOrTooFewAttestationsIsRejected() {
    CertifiedState state = authority.certifyState(NOW_MS);
    CertifiedState.Builder altered = state.toBuilder();
    altered.getViewsBuilder(0).getViewsBuilder(0).setReplicaCount(1);
    assertThatThrownBy(() -> verifyState(altered.build()))
        .hasMessageContaining("digest of the views");
    CertifiedState.Builder unattested = state.toBuilder();
    unattested.getCertificateBuilder().removeAttestations(0);
    assertThatThrownBy(() -> verifyState(unattested.build()))
        .hasMessageContaining("3 valid attestations, expected 4");
    CertifiedState.Builder withDownHost = state.toBuilder();
    withDownHost.getGlobalStateBuilder().addDownHosts(1);
    assertThatThrownBy(() -> verifyState(withDownHost.build()))
        .hasMessageContaining("global state");
  }

  @Test
  void earlierEpochCertifiesOnlyItsOwnEnd() throws InvalidMessageException {
    CertifiedState oldState = authority.certifyState(NOW_MS + 1);
    authority.excludeDomain(9, List.of(), NOW_MS);
    CertifiedState newState = authority.certifyState(NOW_MS);
    VerifiedState known = verifyState(newState);
    assertThatThrownBy(
            () -> VerifiedState.verifyState(cluster.getIdentity(), known, false, oldState))
        .hasMessage("certificate is of epoch 0, expected 1");
    CertifiedState epochEnd =
        newState.toBuilder().setCertificate(newState.getEpochs(0).getCertificate()).build();
    assertThat(verifyState(epochEnd).getRoster().getEpoch()).isEqualTo(1);
    assertThatThrownBy(() -> verifyState(epochEnd.toBuilder().clearEpochs().build()))
        .hasMessageContaining("membership");
  }

  @Test
  void recordVerifiesOfflineAndNoAlteredByteDoes() throws InvalidMessageException {
    authority.excludeDomain(9, List.of(), NOW_MS);
    VerifiedState state = verifyState(authority.certifyState(NOW_MS));
    VerifiableRecord record =
        new Outcome.Certified(cluster.signRequest(request), receipt, state).toRecord();
    ClusterIdentity identity = cluster.getIdentity().withKnownEpochs(state.getChain().getChanges());
    assertThat(ReceiptRecords.verifyRecord(identity, record).getEpoch()).isEqualTo(1);
    for (int i = 0; i < record.getSerializedSize(); i++) {
      byte[] altered = record.toByteArray();
      altered[i] ^= 1;
      assertThatThrownBy(
              () ->
                  ReceiptRecords.verifyRecord(
                      identity,
                      Messages.parseMessage(
                          VerifiableRecord.parser(), ByteString.copyFrom(altered))),
              "byte %d",
              i)
          .isInstanceOf(InvalidMessageException.class);
    }
  }

  private Receipt signWith(View signedView, List<Member> signers) {
    return authority.createReceipt(
        request, ResultStatus.RESULT_STATUS_EXECUTED, PAYLOAD, signedView, signers);
  }

  private VerifiedState verifyState(CertifiedState state) throws InvalidMessageException {
    return VerifiedState.verifyState(cluster.getIdentity(), null, true, state);
  }

  private Receipt verifyReceipt(Receipt candidate, long sendTimeMs) throws InvalidMessageException {
    var views = new ReceiptVerifier.CertifiedViews(verifyState(authority.certifyState(NOW_MS)), 0);
    return verifier.verifyReceipt(request, sendTimeMs, candidate, views);
  }

  private void assertRejected(Receipt candidate, String reason) {
    assertThatThrownBy(() -> verifyReceipt(candidate, NOW_MS))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(reason);
  }
}
