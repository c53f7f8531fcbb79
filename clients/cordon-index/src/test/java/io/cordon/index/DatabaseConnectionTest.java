package io.cordon.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.ExternalPrograms;
import io.cordon.prescriptions.PrescriptionRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseConnectionTest {
  @TempDir static Path serverDirectory;
  private static PostgresServer server;

  @TempDir Path directory;

  @AfterAll
  static void stopServer() throws Exception {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void aDeletedSqliteFileStopsTheWriterAndIsNotCreatedAgain() throws Exception {
    Path file = directory.resolve("index.db");
    DatabaseAddress address = DatabaseAddress.resolveLocation(file.toString(), false);
    assertThatThrownBy(
            () -> {
              try (Database database = Database.openForWriting(file.toString())) {
                Files.delete(file);
                Thread.sleep(600);
                database.runTransaction(() -> database.queryRows("SELECT 1"));
              }
            })
        .hasMessageContaining("has been deleted");
    assertThatThrownBy(() -> DriverManager.getConnection(address.jdbcUrl(), address.properties()))
        .isInstanceOf(SQLException.class);
    assertThat(file).doesNotExist();
  }

  @Test
  void aConnectionStringIsNoFileName() {
    for (String location :
        List.of("host=127.0.0.1 dbname=index", "connect_timeout=3 dbname = index")) {
      assertThatThrownBy(() -> Database.openForReading(location))
          .hasMessageContaining("postgresql://");
    }
  }

  @Test
  void aDemandForProtectionIsNeverIgnored() throws Exception {
    String url = createDatabase();
    for (String option :
        List.of("channel_binding=require", "sslMode=verify-full", "require_auth=gss")) {
      assertThatThrownBy(() -> Database.openForWriting(url + "?" + option).close(), option)
          .hasMessageNotContaining("s3cret");
    }
    for (Map<String, String> environment :
        List.of(Map.of("PGSSLMODE", "require"), Map.of("PGREQUIRESSL", "1"))) {
      assertThatThrownBy(
              () -> {
                DatabaseAddress address = DatabaseAddress.parsePostgresUrl(url, false, environment);
                DriverManager.getConnection(address.jdbcUrl(), address.properties()).close();
              })
          .hasMessageContaining("SSL");
    }
    Database.openForWriting(
            url + "?channel_binding=prefer&connect_timeout=9&require_auth=scram-sha-256&")
        .close();
  }

  @Test
  void aWriterHasTimeoutsWhateverOtherOptionsItsUrlHas() throws Exception {
    String url = createDatabase() + "?options=-c%20work_mem=9MB";
    try (Database database = Database.openForWriting(url)) {
      assertThat(
              database.queryRows(
                  "SELECT setting FROM pg_settings WHERE name IN ('lock_timeout', 'tcp_keepalives_idle', 'work_mem') ORDER BY name"))
          .extracting(row -> row.get("setting"))
          .containsExactly("45000", "10", "9216");
    }
    assertThat(DatabaseAddress.resolveLocation(url, false).properties())
        .containsEntry("socketTimeout", "60");
  }

  @Test
  void onlyALongOperationOutlastsTheTimeout() throws Exception {
    try (Database database = Database.openForWriting(createDatabase() + "?socketTimeout=2")) {
      database.runWithoutTimeout(() -> database.queryRows("SELECT 1 FROM pg_sleep(2.2)"));
      assertThatThrownBy(() -> database.queryRows("SELECT 1 FROM pg_sleep(60)"))
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  void aBatchThatFillsTheBuffersOfAPausedServerTimesOut() throws Exception {
    Database database = Database.openForWriting(createDatabase() + "?socketTimeout=1");
    database.executeUpdate("CREATE TABLE blobs (content bytea)");
    String processId =
        database.queryRows("SELECT pg_backend_pid() AS pid").getFirst().get("pid").toString();
    List<Object[]> rows = Collections.nCopies(32, new Object[] {new byte[1 << 20]});
    ExternalPrograms.runProcess(new ProcessBuilder("kill", "-STOP", processId));
    try {
      FutureTask<int[]> batch =
          new FutureTask<>(() -> database.executeBatch("INSERT INTO blobs VALUES (?)", rows));
      Thread.ofPlatform().daemon().start(batch);
      assertThatThrownBy(() -> batch.get(30, TimeUnit.SECONDS))
          .hasCauseInstanceOf(SQLException.class);
    } finally {
      ExternalPrograms.runProcess(new ProcessBuilder("kill", "-CONT", processId));
      database.close();
    }
  }

  @Test
  void publishedTablesAcceptUpdatesAndDeletions() throws Exception {
    try (Database database = Database.openForWriting(createDatabase())) {
      database.executeUpdate("CREATE PUBLICATION everything FOR ALL TABLES");
      ExecutedObjects objects = new ExecutedObjects();
      IndexWriter writer = new IndexWriter(database, objects.cluster, _ -> {});
      writer.loadMissingObjects(null);
      objects.executeRequest(
          0, new PrescriptionRequest.Register("RX", "P", "D", 1, 2, 0, 9_000_000));
      writer.applyPage(objects.readPage(writer.getCursor(), 0, 1), id -> "name-" + id);
      objects.executeRequest(1, new PrescriptionRequest.Authorize("RX", "C", 1));
      writer.applyPage(objects.readPage(writer.getCursor(), 0, 1), id -> "name-" + id);
      assertThat(database.queryRows("SELECT fills_remaining FROM prescriptions"))
          .containsExactly(Map.of("fills_remaining", 1L));
    }
  }

  private static String createDatabase() throws IOException, InterruptedException, SQLException {
    if (server == null) {
      server = new PostgresServer(serverDirectory);
    }
    return server.createDatabase();
  }
}
