package io.cordon.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.api.ObjectRouter;
import io.cordon.testkit.files.JsonLine;
import io.cordon.testkit.files.TraceRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request as the model understands it. Fields that the operation lacks are empty or 0.
 *
 * @param prescriptionId empty if the id is invalid
 * @param claimPharmacy the owner of the claim; only a reversal can name another than the caller
 * @param quantity in thousandths
 * @param toPharmacy that of a transfer, and otherwise {@link #NO_PHARMACY}
 * @param invalidField the first invalid field, or null
 */
public record ModelRequest(
    Type type,
    int pharmacy,
    String prescriptionId,
    int claimPharmacy,
    String claimId,
    String newClaimId,
    long quantity,
    @Nullable Terms terms,
    @Nullable String invalidField,
    ClaimOptions options,
    int toPharmacy) {
  static final int NO_PHARMACY = -1;

  private static final long MAX_THOUSANDTHS = 1000L * Integer.MAX_VALUE;

  /** The optional fields of a claim, which are 0 or empty if they are absent. */
  public record ClaimOptions(int daysSupply, String overrideReason, String partialClaimId) {
    static final ClaimOptions NONE = new ClaimOptions(0, "", "");

    static ClaimOptions parseOptions(JsonNode fields) {
      ClaimOptions options =
          new ClaimOptions(
              fields.path("days_supply").asInt(),
              fields.path("override_reason").asText(""),
              fields.path("partial_claim_id").asText(""));
      return options.equals(NONE) ? NONE : options;
    }
  }

  /** Creates a request that has no field but its prescription. */
  public ModelRequest(
      Type type, int pharmacy, String prescriptionId, @Nullable String invalidField) {
    this(
        type,
        pharmacy,
        prescriptionId,
        pharmacy,
        "",
        "",
        0,
        null,
        invalidField,
        ClaimOptions.NONE,
        NO_PHARMACY);
  }

  /** An operation and its fields, in the order in which they are validated. */
  public enum Type {
    REGISTER(
        "prescription_id patient_id drug_code quantity_per_fill fills min_refill_interval_ms"
            + " valid_for_ms assigned_pharmacy allows_override"),
    AUTHORIZE("prescription_id claim_id quantity days_supply override_reason partial_claim_id"),
    REVERSE("prescription_id claim_id claim_pharmacy"),
    REBILL(
        "prescription_id claim_id new_claim_id quantity days_supply override_reason partial_claim_id"),
    CANCEL("prescription_id"),
    REINSTATE("prescription_id"),
    TRANSFER("prescription_id to_pharmacy"),
    UNASSIGN("prescription_id"),
    GET("prescription_id"),
    HISTORY("prescription_id page"),
    INVALID("op");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> fieldNames;

    Type(String fieldNames) {
      this.fieldNames = List.of(fieldNames.split(" ", -1));
    }

    boolean acceptsField(String name) {
      return name.equals("op")
          || TraceRequest.SCHEDULE_FIELDS.contains(name)
          || fieldNames.contains(name);
    }
  }

  /**
   * The registered fields of a prescription, with its current pharmacy. The quantity is in
   * thousandths.
   */
  public record Terms(
      String patientId,
      String drugCode,
      long quantityPerFill,
      long fills,
      long refillIntervalMs,
      long validForMs,
      int assignedPharmacy,
      boolean allowsOverride) {
    static Terms parseTerms(JsonNode fields) {
      return new Terms(
          fields.path("patient_id").asText(),
          fields.path("drug_code").asText(),
          parseThousandths(fields.path("quantity_per_fill")),
          fields.path("fills").asLong(),
          fields.path("min_refill_interval_ms").asLong(),
          fields.path("valid_for_ms").asLong(),
          fields.path("assigned_pharmacy").asInt(NO_PHARMACY),
          fields.path("allows_override").asBoolean());
    }

    Terms withPharmacy(int pharmacy) {
      return new Terms(
          patientId,
          drugCode,
          quantityPerFill,
          fills,
          refillIntervalMs,
          validForMs,
          pharmacy,
          allowsOverride);
    }

    boolean excludesPharmacy(int pharmacy) {
      return assignedPharmacy != NO_PHARMACY && assignedPharmacy != pharmacy;
    }
  }

  static ModelRequest parseRequest(JsonLine line) {
    JsonNode fields = line.getFields();
    int pharmacy = line.getIndex("pharmacy");
    String id = isValid(fields, "prescription_id") ? fields.path("prescription_id").asText() : "";
    Type type = Type.INVALID;
    for (Type candidate : Type.values()) {
      if (candidate.name().equalsIgnoreCase(fields.path("op").asText())) {
        type = candidate;
      }
    }
    String invalidField = findInvalidField(type, fields);
    if (invalidField != null) {
      return new ModelRequest(Type.INVALID, pharmacy, id, getServiceName(invalidField));
    }
    boolean hasClaim = type == Type.AUTHORIZE || type == Type.REVERSE || type == Type.REBILL;
    return new ModelRequest(
        type,
        pharmacy,
        id,
        fields.path(TraceRequest.CLAIM_PHARMACY_FIELD).asInt(pharmacy),
        hasClaim ? fields.path("claim_id").asText() : "",
        type == Type.REBILL ? fields.path("new_claim_id").asText() : "",
        parseThousandths(fields.path("quantity")),
        type == Type.REGISTER ? Terms.parseTerms(fields) : null,
        null,
        ClaimOptions.parseOptions(fields),
        fields.path("to_pharmacy").asInt(NO_PHARMACY));
  }

  /** Returns -1 unless {@code value} is a number with at most three decimal places. */
  static long parseThousandths(JsonNode value) {
    try {
      return value.isNumber() ? value.decimalValue().scaleByPowerOfTen(3).longValueExact() : -1;
    } catch (ArithmeticException | NumberFormatException _) {
      return -1;
    }
  }

  private static @Nullable String findInvalidField(Type type, JsonNode fields) {
    for (String name : type.fieldNames) {
      if (!isValid(fields, name)) {
        return name;
      }
    }
    String unknownName =
        fields
            .propertyStream()
            .filter(field -> !field.getValue().isNull() && !type.acceptsField(field.getKey()))
            .map(field -> getServiceName(field.getKey()))
            .min(String::compareTo)
            .orElse(null);
    if (unknownName != null) {
      return isValidId(unknownName) ? unknownName : "payload";
    }
    boolean rebillsItself =
        type == Type.REBILL && fields.path("claim_id").equals(fields.path("new_claim_id"));
    return rebillsItself ? "new_claim_id" : null;
  }

  private static String getServiceName(String traceName) {
    return traceName.equals(TraceRequest.CLAIM_PHARMACY_FIELD) ? "pharmacy" : traceName;
  }

  private static boolean isValid(JsonNode fields, String name) {
    JsonNode value = fields.path(name);
    return switch (name) {
      case "op" -> false;
      case "page", "assigned_pharmacy", TraceRequest.CLAIM_PHARMACY_FIELD ->
          !fields.hasNonNull(name) || isInRange(value, 0, Integer.MAX_VALUE);
      case "to_pharmacy" -> isInRange(value, 0, Integer.MAX_VALUE);
      case "days_supply" -> !fields.hasNonNull(name) || isInRange(value, 1, 999);
      case "allows_override" -> !fields.hasNonNull(name) || value.isBoolean();
      case "override_reason", "partial_claim_id" ->
          !fields.hasNonNull(name) || (value.isTextual() && isValidId(value.asText()));
      case "quantity", "quantity_per_fill" ->
          parseThousandths(value) > 0 && parseThousandths(value) <= MAX_THOUSANDTHS;
      case "fills" -> isInRange(value, 1, Integer.MAX_VALUE);
      case "min_refill_interval_ms" -> isInRange(value, 0, Long.MAX_VALUE);
      case "valid_for_ms" -> isInRange(value, 1, Long.MAX_VALUE);
      default -> value.isTextual() && isValidId(value.asText());
    };
  }

  private static boolean isValidId(String id) {
    return !id.isEmpty()
        && id.getBytes(UTF_8).length <= 64
        && id.codePoints().noneMatch(c -> c >= 0xD800 && c <= 0xDFFF);
  }

  private static boolean isInRange(JsonNode value, long minimum, long maximum) {
    return JsonLine.isLong(value) && value.asLong() >= minimum && value.asLong() <= maximum;
  }

  public int getObjectIndex(int objectCount) {
    return ObjectRouter.getObjectIndex(prescriptionId.getBytes(UTF_8), objectCount);
  }

  boolean needsRegistrant() {
    return type == Type.CANCEL
        || type == Type.REINSTATE
        || type == Type.UNASSIGN
        || claimPharmacy != pharmacy;
  }

  public boolean isWrite() {
    return type != Type.GET && type != Type.HISTORY && type != Type.INVALID;
  }
}
