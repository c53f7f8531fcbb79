package io.cordon.index;

import static java.util.Objects.requireNonNull;

import io.cordon.backup.RecordScanner;
import io.cordon.execution.ServiceEntries;
import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Inserts the rows of one object of a backup. */
final class ObjectLoader implements RecordScanner.Visitor<Map<String, Object>> {
  private static final int BATCH_ROW_COUNT = 10_000;

  private final Database database;
  private final int object;
  private final RowBatch prescriptions = RowBatch.createForPrescriptions();
  private final RowBatch claims = RowBatch.createForClaims(/* conflictClause= */ "");
  private final RowBatch unlistedClaims = RowBatch.createForUnlistedClaims();
  private long rowCount;

  ObjectLoader(Database database, int object) {
    this.database = database;
    this.object = object;
  }

  @Override
  public Map<String, Object> convertRecord(Map<String, Object> fields) {
    Map<String, Object> row = new HashMap<>(fields);
    row.put("object", object);
    long expiresAtMs = Database.getLong(row, "expires_at_ms");
    if (expiresAtMs != Long.MAX_VALUE) {
      row.put("registered_at_ms", expiresAtMs - Database.getLong(row, "valid_for_ms"));
    }
    return row;
  }

  @Override
  public void addRecord(Map<String, Object> row) throws IOException {
    addRow(prescriptions, row);
    for (Map<String, Object> claim : listClaims(row)) {
      claim.put("prescription_id", requireNonNull(row.get("prescription_id")));
      addRow(claims, claim);
    }
  }

  @Override
  public void addEntry(ServiceEntries.HashedEntry entry) throws IOException {
    Map<String, Object> fields =
        new HashMap<>(new PrescriptionCodec().describeValue(entry.value()));
    if (fields.containsKey("patient_id")) {
      fields.put("prescription_id", HashedRows.formatPlaceholder(entry.keyHash()));
      addRecord(convertRecord(fields));
    } else if (fields.containsKey("reversed")) {
      fields.put("key_hash", Digests.formatHex(entry.keyHash()));
      addRow(unlistedClaims, fields);
    }
  }

  long getRowCount() {
    return rowCount;
  }

  void insertRows() throws SQLException {
    for (RowBatch batch : List.of(prescriptions, claims, unlistedClaims)) {
      batch.insertRows(database);
    }
  }

  private void addRow(RowBatch batch, Map<String, Object> row) throws IOException {
    batch.addRow(row);
    if (++rowCount % BATCH_ROW_COUNT == 0) {
      try {
        insertRows();
      } catch (SQLException e) {
        throw database.describeFailure(e);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static List<Map<String, Object>> listClaims(Map<String, Object> record) {
    return (List<Map<String, Object>>) record.getOrDefault("claims", List.of());
  }
}
