package io.cordon.testkit.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.testkit.files.JsonLine;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A certified result. A number that the result lacks is {@link #ABSENT}.
 *
 * @param field the field that INVALID_ARGUMENT names, or empty
 * @param quantityRemaining in thousandths
 * @param prescription present for FOUND, except in a history, whose claims are not checked
 */
public record ModelResult(
    String status,
    long fillNumber,
    long fillsRemaining,
    String field,
    @Nullable Prescription prescription,
    @Nullable Boolean fillReleased,
    long nextFillAtMs,
    boolean alreadyCancelled,
    long quantityRemaining,
    long fromPharmacy) {
  static final long ABSENT = -1;

  /** The fields of FOUND. */
  public record Prescription(
      String id, ModelRequest.Terms terms, long expiresAtMs, boolean cancelled) {}

  public ModelResult(
      String status,
      long fillNumber,
      long fillsRemaining,
      String field,
      @Nullable Prescription prescription) {
    this(
        status,
        fillNumber,
        fillsRemaining,
        field,
        prescription,
        null,
        ABSENT,
        false,
        ABSENT,
        ABSENT);
  }

  /** Creates a result without counts, a field or a prescription. */
  ModelResult(
      String status, @Nullable Boolean fillReleased, long nextFillAtMs, boolean alreadyCancelled) {
    this(
        status,
        ABSENT,
        ABSENT,
        "",
        null,
        fillReleased,
        nextFillAtMs,
        alreadyCancelled,
        ABSENT,
        ABSENT);
  }

  static ModelResult createApproval(long fillNumber, long fillsRemaining, long quantityRemaining) {
    return new ModelResult(
        "APPROVED",
        fillNumber,
        fillsRemaining,
        "",
        null,
        null,
        ABSENT,
        false,
        quantityRemaining,
        ABSENT);
  }

  static ModelResult createTransfer(long fromPharmacy) {
    return new ModelResult(
        "TRANSFERRED", ABSENT, ABSENT, "", null, null, ABSENT, false, ABSENT, fromPharmacy);
  }

  static ModelResult parseResult(JsonLine line) {
    JsonNode fields = line.getFields();
    String status = line.getString("status").toUpperCase(Locale.ROOT).intern();
    return new ModelResult(
        status,
        fields.path("fill_number").asLong(ABSENT),
        fields.path("fills_remaining").asLong(ABSENT),
        fields.path("field").asText(""),
        status.equals("FOUND") && !fields.has("claims")
            ? new Prescription(
                fields.path("prescription_id").asText(),
                ModelRequest.Terms.parseTerms(fields),
                fields.path("expires_at_ms").asLong(ABSENT),
                fields.path("cancelled").asBoolean())
            : null,
        fields.has("fill_released") ? fields.path("fill_released").asBoolean() : null,
        fields.path("next_fill_at_ms").asLong(ABSENT),
        fields.path("already_cancelled").asBoolean(),
        ModelRequest.parseThousandths(fields.path("quantity_remaining")),
        fields.path("from_pharmacy").asLong(ABSENT));
  }

  /** Returns whether only a service revision before 2 gives this result. */
  boolean lacksUndoFields() {
    return (hasStatus("REVERSED") && fillReleased == null)
        || (hasStatus("REFILL_TOO_SOON") && nextFillAtMs == ABSENT);
  }

  boolean hasStatus(String expected) {
    return status.equals(expected);
  }

  @Override
  public String toString() {
    return status
        + (fillNumber == ABSENT ? "" : " fill_number=" + fillNumber)
        + (fillsRemaining == ABSENT ? "" : " fills_remaining=" + fillsRemaining)
        + (fillReleased == null ? "" : " fill_released=" + fillReleased)
        + (nextFillAtMs == ABSENT ? "" : " next_fill_at_ms=" + nextFillAtMs)
        + (alreadyCancelled ? " already_cancelled=true" : "")
        + (quantityRemaining == ABSENT ? "" : " quantity_remaining=" + quantityRemaining / 1e3)
        + (fromPharmacy == ABSENT ? "" : " from_pharmacy=" + fromPharmacy)
        + (field.isEmpty() ? "" : " field=" + field)
        + (prescription == null ? "" : " " + prescription);
  }
}
