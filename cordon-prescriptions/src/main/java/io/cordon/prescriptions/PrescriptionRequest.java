package io.cordon.prescriptions;

import io.cordon.api.EncodedRequest;
import java.util.List;

/**
 * A request to the prescription service. Values are not checked here: an invalid one gets the
 * certified answer {@link PrescriptionResult.InvalidArgument}.
 */
public sealed interface PrescriptionRequest {
  String prescriptionId();

  /** Returns the routing key and payload to submit. */
  EncodedRequest encode();

  /** Creates a prescription that expires {@code validForMs} after this request's log time. */
  record Register(
      String prescriptionId,
      String patientId,
      String drugCode,
      int quantityPerFill,
      int fills,
      long minRefillIntervalMs,
      long validForMs)
      implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(
          Operation.REGISTER,
          List.of(
              prescriptionId,
              patientId,
              drugCode,
              (long) quantityPerFill,
              (long) fills,
              minRefillIntervalMs,
              validForMs));
    }
  }

  /**
   * Claims one fill. Repeating an approved claim returns the original approval, or CLAIM_CONFLICT
   * if the quantity differs.
   */
  record Authorize(String prescriptionId, String claimId, int quantity)
      implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(
          Operation.AUTHORIZE, List.of(prescriptionId, claimId, (long) quantity));
    }
  }

  /** Returns the fill of the caller's claim, or blocks the claim if it has not arrived yet. */
  record Reverse(String prescriptionId, String claimId) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.REVERSE, List.of(prescriptionId, claimId));
    }
  }

  /** Reverses {@code claimId} and authorizes {@code newClaimId}, or changes nothing. */
  record Rebill(String prescriptionId, String claimId, String newClaimId, int quantity)
      implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(
          Operation.REBILL, List.of(prescriptionId, claimId, newClaimId, (long) quantity));
    }
  }

  /** Denies all further claims. Only the registering client may. */
  record Cancel(String prescriptionId) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.CANCEL, List.of(prescriptionId));
    }
  }

  /** Reads a prescription. */
  record Get(String prescriptionId) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.GET, List.of(prescriptionId));
    }
  }

  /** Reads one page of a prescription's claims. Pages are numbered from 0, oldest first. */
  record History(String prescriptionId, int page) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.HISTORY, List.of(prescriptionId, (long) page));
    }
  }
}
