package io.cordon.prescriptions;

import io.cordon.api.EncodedRequest;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns the fill of a claim, or blocks the claim if it has not arrived yet.
   *
   * @param pharmacyId the claim's client, by default the caller. Only the registering client may
   *     name another.
   */
  record Reverse(String prescriptionId, String claimId, OptionalLong pharmacyId)
      implements PrescriptionRequest {
    public Reverse(String prescriptionId, String claimId) {
      this(prescriptionId, claimId, OptionalLong.empty());
    }

    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(
          Operation.REVERSE,
          Arrays.<@Nullable Object>asList(
              prescriptionId, claimId, pharmacyId.isPresent() ? pharmacyId.getAsLong() : null));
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

  /** Undoes {@link Cancel}. Only the registering client may. */
  record Reinstate(String prescriptionId) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.REINSTATE, List.of(prescriptionId));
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
