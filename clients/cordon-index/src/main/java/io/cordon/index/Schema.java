package io.cordon.index;

import io.cordon.backup.ProgressTimer;
import java.sql.SQLException;
import java.util.List;

/** The tables and their SQL indexes. docs/search.md describes them. */
final class Schema {
  static final int VERSION = 2;

  /** Release 0.5.0 and earlier wrote it. */
  static final int OLDEST_VERSION = 1;

  private static final List<String> VERSION_2_COLUMNS =
      List.of(
          "prescriptions ADD COLUMN assigned_pharmacy BIGINT",
          "prescriptions ADD COLUMN allows_override BOOLEAN",
          "claims ADD COLUMN days_supply INTEGER",
          "claims ADD COLUMN override_reason TEXT",
          "claims ADD COLUMN partial_claim_id TEXT");

  private static final List<String> TABLES =
      List.of(
          """
          prescriptions (prescription_id TEXT NOT NULL, patient_id TEXT NOT NULL,
            drug_code TEXT NOT NULL, quantity_per_fill INTEGER NOT NULL, fills INTEGER NOT NULL,
            min_refill_interval_ms BIGINT NOT NULL, valid_for_ms BIGINT NOT NULL,
            registered_at_ms BIGINT, expires_at_ms BIGINT NOT NULL, fills_remaining INTEGER NOT NULL,
            cancelled BOOLEAN NOT NULL, registrant BIGINT NOT NULL,
            unlisted_claim_count INTEGER NOT NULL, object INTEGER NOT NULL)\
          """,
          """
          claims (prescription_id TEXT NOT NULL, pharmacy BIGINT NOT NULL, claim_id TEXT NOT NULL,
            quantity INTEGER, fill_number INTEGER, approved_at_ms BIGINT, reversed BOOLEAN NOT NULL,
            reversed_at_ms BIGINT)\
          """,
          "clients (id BIGINT PRIMARY KEY, name TEXT NOT NULL)",
          "unlisted_claims (key_hash TEXT PRIMARY KEY, reversed BOOLEAN NOT NULL)",
          """
          index_state (schema_version INTEGER PRIMARY KEY, transaction_count BIGINT NOT NULL,
            complete_until_ms BIGINT NOT NULL, feed_cursor BLOB NOT NULL)\
          """);

  /** The time of a claim, which is that of its reversal if it was never approved. */
  static final String CLAIM_TIME = "COALESCE(approved_at_ms, reversed_at_ms)";

  private static final List<String> INDEXES =
      List.of(
          "UNIQUE INDEX prescriptions_by_id ON prescriptions (prescription_id)",
          "INDEX prescriptions_by_patient ON prescriptions (patient_id)",
          "INDEX prescriptions_by_expiry ON prescriptions (expires_at_ms)",
          "UNIQUE INDEX claims_by_prescription ON claims (prescription_id, pharmacy, claim_id)",
          "INDEX claims_by_pharmacy ON claims (pharmacy, " + CLAIM_TIME + ")",
          "INDEX claims_by_id ON claims (claim_id, pharmacy)");

  private Schema() {}

  static void createTables(Database database) throws SQLException {
    if (database.isPostgres()
        && database
            .queryRows("SELECT 1 WHERE current_setting('server_encoding') = 'UTF8'")
            .isEmpty()) {
      throw new IllegalArgumentException(database.getName() + " must have the encoding UTF8");
    }
    for (String table : TABLES) {
      database.executeUpdate("CREATE TABLE " + translateTypes(database, table));
    }
    upgradeTables(database);
    if (database.isPostgres()) {
      // An update that fits in its row's page writes no SQL index.
      database.executeUpdate("ALTER TABLE prescriptions SET (fillfactor = 90)");
      database.executeUpdate("ALTER TABLE claims SET (fillfactor = 90)");
    }
  }

  /** Converts the tables of {@link #OLDEST_VERSION}. An INTEGER of SQLite can hold a fraction. */
  static void upgradeTables(Database database) throws SQLException {
    for (String column : VERSION_2_COLUMNS) {
      database.executeUpdate("ALTER TABLE " + translateTypes(database, column));
    }
    if (database.isPostgres()) {
      database.executeUpdate("ALTER TABLE prescriptions ALTER quantity_per_fill TYPE NUMERIC");
      database.executeUpdate("ALTER TABLE claims ALTER quantity TYPE NUMERIC");
    }
    database.executeUpdate("UPDATE index_state SET schema_version = ?", VERSION);
  }

  private static String translateTypes(Database database, String definition) {
    return database.isPostgres()
        ? definition.replace("TEXT", "TEXT COLLATE \"C\"").replace("BLOB", "BYTEA")
        : definition;
  }

  /** Follows the first load of a backup, because sorting once is faster than random insertions. */
  static void createIndexes(Database database, ProgressTimer progress) throws SQLException {
    for (String index : INDEXES) {
      progress.reportIfDue(() -> "Sorting: CREATE " + index);
      database.executeUpdate("CREATE " + index);
    }
    if (database.isPostgres()) {
      database.executeUpdate("ANALYZE prescriptions, claims, clients");
    }
  }

  /** A table of a PostgreSQL publication accepts updates and deletions only if it names its key. */
  static void setReplicaIdentities(Database database) throws SQLException {
    if (database.isPostgres()) {
      setReplicaIdentity(database, "prescriptions", "prescriptions_by_id");
      setReplicaIdentity(database, "claims", "claims_by_prescription");
    }
  }

  /** Only an owner may alter the table, and an identity that one has chosen stays. */
  private static void setReplicaIdentity(Database database, String table, String index)
      throws SQLException {
    String query =
        "SELECT 1 FROM pg_class WHERE oid = to_regclass(?) AND relreplident = 'd' AND pg_has_role(relowner, 'USAGE')";
    if (!database.queryRows(query, table).isEmpty()) {
      database.executeUpdate("ALTER TABLE " + table + " REPLICA IDENTITY USING INDEX " + index);
    }
  }
}
