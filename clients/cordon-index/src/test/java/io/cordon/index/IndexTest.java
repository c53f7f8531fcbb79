package io.cordon.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.client.changefeed.FeedCursor;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.ClaimOptions;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionRequest.Authorize;
import io.cordon.prescriptions.PrescriptionRequest.Register;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.prescriptions.Quantity;
import io.cordon.protocol.ClusterIdentity;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"sqlite", "postgresql"})
class IndexTest {
  private static final List<String> IDS =
      List.of(
          "a",
          "A",
          "a ",
          "a\0",
          "a\0b",
          "a\uFFFF0",
          "a\uFFFF1",
          "'; DROP TABLE claims; --",
          "\"%_\\?",
          "\u001b[2J\r\n",
          "007",
          "7",
          "é😀");

  @TempDir static Path serverDirectory;
  private static PostgresServer server;

  @Parameter String product;
  @TempDir Path directory;
  private final ExecutedObjects objects = new ExecutedObjects();
  private final Random random = new Random(1);
  private String location;
  private Database database;
  private IndexWriter writer;

  @AfterAll
  static void stopServer() throws Exception {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void createIndex() throws Exception {
    if (product.equals("postgresql") && server == null) {
      server = new PostgresServer(serverDirectory);
    }
    location =
        product.equals("sqlite")
            ? directory.resolve("my index?#.db").toString()
            : server.createDatabase();
    database = Database.openForWriting(location);
    writer = createWriter(database);
  }

  @AfterEach
  void closeDatabase() throws IOException {
    if (database != null) {
      database.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void theTablesEqualTheServicesStateWhileObjectsLagAndRecordsExpire(int revision0RequestCount)
      throws Exception {
    objects.revision = 0;
    for (int index = 0; index < revision0RequestCount; index++) {
      executeRandomRequest(/* validForMs= */ 1_500_000);
    }
    objects.loadRows(database);
    objects.revision = PrescriptionService.REVISION;
    for (int index = 1; index <= 4_000; index++) {
      executeRandomRequest(random.nextLong(1, 900_000));
      if (random.nextInt(index % 1_000 < 500 ? 5 : 150) == 0) {
        applyChanges(random.nextInt(2));
      }
      if (index % 250 == 0) {
        assertTablesEqualState();
      }
    }
  }

  @Test
  void theTablesFollowPartialFillsOverridesAndTransfers() throws Exception {
    for (int index = 1; index <= 2_500; index++) {
      objects.executeRequest(random.nextInt(2), drawRequestWithOptions());
      if (random.nextInt(index % 1_000 < 500 ? 3 : 60) == 0) {
        applyChanges(random.nextInt(2));
      }
      if (index % 100 == 0) {
        assertTablesEqualState();
      }
    }
  }

  @Test
  void theTablesOfSchemaVersion1AreSearchedAndConverted() throws Exception {
    registerPrescription("RX", "P");
    objects.executeRequest(1, new Authorize("RX", "C", 1));
    applyChanges(0, 1);
    for (String column : List.of("assigned_pharmacy", "allows_override")) {
      executeSql("ALTER TABLE prescriptions DROP COLUMN " + column);
    }
    for (String column : List.of("days_supply", "override_reason", "partial_claim_id")) {
      executeSql("ALTER TABLE claims DROP COLUMN " + column);
    }
    if (database.isPostgres()) {
      executeSql("ALTER TABLE claims ALTER quantity TYPE INTEGER");
    }
    executeSql("UPDATE index_state SET schema_version = 1");
    assertThat(runSearch(new SearchQuery("P", null, null, null, 0, Long.MAX_VALUE, 9)).matches())
        .hasSize(1);

    writer = createWriter(database);
    objects.executeRequest(
        1, new Authorize("RX", "D", new Quantity(8_500), ClaimOptions.NONE.withDaysSupply(7)));
    assertTablesEqualState();
    assertThat(
            runSearch(new SearchQuery(null, null, "D", null, 0, Long.MAX_VALUE, 9))
                .matches()
                .getFirst())
        .containsEntry("quantity", new BigDecimal("8.5"))
        .containsEntry("days_supply", 7L);
  }

  @Test
  void aFailedTransactionStoresNeitherRowsNorCursor() throws Exception {
    registerPrescription("RX", "P");
    objects.executeRequest(1, new Authorize("RX", "C", 1));
    FeedCursor start = writer.getCursor();
    executeSql("ALTER TABLE claims RENAME TO hidden");
    assertThatThrownBy(() -> applyChanges(0, 1)).hasMessageContaining("claims");
    executeSql("ALTER TABLE hidden RENAME TO claims");

    writer = createWriter(database);
    assertThat(writer.getCursor()).isEqualTo(start);
    assertThat(readRows(database)).isEmpty();
    assertTablesEqualState();
  }

  @Test
  void aSecondWriterStopsTheFirst() throws Exception {
    registerPrescription("RX", "P");
    try (Database other = Database.openForWriting(location)) {
      createWriter(other);
    }
    assertThatThrownBy(() -> applyChanges(0, 1)).hasMessageContaining("another 'cordon index'");
    assertThat(readRows(database)).isEmpty();
  }

  @Test
  void aMissingRowStopsTheWriter() throws Exception {
    registerPrescription("RX", "P");
    applyChanges(0, 1);
    executeSql("DELETE FROM prescriptions");
    objects.executeRequest(1, new Authorize("RX", "C", 1));
    assertThatThrownBy(() -> applyChanges(0, 1)).hasMessageContaining("lacks a prescription");
  }

  @Test
  void anotherClustersIndexIsRefusedWithoutQuotingThePassword() {
    ClusterIdentity other =
        TestCluster.newBuilder().setObjects(2, 4).setPlacementSeed(99).build().getIdentity();
    assertThatThrownBy(() -> new IndexWriter(database, other, _ -> {}))
        .hasMessageContaining("is the index of cluster")
        .hasMessageNotContaining("s3cret");
    assertThatThrownBy(() -> Database.openForReading("mysql://user:s3cret@127.0.0.1/index"))
        .hasMessageContaining("postgresql://")
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void everyIdFindsExactlyItsOwnRows() throws Exception {
    for (String id : IDS) {
      registerPrescription(id, id);
      objects.executeRequest(1, new Authorize(id, id, 1));
    }
    applyChanges(0, 1);
    for (String id : IDS) {
      for (SearchQuery query :
          List.of(
              new SearchQuery(id, null, null, null, 0, Long.MAX_VALUE, 9),
              new SearchQuery(null, null, id, null, 0, Long.MAX_VALUE, 9),
              new SearchQuery(id, "name-1", id, id, 0, Long.MAX_VALUE, 9))) {
        assertThat(runSearch(query).matches())
            .singleElement()
            .satisfies(
                row ->
                    assertThat(row)
                        .containsEntry("prescription_id", id)
                        .containsEntry("patient_id", id));
      }
    }
  }

  @Test
  void aSearchHasInclusiveTimesALimitAndTheLowestWatermark() throws Exception {
    registerPrescription("RX", "P");
    long startMs = objects.logTimeMs;
    for (String claim : List.of("D", "C", "B", "A")) {
      objects.executeRequest(1, new Authorize("RX", claim, 1));
      objects.executeRequest(2, new Authorize("RX", claim, 1));
    }
    SearchQuery query =
        new SearchQuery(null, " Name-1", null, null, startMs + 3_000, startMs + 5_000, 2);
    applyChanges(0);
    assertThatThrownBy(() -> runSearch(query)).hasMessageContaining("is incomplete");
    objects.logTimeMs += 60_000;
    applyChanges(1);

    SearchQuery.Answer answer = runSearch(query);
    assertThat(answer.matches()).extracting(row -> row.get("claim_id")).containsExactly("C", "B");
    assertThat(answer.truncated()).isFalse();
    assertThat(answer.completeUntilMs()).isEqualTo(startMs + 8_000);
    assertThat(
            runSearch(new SearchQuery(null, "name-1", null, null, 0, Long.MAX_VALUE, 3))
                .truncated())
        .isTrue();
    assertThat(
            runSearch(new SearchQuery("P", null, null, null, startMs + 1, Long.MAX_VALUE, 1))
                .matches())
        .isEmpty();
    assertThatThrownBy(() -> runSearch(new SearchQuery(null, "nmae-1", null, null, 0, 0, 1)))
        .hasMessageContaining("no such client");
  }

  private void executeRandomRequest(long validForMs) {
    String id = IDS.get(random.nextInt(IDS.size()));
    String claim = IDS.get(random.nextInt(8));
    objects.executeRequest(
        random.nextInt(2),
        switch (random.nextInt(12)) {
          case 0, 1 -> new Register(id, claim, "D", 30, 6, random.nextInt(20_000), validForMs);
          case 2 ->
              new PrescriptionRequest.Reverse(
                  id,
                  claim,
                  random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(random.nextInt(3)));
          case 3, 4, 5 -> new PrescriptionRequest.Rebill(id, claim, IDS.get(random.nextInt(8)), 30);
          case 6 ->
              random.nextInt(4) == 0 && objects.revision > 0
                  ? new PrescriptionRequest.Cancel(id)
                  : new PrescriptionRequest.Reinstate(id);
          default -> new Authorize(id, claim, 30);
        });
  }

  private PrescriptionRequest drawRequestWithOptions() {
    String id = IDS.get(random.nextInt(3));
    String claim = IDS.get(random.nextInt(8));
    Quantity quantity = new Quantity(250L * random.nextInt(1, 40));
    ClaimOptions options =
        new ClaimOptions(
            random.nextBoolean() ? 30 : null,
            random.nextBoolean() ? IDS.get(3) : null,
            random.nextBoolean() ? IDS.get(random.nextInt(8)) : null);
    OptionalLong pharmacy = random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(1);
    return switch (random.nextInt(16)) {
      case 0, 1 ->
          new Register(
              id,
              "P",
              "D",
              new Quantity(20_125),
              6,
              4_000,
              150_000,
              pharmacy,
              random.nextBoolean());
      case 2 -> new PrescriptionRequest.Reverse(id, claim, pharmacy);
      case 3, 4 ->
          new PrescriptionRequest.Rebill(id, claim, IDS.get(random.nextInt(8)), quantity, options);
      case 5 -> new PrescriptionRequest.Transfer(id, random.nextInt(2));
      case 6 -> new PrescriptionRequest.Unassign(id);
      default -> new Authorize(id, claim, quantity, options);
    };
  }

  private void assertTablesEqualState() throws IOException {
    writer.addHorizon(objects.logTimeMs, objects.logTimeMs - ExecutedObjects.RETENTION_MS);
    applyChanges(0, 1);
    try (Database expected =
        Database.openForWriting(directory.resolve(objects.logTimeMs + ".db").toString())) {
      createWriter(expected);
      objects.loadRows(expected);
      assertThat(readRows(database))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(readRows(expected));
    }
  }

  private void registerPrescription(String id, String patientId) {
    objects.executeRequest(0, new Register(id, patientId, "D", 30, 9, 0, 9_000_000));
  }

  private IndexWriter createWriter(Database target) throws IOException {
    IndexWriter created = new IndexWriter(target, objects.cluster, _ -> {});
    created.loadMissingObjects(null);
    return created;
  }

  private void applyChanges(int... objectIndexes) throws IOException {
    writer.applyPage(objects.readPage(writer.getCursor(), objectIndexes), id -> "name-" + id);
  }

  private SearchQuery.Answer runSearch(SearchQuery query) throws IOException {
    try (Database reader = Database.openForReading(location)) {
      return query.runSearch(reader);
    }
  }

  private void executeSql(String sql) throws IOException {
    database.runTransaction(() -> database.executeUpdate(sql));
  }

  private static List<Map<String, Object>> readRows(Database source) throws IOException {
    return source.runTransaction(
        () ->
            Stream.concat(
                    source.queryRows("SELECT * FROM prescriptions").stream(),
                    source.queryRows("SELECT * FROM claims").stream())
                .toList());
  }
}
