package io.cordon.index;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceEntries;
import io.cordon.prescriptions.StorageKeys;
import io.cordon.protocol.crypto.Digests;
import java.sql.SQLException;
import java.util.Map;

/** The rows of revision 0, which stored the hashes of ids and listed no claims. */
record HashedRows(Database database) {
  /** With a key hash it is longer than any id. */
  private static final String PLACEHOLDER_PREFIX = "unknown:";

  static String formatPlaceholder(ByteString keyHash) {
    return PLACEHOLDER_PREFIX + Digests.formatHex(keyHash);
  }

  boolean hasRows() throws SQLException {
    return !database
        .queryRows(
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM unlisted_claims) OR EXISTS (SELECT 1 FROM prescriptions WHERE prescription_id BETWEEN ? AND ?)",
            PLACEHOLDER_PREFIX + "0",
            PLACEHOLDER_PREFIX + "g")
        .isEmpty();
  }

  /** Gives a prescription's row its id, and returns whether it has unlisted claims. */
  boolean identifyPrescription(String id) throws SQLException {
    database.executeUpdate(
        "UPDATE prescriptions SET prescription_id = ? WHERE prescription_id = ?",
        id,
        formatPlaceholder(
            ServiceEntries.HashedEntry.hashKey(StorageKeys.createPrescriptionKey(id))));
    return !database
        .queryRows(
            "SELECT 1 FROM prescriptions WHERE prescription_id = ? AND unlisted_claim_count > 0",
            id)
        .isEmpty();
  }

  /**
   * Applies a row of {@code claims} to the unlisted claim with its key. Returns false if there is
   * none.
   */
  boolean applyClaim(String id, Map<String, Object> claim) throws SQLException {
    String keyHash =
        Digests.formatHex(
            ServiceEntries.HashedEntry.hashKey(
                StorageKeys.createClaimKey(
                    id,
                    Database.getLong(claim, "pharmacy"),
                    String.valueOf(claim.get("claim_id")))));
    if (Boolean.TRUE.equals(claim.get("reversed"))
        && database.executeUpdate(
                "UPDATE unlisted_claims SET reversed = TRUE WHERE key_hash = ? AND NOT reversed",
                keyHash)
            > 0) {
      database.executeUpdate(
          "UPDATE prescriptions SET fills_remaining = fills_remaining + 1 WHERE prescription_id = ?",
          id);
    }
    return !database
        .queryRows("SELECT 1 FROM unlisted_claims WHERE key_hash = ?", keyHash)
        .isEmpty();
  }
}
