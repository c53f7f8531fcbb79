package io.cordon.prescriptions;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes the current expiry times of the entries that revision 0 stored in one object. Their
 * stored times include the retention at the time of each write, which is not recorded.
 */
public final class ExpiryMigration {
  private OptionalLong claimExpiryMs = OptionalLong.empty();

  /**
   * Returns the keys of the history's index entries, if {@code value} is a prescription. Only its
   * key identifies such an entry, because a claim id can make its value read as one of revision 0.
   */
  public static List<byte[]> listIndexKeys(byte[] value) {
    return BinaryReader.openStoredValue(value)
        .readPrescriptionId()
        .map(id -> ClaimHistory.listIndexKeys(PrescriptionRecord.decodeRecord(id, value)))
        .orElse(List.of());
  }

  /**
   * Receives every visible value, except the index entries, before the first {@link #findExpiryMs}.
   */
  public void addValue(byte[] value) {
    if (findPrescription(value) instanceof PrescriptionRecord record
        && record.claimCount > record.listedClaimCount) {
      claimExpiryMs = OptionalLong.of(Math.max(claimExpiryMs.orElse(0), record.expiresAtMs));
    }
  }

  /**
   * Returns nothing for a value of a later revision. A claim does not name its prescription and
   * must not be deleted before it, so it expires with the last prescription that can own it.
   */
  public OptionalLong findExpiryMs(byte[] value) {
    if (BinaryReader.openStoredValue(value).hasHistory()) {
      return OptionalLong.empty();
    }
    if (findPrescription(value) instanceof PrescriptionRecord record) {
      return OptionalLong.of(record.expiresAtMs);
    }
    return isClaim(value) ? claimExpiryMs : OptionalLong.empty();
  }

  /** Returns the prescription in a stored value, or null for any other kind of value. */
  static @Nullable PrescriptionRecord findPrescription(byte[] value) {
    BinaryReader reader = BinaryReader.openStoredValue(value);
    if (reader.hasHistory() ? reader.readPrescriptionId().isEmpty() : isClaim(value)) {
      return null;
    }
    try {
      return PrescriptionRecord.decodeRecord("", value);
    } catch (IllegalArgumentException _) {
      // An index entry of ClaimHistory has the same format version as the values of revision 0.
      return null;
    }
  }

  /** Classifies a value of revision 0, which has no type tag. */
  static boolean isClaim(byte[] value) {
    BinaryReader reader = BinaryReader.openStoredValue(value);
    try {
      // Two integers are a claim. A prescription has at least twelve fields.
      reader.readLong();
      reader.readLong();
      return reader.isAtEnd();
    } catch (IllegalArgumentException _) {
      // A patient_id with many non-ASCII bytes is not a valid integer.
      return false;
    }
  }
}
