package io.cordon.prescriptions;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Converts stored entries to JSON. {@link PrescriptionImport} is the inverse. */
final class PrescriptionExport {
  static final String ADJACENT_CLAIMS = "adjacent_claims";
  static final String OVERRIDDEN_SEQUENCE = "overridden_claim_sequence";
  static final String OVERRIDDEN_NEXT_FILL = "overridden_next_fill_at_ms";

  private PrescriptionExport() {}

  /** Returns a prescription with its listed claims, if {@code value} is one that has its id. */
  static Optional<Map<String, Object>> exportRecord(
      byte[] value, Function<byte[], Optional<byte[]>> store) {
    return BinaryReader.openStoredValue(value)
        .readPrescriptionId()
        .map(
            id -> {
              PrescriptionRecord record = PrescriptionRecord.decodeRecord(id, value);
              Map<String, Object> json = formatRecord(record);
              json.put("claims", listClaims(record, store));
              return json;
            });
  }

  /** Describes a prescription or a claim of revision 0, whose values have no id and no type tag. */
  static Map<String, Object> describeValue(byte[] value) {
    BinaryReader reader = BinaryReader.openStoredValue(value);
    if (reader.hasHistory()) {
      return Map.of();
    }
    if (ExpiryMigration.isClaim(value)) {
      ClaimRecord claim = ClaimRecord.decodeClaim(value);
      return new TreeMap<>(
          Map.of("reversed", claim.isReversed(), "fill_number", claim.fillNumber()));
    }
    if (!(ExpiryMigration.findPrescription(value) instanceof PrescriptionRecord record)) {
      return Map.of();
    }
    Map<String, Object> json = formatRecord(record);
    json.remove(Field.PRESCRIPTION_ID.getJsonName());
    return json;
  }

  private static Map<String, Object> formatRecord(PrescriptionRecord record) {
    Map<String, Object> json = PrescriptionCodec.formatPrescription(record.describePrescription());
    json.put("registrant", record.registrantId);
    json.put("next_fill_at_ms", record.nextFillAtMs);
    json.put("latest_claim_sequence", record.latestClaimSequence);
    if (record.overriddenClaimSequence != 0) {
      json.put(OVERRIDDEN_SEQUENCE, record.overriddenClaimSequence);
      json.put(OVERRIDDEN_NEXT_FILL, record.overriddenNextFillAtMs);
    }
    json.put("unlisted_claim_count", record.claimCount - record.listedClaimCount);
    if (record.hasAdjacentClaims) {
      json.put(ADJACENT_CLAIMS, true);
    }
    return json;
  }

  private static List<Map<String, Object>> listClaims(
      PrescriptionRecord record, Function<byte[], Optional<byte[]>> store) {
    List<Map<String, Object>> claims = new ArrayList<>();
    ClaimKey key = record.lastListedClaim;
    for (int index = 0; index < record.listedClaimCount; index++) {
      ClaimRecord claim =
          ClaimRecord.decodeClaim(store.apply(record.createClaimKey(key)).orElseThrow());
      Map<String, Object> json = PrescriptionCodec.formatClaim(claim.describeClaim(key));
      if (!claim.isReversed()) {
        json.put("fill_number", claim.fillNumber());
        if (claim.describeApproval(record.terms).quantityRemaining()
            instanceof Quantity remaining) {
          json.put(PrescriptionCodec.QUANTITY_REMAINING, remaining.toJsonNumber());
        }
      }
      claims.add(json);
      key = Objects.requireNonNull(claim.details()).previous();
    }
    return claims.reversed();
  }
}
