package io.cordon.index;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connection to SQLite or PostgreSQL that hides their differences. It is for one thread. */
public final class Database implements Closeable {
  /** The body of a transaction. */
  interface Work<T> {
    T run() throws SQLException, IOException;
  }

  /** PostgreSQL's text cannot hold U+0000, which is stored there as this noncharacter and '0'. */
  private static final String ESCAPE = "\uFFFF";

  private static final Set<String> BOOLEAN_COLUMNS =
      Set.of("allows_override", "cancelled", "reversed");

  private final Connection connection;
  private final String name;
  private final boolean isPostgres;
  private final @Nullable WalCheckpointer checkpointer;
  private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();

  private Database(Connection connection, DatabaseAddress address, boolean readOnly)
      throws SQLException, IOException {
    this.connection = connection;
    name = address.name();
    isPostgres = address.isPostgres();
    checkpointer = isPostgres || readOnly ? null : new WalCheckpointer(address);
    if (checkpointer != null) {
      queryRows("PRAGMA wal_autocheckpoint = 0");
    }
  }

  /** Opens a PostgreSQL URL or a SQLite file, which it creates if it is missing. */
  public static Database openForWriting(String location) throws IOException {
    return openDatabase(location, /* readOnly= */ false);
  }

  public static Database openForReading(String location) throws IOException {
    return openDatabase(location, /* readOnly= */ true);
  }

  private static Database openDatabase(String location, boolean readOnly) throws IOException {
    DatabaseAddress address = DatabaseAddress.resolveLocation(location, readOnly);
    try {
      return new Database(
          DriverManager.getConnection(address.jdbcUrl(), address.properties()), address, readOnly);
    } catch (SQLException e) {
      throw new IOException(address.name() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the location without credentials. */
  public String getName() {
    return name;
  }

  boolean isPostgres() {
    return isPostgres;
  }

  <T> T runTransaction(Work<T> work) throws IOException {
    try {
      connection.setAutoCommit(false);
      try {
        T result = work.run();
        connection.commit();
        if (checkpointer != null) {
          checkpointer.checkpointIfDue();
        }
        return result;
      } catch (SQLException | IOException | RuntimeException e) {
        rollBack(e);
        throw e;
      }
    } catch (SQLException e) {
      throw describeFailure(e);
    }
  }

  /** Runs statements whose duration grows with the tables, without PostgreSQL's reply timeout. */
  <T> T runWithoutTimeout(Work<T> work) throws SQLException, IOException {
    int timeoutMs = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, 0);
    T result = work.run();
    connection.setNetworkTimeout(Runnable::run, timeoutMs);
    return result;
  }

  /** The first exception of a batch quotes the statement, and the next one has the cause. */
  IOException describeFailure(SQLException failure) {
    return new IOException(
        name + ": " + Objects.requireNonNullElse(failure.getNextException(), failure).getMessage(),
        failure);
  }

  /** Returns whether a table or an SQL index exists. */
  boolean hasRelation(String relation) throws SQLException {
    return !queryRows(
            isPostgres
                ? "SELECT 1 WHERE to_regclass(?) IS NOT NULL"
                : "SELECT 1 FROM sqlite_schema WHERE name = ?",
            relation)
        .isEmpty();
  }

  /** Returns the number of changed rows. */
  int executeUpdate(String sql, @Nullable Object... values) throws SQLException {
    return bindValues(sql, values).executeUpdate();
  }

  /**
   * Returns the number of changed rows for each of {@code rows}, unless the statement is an
   * insertion.
   */
  int[] executeBatch(String sql, List<@Nullable Object[]> rows) throws SQLException {
    for (@Nullable Object[] values : rows) {
      bindValues(sql, values).addBatch();
    }
    return rows.isEmpty() ? new int[0] : prepareStatement(sql).executeBatch();
  }

  /**
   * Returns each row's columns that are not null, as strings, longs, decimals, booleans and byte
   * arrays.
   */
  List<Map<String, Object>> queryRows(String sql, @Nullable Object... values) throws SQLException {
    List<Map<String, Object>> rows = new ArrayList<>();
    try (ResultSet results = bindValues(sql, values).executeQuery()) {
      List<String> labels = new ArrayList<>();
      while (labels.size() < results.getMetaData().getColumnCount()) {
        labels.add(results.getMetaData().getColumnLabel(labels.size() + 1));
      }
      while (results.next()) {
        Map<String, Object> row = new LinkedHashMap<>();
        for (int index = 0; index < labels.size(); index++) {
          if (results.getObject(index + 1) instanceof Object value) {
            row.put(labels.get(index), decodeValue(labels.get(index), value));
          }
        }
        rows.add(row);
      }
    }
    return rows;
  }

  static long getLong(Map<String, ?> fields, String name) {
    return ((Number) requireNonNull(fields.get(name))).longValue();
  }

  @Override
  public void close() throws IOException {
    try (connection) {
      if (checkpointer != null) {
        checkpointer.close();
      }
    } catch (SQLException e) {
      throw describeFailure(e);
    }
  }

  private void rollBack(Exception cause) {
    try {
      connection.rollback();
    } catch (SQLException e) {
      cause.addSuppressed(e);
    }
  }

  private PreparedStatement prepareStatement(String sql) throws SQLException {
    PreparedStatement statement = statementsBySql.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statementsBySql.put(sql, statement);
    }
    return statement;
  }

  private PreparedStatement bindValues(String sql, @Nullable Object[] values) throws SQLException {
    PreparedStatement statement = prepareStatement(sql);
    for (int index = 0; index < values.length; index++) {
      // After a change of type, PostgreSQL parses a statement again. This null fits every type.
      switch (values[index]) {
        case null -> statement.setNull(index + 1, Types.OTHER);
        case BigDecimal decimal -> statement.setBigDecimal(index + 1, decimal);
        case Number number -> statement.setLong(index + 1, number.longValue());
        case String text when isPostgres ->
            statement.setString(
                index + 1, text.replace(ESCAPE, ESCAPE + "1").replace("\0", ESCAPE + "0"));
        case Object value -> statement.setObject(index + 1, value);
      }
    }
    return statement;
  }

  private Object decodeValue(String label, Object value) {
    return switch (value) {
      case String text when isPostgres ->
          text.replace(ESCAPE + "0", "\0").replace(ESCAPE + "1", ESCAPE);
      case Number number when BOOLEAN_COLUMNS.contains(label) -> number.longValue() != 0;
      case BigDecimal decimal when decimal.scale() > 0 -> decimal;
      case Double number ->
          BigDecimal.valueOf(number).setScale(3, RoundingMode.HALF_EVEN).stripTrailingZeros();
      case Number number -> number.longValue();
      default -> value;
    };
  }
}
