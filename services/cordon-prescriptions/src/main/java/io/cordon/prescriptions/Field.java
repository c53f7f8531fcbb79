package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A request field and its valid values. The ordinal is the wire code, so constants are only ever
 * appended.
 */
public enum Field {
  /** The payload as a whole: an unknown format version, or bytes after the last field. */
  PAYLOAD,
  OP,
  PRESCRIPTION_ID,
  PATIENT_ID,
  DRUG_CODE,
  CLAIM_ID,
  NEW_CLAIM_ID,
  QUANTITY_PER_FILL(1, Integer.MAX_VALUE),
  FILLS(1, Integer.MAX_VALUE),
  MIN_REFILL_INTERVAL_MS(0, Long.MAX_VALUE),
  VALID_FOR_MS(1, Long.MAX_VALUE),
  QUANTITY(1, Integer.MAX_VALUE),
  PAGE(0, Integer.MAX_VALUE),
  /** A field that the operation does not have. Its name follows this code. */
  UNKNOWN,
  /** A client id. It is optional, and the last field of its payload. */
  PHARMACY(0, Integer.MAX_VALUE),
  TO_PHARMACY(0, Integer.MAX_VALUE),
  ASSIGNED_PHARMACY(0, Integer.MAX_VALUE),
  ALLOWS_OVERRIDE,
  DAYS_SUPPLY(1, 999),
  OVERRIDE_REASON,
  PARTIAL_CLAIM_ID;

  static final int MAX_ID_BYTES = 64;

  private final String jsonName = name().toLowerCase(Locale.ROOT);
  private final long minimum;
  private final long maximum;

  Field() {
    this(0, 0);
  }

  Field(long minimum, long maximum) {
    this.minimum = minimum;
    this.maximum = maximum;
  }

  public String getJsonName() {
    return jsonName;
  }

  int getFirstRevision() {
    return switch (this) {
      case PAGE, UNKNOWN -> 1;
      case PHARMACY -> PrescriptionService.UNDO_REVISION;
      case TO_PHARMACY,
          ASSIGNED_PHARMACY,
          ALLOWS_OVERRIDE,
          DAYS_SUPPLY,
          OVERRIDE_REASON,
          PARTIAL_CLAIM_ID ->
          PrescriptionService.CLAIM_OPTIONS_REVISION;
      default -> 0;
    };
  }

  boolean isOptional() {
    return this == PHARMACY || isTagged();
  }

  /** Returns whether a payload has this field after its code, and only if it is present. */
  boolean isTagged() {
    return compareTo(ASSIGNED_PHARMACY) >= 0;
  }

  boolean isQuantity() {
    return this == QUANTITY || this == QUANTITY_PER_FILL;
  }

  boolean isNumeric() {
    return maximum > 0;
  }

  /** Returns whether {@code value} has this field's type, and is in range or a well-formed id. */
  boolean acceptsValue(@Nullable Object value) {
    if (value == null) {
      return isOptional();
    }
    if (this == ALLOWS_OVERRIDE) {
      return value instanceof Boolean;
    }
    if (isQuantity()) {
      return value instanceof Quantity quantity
          && quantity.thousandths() > 0
          && quantity.getCeiling() <= maximum;
    }
    if (isNumeric()) {
      return value instanceof Long number && number >= minimum && number <= maximum;
    }
    if (!(value instanceof String id) || id.isEmpty() || id.length() > MAX_ID_BYTES) {
      return false;
    }
    // The round trip fails for an unpaired surrogate, which would alias the id that has '?' there.
    byte[] bytes = id.getBytes(UTF_8);
    return bytes.length <= MAX_ID_BYTES && id.equals(new String(bytes, UTF_8));
  }
}
