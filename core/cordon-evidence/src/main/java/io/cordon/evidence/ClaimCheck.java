package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.protocol.Certificates;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.SignedHeader;
import java.util.List;

/**
 * The outcome of comparing delivered evidence with its claim.
 *
 * @param isHostile no correct accuser sends such evidence while the service is deterministic
 * @param isForged no correct accuser sends such evidence, whatever the service does
 * @param evidence the canonical encoding, if the status is accepted
 */
record ClaimCheck(
    OfferStatus status, boolean isHostile, boolean isForged, ByteString evidence, long elapsedNs) {
  /** Runs off the event loop. */
  static ClaimCheck checkClaim(
      EvidenceVerifier verifier,
      EpochChain chain,
      GlobalState globalState,
      List<Group> groups,
      ClaimedEvidence delivery) {
    Corroboration claim = delivery.getClaim();
    WorkMeter meter = new WorkMeter();
    meter.addBytes(delivery.getEvidence().size());
    boolean dependsOnService = false;
    try {
      Evidence evidence = EvidenceVerifier.parseAccusation(delivery.getEvidence());
      if (!MessageDigests.hashEvidence(evidence).equals(claim.getEvidenceDigest())) {
        throw new InvalidMessageException("evidence does not have the claimed digest");
      }
      if (evidence.hasWrongExecution()
          && evidence.getWrongExecution().getExpectedHeaderDigest().isEmpty()) {
        throw new InvalidMessageException("evidence has no expected_header_digest");
      }
      Corroboration.Builder expected =
          EvidenceVerifier.createClaim(evidence, chain.getRoster(), globalState.getRestartView());
      if (expected.hasOrderView()
          && Views.mayPrecedeRollback(globalState, expected.getOrderView())) {
        return createFailure(OfferStatus.OFFER_STATUS_REJECTED, meter);
      }
      if (Certificates.lacksActiveAttesters(expected, chain.getRoster())) {
        // A correct accuser can be in another epoch.
        return createFailure(OfferStatus.OFFER_STATUS_UNDECIDED, meter);
      }
      if (EvidenceVerifier.hasLegacyHeight(evidence.getWrongExecution())) {
        return createFailure(OfferStatus.OFFER_STATUS_REJECTED, meter);
      }
      verifier.checkServiceLimits(evidence.getWrongExecution());
      dependsOnService = evidence.hasWrongExecution();
      Verdict verdict = verifier.verifyEvidence(evidence, chain, meter);
      if (evidence.hasOrderContradiction()) {
        checkAttestationCount(evidence.getOrderContradiction().getCertificate(), chain);
      }
      // A correct accuser can be in another epoch, or dispute a header whose state root is right.
      if (!claim.toBuilder().clearEvidenceDigest().clearWrongRoot().build().equals(expected.build())
          || (claim.hasWrongRoot() && !claim.getWrongRoot().equals(verdict.wrongRoot()))) {
        return createFailure(OfferStatus.OFFER_STATUS_REJECTED, meter);
      }
      if (hasFutureView(evidence, groups)) {
        // This host's feed can lag behind the accuser's.
        return createFailure(OfferStatus.OFFER_STATUS_UNDECIDED, meter);
      }
      return new ClaimCheck(
          OfferStatus.OFFER_STATUS_ACCEPTED,
          false,
          false,
          evidence.toByteString(),
          meter.getElapsedNs());
    } catch (InvalidMessageException e) {
      return new ClaimCheck(
          OfferStatus.OFFER_STATUS_REJECTED,
          true,
          !dependsOnService,
          ByteString.EMPTY,
          meter.getElapsedNs());
    } catch (UndecidedException e) {
      return createFailure(OfferStatus.OFFER_STATUS_UNDECIDED, meter);
    }
  }

  /** The claim lists every attester, and only f + 1 signatures have been verified. */
  private static void checkAttestationCount(CommitCertificate certificate, EpochChain chain)
      throws InvalidMessageException {
    int expectedCount = chain.getRoster(certificate.getStatement().getEpoch()).getMaxFaulty() + 1;
    if (certificate.getAttestationsCount() != expectedCount) {
      throw new InvalidMessageException(
          "the evidence has %d attestations, expected %d",
          certificate.getAttestationsCount(), expectedCount);
    }
  }

  /** No history has a header of a shard that does not exist. */
  private static boolean hasFutureView(Evidence evidence, List<Group> groups) {
    SignedHeader header =
        evidence.hasConflictingHeaders()
            ? evidence.getConflictingHeaders().getFirst()
            : evidence.getOrderContradiction().getHeader();
    int shard = header.getHeader().getShard();
    return Integer.compareUnsigned(shard, groups.size()) < 0
        && EvidenceVerifier.listOrderViews(evidence).stream()
            .anyMatch(view -> Views.isFutureView(groups.get(shard), view));
  }

  private static ClaimCheck createFailure(OfferStatus status, WorkMeter meter) {
    return new ClaimCheck(status, false, false, ByteString.EMPTY, meter.getElapsedNs());
  }
}
