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

  /**
   * Creates a prescription that expires {@code validForMs} after this request's log time.
   *
   * @param assignedPharmacyId the only client that may claim it, if there is one
   * @param allowsOverride whether a claim may override the refill interval
   */
  record Register(
      String prescriptionId,
      String patientId,
      String drugCode,
      Quantity exactQuantityPerFill,
      int fills,
      long minRefillIntervalMs,
      long validForMs,
      OptionalLong assignedPharmacyId,
      boolean allowsOverride)
      implements PrescriptionRequest {
    public Register(
        String prescriptionId,
        String patientId,
        String drugCode,
        int quantityPerFill,
        int fills,
        long minRefillIntervalMs,
        long validForMs) {
      this(
          prescriptionId,
          patientId,
          drugCode,
          Quantity.ofUnits(quantityPerFill),
          fills,
          minRefillIntervalMs,
          validForMs,
          OptionalLong.empty(),
          /* allowsOverride= */ false);
    }

    /** Throws ArithmeticException if the quantity has a fraction. */
    public int quantityPerFill() {
      return exactQuantityPerFill.toIntExact();
    }

    Register withOptions(Quantity quantity, OptionalLong pharmacyId, boolean isOverrideAllowed) {
      return new Register(
          prescriptionId,
          patientId,
          drugCode,
          quantity,
          fills,
          minRefillIntervalMs,
          validForMs,
          pharmacyId,
          isOverrideAllowed);
    }

    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(
          Operation.REGISTER,
          Arrays.<@Nullable Object>asList(
              prescriptionId,
              patientId,
              drugCode,
              exactQuantityPerFill,
              (long) fills,
              minRefillIntervalMs,
              validForMs,
              assignedPharmacyId.isPresent() ? assignedPharmacyId.getAsLong() : null,
              allowsOverride));
    }
  }

  /**
   * Claims one fill, or more of a partial one. Repeating an approved claim returns the original
   * approval, or CLAIM_CONFLICT if the quantity or the options differ.
   */
  record Authorize(
      String prescriptionId, String claimId, Quantity exactQuantity, ClaimOptions options)
      implements PrescriptionRequest {
    public Authorize(String prescriptionId, String claimId, int quantity) {
      this(prescriptionId, claimId, Quantity.ofUnits(quantity), ClaimOptions.NONE);
    }

    /** Throws ArithmeticException if the quantity has a fraction. */
    public int quantity() {
      return exactQuantity.toIntExact();
    }

    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeClaim(
          Operation.AUTHORIZE, options, prescriptionId, claimId, exactQuantity);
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
  record Rebill(
      String prescriptionId,
      String claimId,
      String newClaimId,
      Quantity exactQuantity,
      ClaimOptions options)
      implements PrescriptionRequest {
    public Rebill(String prescriptionId, String claimId, String newClaimId, int quantity) {
      this(prescriptionId, claimId, newClaimId, Quantity.ofUnits(quantity), ClaimOptions.NONE);
    }

    /** Throws ArithmeticException if the quantity has a fraction. */
    public int quantity() {
      return exactQuantity.toIntExact();
    }

    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeClaim(
          Operation.REBILL, options, prescriptionId, claimId, newClaimId, exactQuantity);
    }
  }

  /** Assigns the prescription to a client. The assigned pharmacy and the registering client may. */
  record Transfer(String prescriptionId, long toPharmacyId) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.TRANSFER, List.of(prescriptionId, toPharmacyId));
    }
  }

  /** Lets every pharmacy claim the prescription. Only the registering client may. */
  record Unassign(String prescriptionId) implements PrescriptionRequest {
    @Override
    public EncodedRequest encode() {
      return RequestFormat.encodeRequest(Operation.UNASSIGN, List.of(prescriptionId));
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
