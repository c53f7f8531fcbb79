package io.cordon.prescriptions;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link PrescriptionRequest}. */
public sealed interface PrescriptionResult {
  Status getStatus();

  /**
   * Decodes a result payload.
   *
   * @throws IllegalArgumentException if {@code payload} is not a result of this service
   */
  static PrescriptionResult decode(byte[] payload) {
    return ResultFormat.decodeResult(payload);
  }

  /** A result whose status has no further fields. */
  record StatusOnly(Status status) implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return status;
    }
  }

  /**
   * An approval, with the counts as they were when the claim's fill was first approved.
   *
   * @param quantityRemaining for the completion of a partial fill, what it left of that fill
   */
  record Approved(int fillNumber, int fillsRemaining, @Nullable Quantity quantityRemaining)
      implements PrescriptionResult {
    public Approved(int fillNumber, int fillsRemaining) {
      this(fillNumber, fillsRemaining, null);
    }

    @Override
    public Status getStatus() {
      return Status.APPROVED;
    }
  }

  /**
   * A reversal. Before revision 2 it is a {@link StatusOnly}.
   *
   * @param fillReleased whether the claim held a fill until this request
   */
  record Reversed(boolean fillReleased) implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.REVERSED;
    }
  }

  /** A transfer, with the pharmacy that was assigned until then. */
  record Transferred(OptionalLong fromPharmacyId) implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.TRANSFERRED;
    }
  }

  /** A cancel of a cancelled prescription. Before revision 3 it is a {@link StatusOnly}. */
  record AlreadyCancelled() implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.CANCELLED;
    }
  }

  /** A denial until log time {@code nextFillAtMs}. Before revision 2 it is a {@link StatusOnly}. */
  record RefillTooSoon(long nextFillAtMs) implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.REFILL_TOO_SOON;
    }
  }

  /** A prescription as it was registered but with its current pharmacy, and its state. */
  record Found(
      PrescriptionRequest.Register terms, long expiresAtMs, int fillsRemaining, boolean cancelled)
      implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.FOUND;
    }
  }

  /** Names the first invalid field of the request. */
  record InvalidArgument(Field field) implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.INVALID_ARGUMENT;
    }
  }

  /** Names a field of the request that its operation does not have. */
  record UnknownField(String name) implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.INVALID_ARGUMENT;
    }
  }

  /**
   * The claims of one page that the caller may see.
   *
   * @param unlistedClaimCount claims that revision 0 stored, which no page has
   */
  record HistoryPage(List<Claim> claims, int pageCount, int unlistedClaimCount)
      implements PrescriptionResult {
    @Override
    public Status getStatus() {
      return Status.FOUND;
    }
  }

  /**
   * One claim in a history.
   *
   * @param exactQuantity 0 if the claim was reversed before it arrived, and thus never approved
   */
  record Claim(
      long pharmacyId,
      String claimId,
      Quantity exactQuantity,
      long approvedAtMs,
      boolean reversed,
      long reversedAtMs,
      ClaimOptions options) {
    public Claim(
        long pharmacyId,
        String claimId,
        int quantity,
        long approvedAtMs,
        boolean reversed,
        long reversedAtMs) {
      this(
          pharmacyId,
          claimId,
          Quantity.ofUnits(quantity),
          approvedAtMs,
          reversed,
          reversedAtMs,
          ClaimOptions.NONE);
    }

    /** Throws ArithmeticException if the quantity has a fraction. */
    public int quantity() {
      return exactQuantity.toIntExact();
    }
  }
}
