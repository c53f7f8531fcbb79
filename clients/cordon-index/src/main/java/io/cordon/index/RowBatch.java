package io.cordon.index;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rows to insert, from maps with the service's field names. */
final class RowBatch {
  private static final List<String> PRESCRIPTION_COLUMNS =
      List.of(
          "prescription_id",
          "patient_id",
          "drug_code",
          "quantity_per_fill",
          "fills",
          "min_refill_interval_ms",
          "valid_for_ms",
          "registered_at_ms",
          "expires_at_ms",
          "fills_remaining",
          "cancelled",
          "registrant",
          "unlisted_claim_count",
          "object",
          "assigned_pharmacy",
          "allows_override");
  private static final List<String> CLAIM_COLUMNS =
      List.of(
          "prescription_id",
          "pharmacy",
          "claim_id",
          "quantity",
          "fill_number",
          "approved_at_ms",
          "reversed",
          "reversed_at_ms",
          "days_supply",
          "override_reason",
          "partial_claim_id");

  private final List<String> columns;
  private final String sql;
  private final List<@Nullable Object[]> rows = new ArrayList<>();

  private RowBatch(String table, List<String> columns, String conflictClause) {
    this.columns = columns;
    sql =
        "INSERT INTO %s (%s) VALUES (?%s) %s"
            .formatted(
                table,
                String.join(", ", columns),
                ", ?".repeat(columns.size() - 1),
                conflictClause);
  }

  static RowBatch createForPrescriptions() {
    return new RowBatch("prescriptions", PRESCRIPTION_COLUMNS, "");
  }

  static RowBatch createForClaims(String conflictClause) {
    return new RowBatch("claims", CLAIM_COLUMNS, conflictClause);
  }

  static RowBatch createForUnlistedClaims() {
    return new RowBatch(
        "unlisted_claims",
        List.of("key_hash", "reversed"),
        "ON CONFLICT (key_hash) DO UPDATE SET reversed = excluded.reversed");
  }

  static RowBatch createForClients() {
    return new RowBatch(
        "clients", List.of("id", "name"), "ON CONFLICT (id) DO UPDATE SET name = excluded.name");
  }

  void addRow(Map<String, ?> fields) {
    rows.add(selectValues(fields, columns));
  }

  static @Nullable Object[] selectValues(Map<String, ?> fields, List<String> columns) {
    @Nullable Object[] values = new Object[columns.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = fields.get(columns.get(index));
    }
    return values;
  }

  void insertRows(Database database) throws SQLException {
    database.executeBatch(sql, rows);
    rows.clear();
  }
}
