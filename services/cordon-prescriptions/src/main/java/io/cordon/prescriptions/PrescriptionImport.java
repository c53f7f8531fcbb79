package io.cordon.prescriptions;

import static io.cordon.prescriptions.PrescriptionExport.ADJACENT_CLAIMS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.StoredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Rebuilds the entries of a prescription that {@link PrescriptionExport} converted to JSON. */
final class PrescriptionImport {
  private final PrescriptionRecord record;
  private final List<StoredRecord.Entry> entries = new ArrayList<>();

  /** The position of each claim's entry, which a completion changes. */
  private final Map<ClaimKey, Integer> entryIndexes = new HashMap<>();

  private int approvedClaimCount;

  private PrescriptionImport(FieldReader fields) {
    PrescriptionRequest.Register terms =
        new PrescriptionRequest.Register(
            fields.readId(Field.PRESCRIPTION_ID),
            fields.readId(Field.PATIENT_ID),
            fields.readId(Field.DRUG_CODE),
            fields.readQuantity(Field.QUANTITY_PER_FILL),
            (int) fields.readNumber(Field.FILLS),
            fields.readNumber(Field.MIN_REFILL_INTERVAL_MS),
            fields.readNumber(Field.VALID_FOR_MS),
            fields.hasField(Field.ASSIGNED_PHARMACY)
                ? OptionalLong.of(fields.readNumber(Field.ASSIGNED_PHARMACY))
                : OptionalLong.empty(),
            fields.hasField(Field.ALLOWS_OVERRIDE)
                && fields.readValue(Field.ALLOWS_OVERRIDE.getJsonName(), Boolean.class));
    record =
        new PrescriptionRecord(
            terms, fields.readLong("registrant"), fields.readLong("expires_at_ms"));
    record.cancelled = fields.readValue("cancelled", Boolean.class);
    record.usedFillCount = terms.fills() - fields.readInt("fills_remaining", terms.fills());
    record.nextFillAtMs = fields.readLong("next_fill_at_ms");
    record.claimCount =
        fields.readInt("unlisted_claim_count", PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION);
    record.hasAdjacentClaims =
        fields.hasField(ADJACENT_CLAIMS) && fields.readValue(ADJACENT_CLAIMS, Boolean.class);
    if (record.hasAdjacentClaims && record.claimCount > 0) {
      throw new IllegalArgumentException(ADJACENT_CLAIMS + " needs an unlisted_claim_count of 0");
    }
    for (Object claim : fields.readValue("claims", List.class)) {
      addClaim(new FieldReader(claim));
    }
    record.latestClaimSequence = fields.readInt("latest_claim_sequence", record.claimCount);
    if (terms.allowsOverride() && fields.hasField(PrescriptionExport.OVERRIDDEN_SEQUENCE)) {
      record.overriddenClaimSequence =
          fields.readInt(PrescriptionExport.OVERRIDDEN_SEQUENCE, record.claimCount);
      record.overriddenNextFillAtMs = fields.readLong(PrescriptionExport.OVERRIDDEN_NEXT_FILL);
    }
    fields.requireEnd();
  }

  static StoredRecord importRecord(Map<String, ?> json) {
    return new PrescriptionImport(new FieldReader(json)).buildRecord();
  }

  private StoredRecord buildRecord() {
    int unlistedFillCount = record.usedFillCount - approvedClaimCount;
    if (unlistedFillCount < 0 || unlistedFillCount > record.claimCount - record.listedClaimCount) {
      throw new IllegalArgumentException(
          "fills - fills_remaining is "
              + record.usedFillCount
              + ", but "
              + approvedClaimCount
              + " listed claims hold a fill");
    }
    String id = record.terms.prescriptionId();
    entries.add(
        new StoredRecord.Entry(
            PrescriptionRecord.createKey(id),
            record.encodeRecord(PrescriptionService.REVISION),
            record.expiresAtMs));
    return new StoredRecord(id.getBytes(UTF_8), entries);
  }

  private void addClaim(FieldReader fields) {
    String id = record.terms.prescriptionId();
    ClaimKey key = new ClaimKey(fields.readLong("pharmacy"), fields.readId(Field.CLAIM_ID));
    boolean isReversed = fields.readValue("reversed", Boolean.class);
    boolean wasApproved = !isReversed || fields.hasField(Field.QUANTITY.getJsonName());
    ClaimKey previous =
        ClaimHistory.appendClaim(
            record,
            key,
            (page, lastClaim) ->
                entries.add(
                    ClaimHistory.createIndexEntry(id, page, lastClaim, record.expiresAtMs)));
    record.claimCount++;
    Quantity quantity = wasApproved ? fields.readQuantity(Field.QUANTITY) : Quantity.ZERO;
    ClaimOptions options = wasApproved ? fields.readOptions() : ClaimOptions.NONE;
    long otherThousandths = 0;
    if (!isReversed && options.partialClaimId() instanceof String partialClaimId) {
      addCompletion(new ClaimKey(key.pharmacyId(), partialClaimId), quantity);
      otherThousandths = readOtherThousandths(fields, quantity);
    } else if (!isReversed) {
      approvedClaimCount++;
    }
    ClaimRecord claim =
        new ClaimRecord(
            isReversed ? 0 : record.claimCount,
            isReversed ? 0 : fields.readInt("fill_number", record.terms.fills()),
            new ClaimRecord.Details(
                quantity,
                wasApproved ? fields.readLong("approved_at_ms") : 0,
                isReversed ? fields.readLong("reversed_at_ms") : 0,
                previous,
                options),
            otherThousandths);
    fields.requireEnd();
    entryIndexes.put(key, entries.size());
    entries.add(
        new StoredRecord.Entry(
            record.createClaimKey(key), claim.encodeClaim(), record.expiresAtMs));
  }

  private long readOtherThousandths(FieldReader fields, Quantity quantity) {
    String name = PrescriptionCodec.QUANTITY_REMAINING;
    long limit = record.terms.exactQuantityPerFill().thousandths() - quantity.thousandths();
    if (Quantity.parseNumber(fields.readValue(name, Number.class)) instanceof Quantity remaining
        && remaining.thousandths() >= 0
        && remaining.thousandths() < limit) {
      return limit - remaining.thousandths();
    }
    throw FieldReader.createError(name);
  }

  private void addCompletion(ClaimKey partialKey, Quantity quantity) {
    if (entryIndexes.get(partialKey) instanceof Integer index) {
      StoredRecord.Entry entry = entries.get(index);
      ClaimRecord partial =
          ClaimRecord.decodeClaim(entry.value()).addCompletedThousandths(quantity.thousandths());
      if (!partial.isReversed()
          && partial.findPartialClaimId() == null
          && partial.getFillThousandths() <= record.terms.exactQuantityPerFill().thousandths()) {
        entries.set(
            index, new StoredRecord.Entry(entry.key(), partial.encodeClaim(), entry.expiresAtMs()));
        return;
      }
    }
    throw new IllegalArgumentException(
        "partial_claim_id must name an earlier claim whose fill has room for the quantity");
  }

  /** Consumes the fields of a JSON object, so that those that remain are unknown. */
  private static final class FieldReader {
    private final Map<?, ?> fields;

    FieldReader(@Nullable Object json) {
      if (!(json instanceof Map<?, ?> map)) {
        throw new IllegalArgumentException("an element of claims is not an object");
      }
      fields = new LinkedHashMap<>(map);
    }

    boolean hasField(String name) {
      return fields.containsKey(name);
    }

    boolean hasField(Field field) {
      return hasField(field.getJsonName());
    }

    Quantity readQuantity(Field field) {
      if (Quantity.parseNumber(readValue(field.getJsonName(), Number.class))
          instanceof Quantity quantity) {
        return checkValue(field, quantity);
      }
      throw createError(field.getJsonName());
    }

    ClaimOptions readOptions() {
      return new ClaimOptions(
          hasField(Field.DAYS_SUPPLY) ? Integer.valueOf((int) readNumber(Field.DAYS_SUPPLY)) : null,
          hasField(Field.OVERRIDE_REASON) ? readId(Field.OVERRIDE_REASON) : null,
          hasField(Field.PARTIAL_CLAIM_ID) ? readId(Field.PARTIAL_CLAIM_ID) : null);
    }

    <T> T readValue(String name, Class<T> type) {
      Object value = fields.remove(name);
      if (value == null || !type.isInstance(value)) {
        throw createError(name);
      }
      return type.cast(value);
    }

    String readId(Field field) {
      return checkValue(field, readValue(field.getJsonName(), String.class));
    }

    long readNumber(Field field) {
      return checkValue(field, readLong(field.getJsonName()));
    }

    long readLong(String name) {
      Long value = PrescriptionCodec.toExactLong(readValue(name, Number.class));
      if (value == null || value < 0) {
        throw createError(name);
      }
      return value;
    }

    int readInt(String name, int maximum) {
      long value = readLong(name);
      if (value > maximum) {
        throw new IllegalArgumentException(name + " is " + value + ", expected at most " + maximum);
      }
      return (int) value;
    }

    void requireEnd() {
      if (!fields.isEmpty()) {
        throw new IllegalArgumentException("unexpected fields " + fields.keySet());
      }
    }

    private static <T> T checkValue(Field field, T value) {
      if (!field.acceptsValue(value)) {
        throw createError(field.getJsonName());
      }
      return value;
    }

    private static IllegalArgumentException createError(String name) {
      return new IllegalArgumentException(name + " is missing, mistyped or out of range");
    }
  }
}
