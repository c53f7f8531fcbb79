package io.cordon.index;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A search, whose conditions all apply. It lists prescriptions if it has only {@code patientId},
 * and otherwise claims, oldest first.
 *
 * @param sinceMs with {@code untilMs}, inclusive bounds of the time of a registration or a claim
 */
public record SearchQuery(
    @Nullable String patientId,
    @Nullable String pharmacyName,
    @Nullable String claimId,
    @Nullable String prescriptionId,
    long sinceMs,
    long untilMs,
    int limit) {
  /**
   * The answer from one snapshot of the index.
   *
   * @param truncated whether further matches exceed the limit
   * @param completeUntilMs the index has every change up to this log time, and some later ones
   */
  public record Answer(
      List<Map<String, Object>> matches, boolean truncated, long completeUntilMs) {}

  private static final String PRESCRIPTION_QUERY =
      """
      SELECT prescription_id, patient_id, drug_code, quantity_per_fill, fills, min_refill_interval_ms,
        valid_for_ms, registered_at_ms, expires_at_ms, fills_remaining, cancelled, registrant,
        (SELECT name FROM clients WHERE id = registrant) AS registrant_name%s
      FROM prescriptions
      WHERE patient_id = ? AND (registered_at_ms BETWEEN ? AND ? OR registered_at_ms IS NULL)
      ORDER BY registered_at_ms NULLS FIRST, prescription_id LIMIT ?
      """;
  private static final String CLAIM_QUERY =
      """
      SELECT claims.*, (SELECT name FROM clients WHERE id = pharmacy) AS pharmacy_name, patient_id,
        drug_code
      FROM claims JOIN prescriptions USING (prescription_id)
      WHERE %1$s BETWEEN ? AND ? %2$s
      ORDER BY %1$s, claims.prescription_id, pharmacy, claim_id LIMIT ?
      """;

  public boolean listsPrescriptions() {
    return pharmacyName == null && claimId == null && prescriptionId == null;
  }

  public Answer runSearch(Database database) throws IOException {
    return database.runTransaction(
        () -> {
          IndexState state = IndexState.readState(database);
          long completeUntilMs = state.cursor().getWatermarkMs();
          if (completeUntilMs <= 0) {
            throw new IOException(
                database.getName()
                    + " is incomplete: 'cordon index' has not reached every object yet");
          }
          List<Map<String, Object>> rows =
              listsPrescriptions()
                  ? database.queryRows(
                      PRESCRIPTION_QUERY.formatted(
                          state.schemaVersion() > Schema.OLDEST_VERSION
                              ? ", assigned_pharmacy, allows_override"
                              : ""),
                      requireNonNull(patientId),
                      sinceMs,
                      untilMs,
                      limit + 1L)
                  : queryClaims(database);
          return new Answer(
              rows.subList(0, Math.min(limit, rows.size())), rows.size() > limit, completeUntilMs);
        });
  }

  private List<Map<String, Object>> queryClaims(Database database) throws SQLException {
    Map<String, @Nullable Object> valuesByColumn = new LinkedHashMap<>();
    valuesByColumn.put("patient_id", patientId);
    valuesByColumn.put(
        "pharmacy", pharmacyName == null ? null : findClientId(database, pharmacyName));
    valuesByColumn.put("claim_id", claimId);
    valuesByColumn.put("claims.prescription_id", prescriptionId);
    StringBuilder conditions = new StringBuilder();
    List<Object> values = new ArrayList<>(List.of(sinceMs, untilMs));
    valuesByColumn.forEach(
        (column, value) -> {
          if (value != null) {
            conditions.append(" AND ").append(column).append(" = ?");
            values.add(value);
          }
        });
    values.add(limit + 1L);
    return database.queryRows(
        CLAIM_QUERY.formatted(Schema.CLAIM_TIME, conditions), values.toArray());
  }

  /** A misspelt name would look like a pharmacy without claims. */
  private static long findClientId(Database database, String name) throws SQLException {
    List<Map<String, Object>> rows =
        database.queryRows(
            "SELECT id FROM clients WHERE name = ?", name.strip().toLowerCase(Locale.ROOT));
    if (rows.isEmpty()) {
      throw new IllegalArgumentException(
          "--pharmacy is '%s', but the index has no such client; one that is newly enrolled appears with its first change"
              .formatted(name));
    }
    return Database.getLong(rows.getFirst(), "id");
  }
}
