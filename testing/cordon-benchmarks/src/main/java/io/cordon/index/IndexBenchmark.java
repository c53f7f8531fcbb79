package io.cordon.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Changes and searches in an index with one claim for each prescription. It fills an empty database
 * first, and reuses a filled one. Ids are in random order, which is the worst case for a B-tree.
 */
@State(Scope.Benchmark)
@Fork(1)
@Warmup(iterations = 1, time = 10)
@Measurement(iterations = 3, time = 10)
public class IndexBenchmark {
  private static final int PHARMACY_COUNT = 9_000;
  private static final int PRESCRIPTIONS_PER_PATIENT = 5;
  private static final long YEAR_MS = 365L * 86_400_000;

  /** A file or a URL. The default is a temporary file. */
  @Param("")
  public String location = "";

  @Param("1000000")
  public int prescriptionCount;

  /** A transaction has what arrived during the previous one, up to about 128,000 changes. */
  @Param({"8000", "128000"})
  public int changesPerTransaction;

  /** Whether claims draw their prescriptions with Zipf's law, and not uniformly. */
  @Param({"true", "false"})
  public boolean skewed;

  /** JMH reports its field as a rate. */
  @State(Scope.Thread)
  @AuxCounters
  public static class ChangeCounter {
    public long changeCount;
  }

  private final SplittableRandom random = new SplittableRandom();
  private final ClusterIdentity cluster =
      TestCluster.newBuilder().setClientCount(PHARMACY_COUNT).build().getIdentity();
  private final ServiceVersion service =
      ServiceVersion.newBuilder().setName(PrescriptionService.NAME).build();
  private final OfflineObject object = new OfflineObject(ObjectState.EMPTY);
  private final ByteString registration = executeRequest(createRegistration("RX", 0));
  private final ByteString approval =
      executeRequest(new PrescriptionRequest.Authorize("RX", "C", 30));
  private @Nullable Database database;
  private @Nullable IndexWriter writer;

  @Setup(Level.Trial)
  public void fillDatabase() throws IOException {
    if (location.isEmpty()) {
      Path file = Files.createTempFile("index-", ".db");
      file.toFile().deleteOnExit();
      location = file.toString();
    }
    Database opened = Database.openForWriting(location);
    database = opened;
    writer = new IndexWriter(opened, cluster, System.out::println);
    long startNs = System.nanoTime();
    if (writer.getCursor().getWatermarkMs() == 0) {
      opened.runTransaction(() -> insertRows(new ObjectLoader(opened, 0)));
      writer.loadMissingObjects(null);
      System.out.printf("Loaded in %.0f s.%n", (System.nanoTime() - startNs) / 1e9);
      applyChanges(new ChangeCounter());
    }
  }

  @TearDown(Level.Trial)
  public void closeDatabase() throws IOException {
    requireNonNull(database).close();
  }

  /** A quarter of the changes are registrations, and the rest are claims. */
  @Benchmark
  public void applyChanges(ChangeCounter counter) throws IOException {
    counter.changeCount += changesPerTransaction;
    long timeMs = System.currentTimeMillis();
    ChangeBlock.Builder block = ChangeBlock.newBuilder().setLogTimeMs(timeMs).setService(service);
    for (int index = 0; index < changesPerTransaction; index++) {
      int number = random.nextInt(prescriptionCount);
      String newId = formatId(random.nextLong());
      PrescriptionRequest request =
          index % 4 == 0
              ? createRegistration(newId, number)
              : new PrescriptionRequest.Authorize(
                  formatId(
                      skewed ? (long) Math.pow(prescriptionCount, random.nextDouble()) : number),
                  newId,
                  30);
      block
          .addChangesBuilder()
          .setResult(index % 4 == 0 ? registration : approval)
          .getRequestBuilder()
          .setClient(drawPharmacy())
          .setPayload(ByteString.copyFrom(request.encode().payload()));
    }
    ObjectCursor end = new ObjectCursor(1, cluster.getClusterId(), timeMs);
    requireNonNull(writer)
        .applyPage(
            new FeedPage(
                List.of(new ChangeRange(0, List.of(block.build()), end, Optional.empty())),
                new FeedCursor(cluster.getClusterId(), List.of(end))),
            this::getClientName);
  }

  @Benchmark
  @BenchmarkMode(Mode.SampleTime)
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  public Object searchByPatient() throws IOException {
    return runSearch(
        formatId(random.nextInt(prescriptionCount) / PRESCRIPTIONS_PER_PATIENT), null, null);
  }

  /** Lists a pharmacy's first 1,000 claims. */
  @Benchmark
  @BenchmarkMode(Mode.SampleTime)
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  public Object searchByPharmacy() throws IOException {
    return runSearch(null, getClientName(drawPharmacy()), null);
  }

  @Benchmark
  @BenchmarkMode(Mode.SampleTime)
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  public Object searchByClaim() throws IOException {
    return runSearch(null, null, formatId(random.nextInt(prescriptionCount)));
  }

  /** Throws if nothing matches. */
  private Object runSearch(
      @Nullable String patientId, @Nullable String pharmacyName, @Nullable String claimId)
      throws IOException {
    return new SearchQuery(patientId, pharmacyName, claimId, null, 0, Long.MAX_VALUE, 1_000)
        .runSearch(requireNonNull(database))
        .matches()
        .getFirst();
  }

  private long insertRows(ObjectLoader loader) throws IOException, SQLException {
    for (int number = 0; number < prescriptionCount; number++) {
      String id = formatId(number);
      Map<String, Object> row =
          new PrescriptionCodec()
              .decodeRequest(createRegistration(id, number).encode().payload())
              .orElseThrow();
      long timeMs = random.nextLong(YEAR_MS);
      Map<String, Object> claim =
          new HashMap<>(Map.of("pharmacy", drawPharmacy(), "claim_id", id, "quantity", 30));
      claim.putAll(Map.of("fill_number", 1, "approved_at_ms", timeMs, "reversed", false));
      row.putAll(
          Map.of("expires_at_ms", timeMs + YEAR_MS, "fills_remaining", 11, "cancelled", false));
      row.putAll(Map.of("registrant", 0, "unlisted_claim_count", 0, "claims", List.of(claim)));
      loader.addRecord(loader.convertRecord(row));
    }
    loader.insertRows();
    return loader.getRowCount();
  }

  private ByteString executeRequest(PrescriptionRequest request) {
    ByteString payload = ByteString.copyFrom(request.encode().payload());
    return object
        .executeCall(
            new PrescriptionService(),
            new OfflineObject.Call(service, cluster.getGenesis().getClients(0), 0, 1, 0, payload))
        .getPayload();
  }

  private int drawPharmacy() {
    return random.nextInt(1 + random.nextInt(PHARMACY_COUNT));
  }

  private String getClientName(int id) {
    return cluster.getGenesis().getClients(id).getName();
  }

  private static PrescriptionRequest createRegistration(String id, int number) {
    return new PrescriptionRequest.Register(
        id, formatId(number / PRESCRIPTIONS_PER_PATIENT), "00093-7214", 30, 12, 0, YEAR_MS);
  }

  private static String formatId(long number) {
    return Long.toUnsignedString(number * 0x9e3779b97f4a7c15L, Character.MAX_RADIX);
  }
}
