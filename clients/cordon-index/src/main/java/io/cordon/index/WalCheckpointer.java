package io.cordon.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.TimeUnit;

/**
 * Copies SQLite's write-ahead log into the database during later transactions, which doubles their
 * rate.
 */
final class WalCheckpointer implements AutoCloseable {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_WAL_PAGES = 200_000;

  private final DatabaseAddress address;
  private final Object fileKey;
  private final BackgroundTask background = new BackgroundTask();
  private long lastStartNs = System.nanoTime();
  private volatile int walPageCount;

  WalCheckpointer(DatabaseAddress address) throws IOException {
    this.address = address;
    fileKey = readFileKey();
  }

  /** Call it after each commit. */
  void checkpointIfDue() throws IOException {
    if (!background.isDone() || System.nanoTime() - lastStartNs < INTERVAL_NS) {
      return;
    }
    lastStartNs = System.nanoTime();
    boolean isFull = walPageCount >= MAX_WAL_PAGES;
    background.startTask(this::runCheckpoint);
    if (isFull) {
      // SQLite reuses the log only if all of it is copied when a transaction starts.
      background.waitForTask();
      walPageCount = 0;
    }
  }

  @Override
  public void close() throws IOException {
    background.close();
  }

  private Object readFileKey() throws IOException {
    return Files.getAttribute(Path.of(address.name()), "fileKey");
  }

  private void runCheckpoint() throws IOException {
    if (!Files.exists(Path.of(address.name())) || !readFileKey().equals(fileKey)) {
      throw new IOException(address.name() + " has been deleted or replaced");
    }
    try (Connection connection =
            DriverManager.getConnection(address.jdbcUrl(), address.properties());
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("PRAGMA wal_checkpoint(PASSIVE)")) {
      walPageCount = result.next() ? result.getInt("log") : 0;
    } catch (SQLException e) {
      throw new IOException(address.name() + ": " + e.getMessage(), e);
    }
  }
}
