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
    @Nullable String invalidField) {

  /** An operation and its fields, in the order in which they are validated. */
  public enum Type {
    REGISTER(
        "prescription_id patient_id drug_code quantity_per_fill fills min_refill_interval_ms"
            + " valid_for_ms"),
    AUTHORIZE("prescription_id claim_id quantity"),
    REVERSE("prescription_id claim_id claim_pharmacy"),
    REBILL("prescription_id claim_id new_claim_id quantity"),
    CANCEL("prescription_id"),
    REINSTATE("prescription_id"),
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

  /** The registered fields of a prescription. */
  public record Terms(
      String patientId,
      String drugCode,
      long quantityPerFill,
      long fills,
      long refillIntervalMs,
      long validForMs) {
    static Terms parseTerms(JsonNode fields) {
      return new Terms(
          fields.path("patient_id").asText(),
          fields.path("drug_code").asText(),
          fields.path("quantity_per_fill").asLong(),
          fields.path("fills").asLong(),
          fields.path("min_refill_interval_ms").asLong(),
          fields.path("valid_for_ms").asLong());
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
      return new ModelRequest(
          Type.INVALID, pharmacy, id, pharmacy, "", "", 0, null, getServiceName(invalidField));
    }
    boolean hasClaim = type == Type.AUTHORIZE || type == Type.REVERSE || type == Type.REBILL;
    return new ModelRequest(
        type,
        pharmacy,
        id,
        fields.path(TraceRequest.CLAIM_PHARMACY_FIELD).asInt(pharmacy),
        hasClaim ? fields.path("claim_id").asText() : "",
        type == Type.REBILL ? fields.path("new_claim_id").asText() : "",
        fields.path("quantity").asLong(),
        type == Type.REGISTER ? Terms.parseTerms(fields) : null,
        null);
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
      case "page", TraceRequest.CLAIM_PHARMACY_FIELD ->
          !fields.hasNonNull(name) || isInRange(value, 0, Integer.MAX_VALUE);
      case "quantity", "quantity_per_fill", "fills" -> isInRange(value, 1, Integer.MAX_VALUE);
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
    return type == Type.CANCEL || type == Type.REINSTATE || claimPharmacy != pharmacy;
  }

  public boolean isWrite() {
    return type != Type.GET && type != Type.HISTORY && type != Type.INVALID;
  }
}
