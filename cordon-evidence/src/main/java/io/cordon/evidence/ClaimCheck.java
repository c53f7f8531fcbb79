package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.Standing;
import java.util.List;

/**
 * The outcome of comparing delivered evidence with its claim.
 *
 * @param isHostile no correct accuser sends such evidence
 * @param evidence the canonical encoding, if the status is accepted
 */
record ClaimCheck(OfferStatus status, boolean isHostile, ByteString evidence, long elapsedNs) {
  /** Runs off the event loop. */
  static ClaimCheck checkClaim(
      EvidenceVerifier verifier, EpochChain chain, Standing standing, ClaimedEvidence delivery) {
    Corroboration claim = delivery.getClaim();
    WorkMeter meter = new WorkMeter();
    meter.addBytes(delivery.getEvidence().size());
    try {
      Evidence evidence = EvidenceVerifier.parseEvidence(delivery.getEvidence());
      if (!MessageDigests.hashEvidence(evidence).equals(claim.getEvidenceDigest())) {
        throw new InvalidMessageException("evidence does not have the claimed digest");
      }
      if (evidence.hasWrongExecution()
          && evidence.getWrongExecution().getExpectedHeaderDigest().isEmpty()) {
        throw new InvalidMessageException("evidence has no expected_header_digest");
      }
      if (listOrderHeaders(evidence).stream()
          .anyMatch(signed -> Views.mayPrecedeRollback(standing, signed.getHeader().getView()))) {
        return createFailure(OfferStatus.OFFER_STATUS_REJECTED, false, meter);
      }
      Verdict verdict = verifier.verifyEvidence(evidence, chain, meter);
      // A correct accuser can be in another epoch, or dispute a header whose state root is right.
      if (!claim.toBuilder()
              .clearEvidenceDigest()
              .clearWrongRoot()
              .build()
              .equals(EvidenceVerifier.createClaim(evidence, chain.getRoster()).build())
          || (claim.hasWrongRoot() && !claim.getWrongRoot().equals(verdict.wrongRoot()))) {
        return createFailure(OfferStatus.OFFER_STATUS_REJECTED, false, meter);
      }
      return new ClaimCheck(
          OfferStatus.OFFER_STATUS_ACCEPTED, false, evidence.toByteString(), meter.getElapsedNs());
    } catch (InvalidMessageException e) {
      return createFailure(OfferStatus.OFFER_STATUS_REJECTED, true, meter);
    } catch (UndecidedException e) {
      return createFailure(OfferStatus.OFFER_STATUS_UNDECIDED, false, meter);
    }
  }

  /**
   * Returns the headers that are evidence only if the log has not forked since they were signed.
   */
  private static List<SignedHeader> listOrderHeaders(Evidence evidence) {
    return switch (evidence.getKindCase()) {
      case ORDER_CONTRADICTION -> List.of(evidence.getOrderContradiction().getHeader());
      case CONFLICTING_HEADERS ->
          List.of(
              evidence.getConflictingHeaders().getFirst(),
              evidence.getConflictingHeaders().getSecond());
      case TWIN_BLOCKS, WRONG_EXECUTION, KIND_NOT_SET -> List.of();
    };
  }

  private static ClaimCheck createFailure(OfferStatus status, boolean isHostile, WorkMeter meter) {
    return new ClaimCheck(status, isHostile, ByteString.EMPTY, meter.getElapsedNs());
  }
}
