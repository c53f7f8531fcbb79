package io.cordon.prescriptions;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One pharmacy's stored claim on one prescription.
 *
 * @param sequence the claim's position among the prescription's claims, from 1; 0 if reversed
 * @param fillNumber the fill number of the original approval; 0 if reversed
 * @param details null for a claim that revision 0 stored
 * @param otherThousandths the quantity of its fill's other claims: for a completion as it was at
 *     the approval, and otherwise as it is now
 */
record ClaimRecord(int sequence, int fillNumber, @Nullable Details details, long otherThousandths) {
  /**
   * What the history shows.
   *
   * @param quantity 0 if the claim was reversed before it arrived
   * @param previous the claim that was stored before this one
   */
  record Details(
      Quantity quantity,
      long approvedAtMs,
      long reversedAtMs,
      ClaimKey previous,
      ClaimOptions options) {}

  static ClaimRecord decodeClaim(byte[] value) {
    BinaryReader reader = BinaryReader.openStoredValue(value);
    int sequence = reader.readInt();
    int fillNumber = reader.readInt();
    Details details = null;
    long otherThousandths = 0;
    if (reader.hasHistory()) {
      Quantity quantity = Quantity.ofUnits(reader.readInt());
      long approvedAtMs = reader.readLong();
      long reversedAtMs = reader.readLong();
      ClaimKey previous = ClaimKey.readKey(reader);
      ClaimOptions options = ClaimOptions.NONE;
      if (!reader.isAtEnd()) {
        quantity = quantity.addThousandths(-reader.readDeficit());
        options = ClaimOptions.readOptions(reader);
        otherThousandths = reader.readLong();
      }
      details = new Details(quantity, approvedAtMs, reversedAtMs, previous, options);
    }
    reader.requireEnd();
    return new ClaimRecord(sequence, fillNumber, details, otherThousandths);
  }

  byte[] encodeClaim() {
    BinaryWriter writer =
        BinaryWriter.createStoredValue(details != null).writeLong(sequence).writeLong(fillNumber);
    if (details != null) {
      writer
          .writeLong(details.quantity.getCeiling())
          .writeLong(details.approvedAtMs)
          .writeLong(details.reversedAtMs);
      details.previous.writeKey(writer);
      if (!details.quantity.isWhole() || !details.options.isEmpty() || otherThousandths != 0) {
        details.options.writeOptions(writer.writeLong(details.quantity.getDeficit()));
        writer.writeLong(otherThousandths);
      }
    }
    return writer.toByteArray();
  }

  /** Returns the claim whose fill this one completes, or null if it is no completion. */
  @Nullable String findPartialClaimId() {
    return details == null ? null : details.options.partialClaimId();
  }

  /** Returns the quantity of this claim and the others of its fill. It needs the details. */
  long getFillThousandths() {
    return Objects.requireNonNull(details).quantity.thousandths() + otherThousandths;
  }

  ClaimRecord addCompletedThousandths(long addend) {
    return new ClaimRecord(sequence, fillNumber, details, otherThousandths + addend);
  }

  ClaimRecord withReversal(long timeMs) {
    return new ClaimRecord(
        0,
        0,
        details == null
            ? null
            : new Details(
                details.quantity, details.approvedAtMs, timeMs, details.previous, details.options),
        /* otherThousandths= */ 0);
  }

  PrescriptionResult.Approved describeApproval(PrescriptionRequest.Register terms) {
    return new PrescriptionResult.Approved(
        fillNumber,
        terms.fills() - fillNumber,
        findPartialClaimId() == null
            ? null
            : terms.exactQuantityPerFill().addThousandths(-getFillThousandths()));
  }

  PrescriptionResult.Claim describeClaim(ClaimKey key) {
    Details listed = Objects.requireNonNull(details);
    return new PrescriptionResult.Claim(
        key.pharmacyId(),
        key.claimId(),
        listed.quantity,
        listed.approvedAtMs,
        isReversed(),
        listed.reversedAtMs,
        listed.options);
  }

  boolean isReversed() {
    return sequence == 0;
  }
}
