package io.cordon.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.FeedCursorRecord;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The one row of {@code index_state}.
 *
 * @param cursor has an empty digest for each object that is not loaded yet
 */
record IndexState(int schemaVersion, long transactionCount, FeedCursor cursor) {
  static final ObjectCursor NOT_LOADED = new ObjectCursor(0, ByteString.EMPTY, 0);

  static IndexState readState(Database database) throws SQLException, IOException {
    List<Map<String, Object>> rows =
        database.hasRelation("index_state")
            ? database.queryRows("SELECT * FROM index_state")
            : List.of();
    if (rows.size() != 1) {
      throw new IllegalArgumentException(
          database.getName() + " has no index; 'cordon index' writes one");
    }
    Map<String, Object> row = rows.getFirst();
    long schemaVersion = Database.getLong(row, "schema_version");
    if (schemaVersion < Schema.OLDEST_VERSION || schemaVersion > Schema.VERSION) {
      throw new IllegalArgumentException(
          "%s has schema_version %s, expected %d"
              .formatted(database.getName(), row.get("schema_version"), Schema.VERSION));
    }
    try {
      return new IndexState(
          (int) schemaVersion,
          Database.getLong(row, "transaction_count"),
          FeedCursor.fromRecord(
              Messages.parseMessage(
                  FeedCursorRecord.parser(),
                  ByteString.copyFrom((byte[]) requireNonNull(row.get("feed_cursor"))))));
    } catch (InvalidMessageException e) {
      throw new IOException(
          database.getName() + " has a damaged feed_cursor: " + e.getMessage(), e);
    }
  }

  static void insertState(Database database, ClusterIdentity cluster) throws SQLException {
    FeedCursor cursor =
        new FeedCursor(
            cluster.getClusterId(), Collections.nCopies(cluster.getObjectCount(), NOT_LOADED));
    database.executeUpdate(
        "INSERT INTO index_state VALUES (?, 0, 0, ?)",
        Schema.VERSION,
        cursor.toRecord().toByteArray());
  }

  /**
   * Starts a transaction: takes the write lock, and fails unless this is still the stored state.
   */
  void lockState(Database database) throws SQLException, IOException {
    if (database.executeUpdate(
            "UPDATE index_state SET transaction_count = transaction_count + 1 WHERE transaction_count = ?",
            transactionCount)
        != 1) {
      throw new IOException("another 'cordon index' is writing to " + database.getName());
    }
  }

  /** Ends the transaction that {@link #lockState} started. */
  IndexState storeCursor(Database database, FeedCursor next) throws SQLException {
    database.executeUpdate(
        "UPDATE index_state SET complete_until_ms = ?, feed_cursor = ?",
        next.getWatermarkMs(),
        next.toRecord().toByteArray());
    return new IndexState(schemaVersion, transactionCount + 1, next);
  }
}
