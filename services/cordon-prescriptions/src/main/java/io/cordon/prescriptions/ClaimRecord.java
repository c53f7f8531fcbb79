package io.cordon.prescriptions;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One pharmacy's stored claim on one prescription.
 *
 * @param sequence the claim's position among the prescription's claims, from 1; 0 if reversed
 * @param fillNumber the fill number of the original approval; 0 if reversed
 * @param details null for a claim that revision 0 stored
 */
record ClaimRecord(int sequence, int fillNumber, @Nullable Details details) {
  /**
   * What the history shows.
   *
   * @param quantity 0 if the claim was reversed before it arrived
   * @param previous the claim that was stored before this one
   */
  record Details(int quantity, long approvedAtMs, long reversedAtMs, ClaimKey previous) {}

  static ClaimRecord decodeClaim(byte[] value) {
    BinaryReader reader = BinaryReader.openStoredValue(value);
    ClaimRecord claim =
        new ClaimRecord(
            reader.readInt(),
            reader.readInt(),
            reader.hasHistory()
                ? new Details(
                    reader.readInt(),
                    reader.readLong(),
                    reader.readLong(),
                    ClaimKey.readKey(reader))
                : null);
    reader.requireEnd();
    return claim;
  }

  byte[] encodeClaim() {
    BinaryWriter writer =
        BinaryWriter.createStoredValue(details != null).writeLong(sequence).writeLong(fillNumber);
    if (details != null) {
      writer
          .writeLong(details.quantity)
          .writeLong(details.approvedAtMs)
          .writeLong(details.reversedAtMs);
      details.previous.writeKey(writer);
    }
    return writer.toByteArray();
  }

  ClaimRecord withReversal(long timeMs) {
    return new ClaimRecord(
        0,
        0,
        details == null
            ? null
            : new Details(details.quantity, details.approvedAtMs, timeMs, details.previous));
  }

  PrescriptionResult.Claim describeClaim(ClaimKey key) {
    Details listed = Objects.requireNonNull(details);
    return new PrescriptionResult.Claim(
        key.pharmacyId(),
        key.claimId(),
        listed.quantity,
        listed.approvedAtMs,
        isReversed(),
        listed.reversedAtMs);
  }

  boolean isReversed() {
    return sequence == 0;
  }
}
