package io.cordon.benchmarks.pages;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.cordon.api.Service;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectDirectory;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.CollectionStarter;
import io.cordon.pages.PageDirectory;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.storage.PageCache;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;

/**
 * Measures the processor time that one host's copies take for a request. The arguments are {@code
 * load} or {@code run}, and a directory; the settings are system properties. See
 * docs/page-store.md.
 *
 * <p>A run first ages the states without pacing, and then measures paced rounds. Compaction runs on
 * its own thread throughout. Its passes can be rarer than the paced phase is long, so its time is
 * that of both phases. Afterwards the run scrubs the states, and compares every answer with a
 * {@link CopyModel}.
 */
public final class CopyTrial {
  private static final int SHARD_COUNT = Integer.getInteger("shards", 2);
  private static final int OBJECTS_PER_SHARD = Integer.getInteger("objects", 15);
  private static final int PRESCRIPTION_COUNT = Integer.getInteger("prescriptions", 10_000_000);
  private static final int REVISION = Integer.getInteger("revision", PrescriptionService.REVISION);
  private static final int REQUESTS_PER_S = Integer.getInteger("rate", 1_400);
  private static final int AGING_REQUEST_COUNT = Integer.getInteger("aging.requests", 600_000);
  private static final int MEASURED_S = Integer.getInteger("measure.s", 24);

  /** Each run on a directory needs a higher seed, which also advances the log time. */
  private static final int SEED = Integer.getInteger("seed", 1);

  private static final long GROUP_CACHE_BYTES = Long.getLong("group.cache.mib", 115) << 20;
  private static final int ROUND_MS = Integer.getInteger("round.ms", 50);
  private static final int ROUND_REQUESTS = REQUESTS_PER_S * ROUND_MS / 1_000;
  private static final int AGING_ROUNDS_PER_SYNC = 20;
  private static final long COMPACTION_PAUSE_NS = 200_000_000;

  /**
   * Imitates states beyond memory: the page files leave the kernel's cache this often, or never.
   */
  private static final int EVICTION_ROUNDS = Integer.getInteger("evict.s", 0) * 1_000 / ROUND_MS;

  /** For profiling. The report then ends with "unchecked". */
  private static final boolean SKIPS_CHECKS = Boolean.getBoolean("unchecked");

  /** One line of the file {@code runs}, from which the model repeats the directory's history. */
  private record Run(int seed, int roundRequestCount, int roundCount, int roundMs) {
    static Run parseRun(String line) {
      int[] fields = Arrays.stream(line.split(" ", 4)).mapToInt(Integer::parseInt).toArray();
      return new Run(fields[0], fields[1], fields[2], fields[3]);
    }

    String formatRun() {
      return seed + " " + roundRequestCount + " " + roundCount + " " + roundMs;
    }

    /** The first round is 1. */
    long getLogTimeMs(int round) {
      return CopyWorkload.PRELOAD_TIME_MS + seed * 86_400_000L + (long) round * roundMs;
    }
  }

  private final Service service = new PrescriptionService().findRevision(REVISION).orElseThrow();
  private final CopyWorkload workload =
      new CopyWorkload(SHARD_COUNT, OBJECTS_PER_SHARD, PRESCRIPTION_COUNT, SEED);
  private final Path pagesDirectory;
  private final PageDirectory pages;
  private volatile long peakFileBytes;

  private CopyTrial(Path directory) {
    pagesDirectory = directory;
    pages = new PageDirectory(new StateDirectories(directory), GROUP_CACHE_BYTES);
  }

  public static void main(String[] arguments) throws IOException, InvalidMessageException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    CopyTrial trial = new CopyTrial(directory.resolve("pages"));
    switch (arguments[0]) {
      case "load" -> trial.loadStates();
      case "run" -> trial.runTrial(directory);
      default -> throw new IllegalArgumentException("the first argument must be load or run");
    }
    Runtime.getRuntime().halt(0);
  }

  private void loadStates() throws IOException {
    int[] objects =
        IntStream.range(0, PRESCRIPTION_COUNT).parallel().map(workload::getObject).toArray();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Map<Integer, ObjectState> states =
          IntStream.range(shard * OBJECTS_PER_SHARD, (shard + 1) * OBJECTS_PER_SHARD)
              .parallel()
              .boxed()
              .collect(Collectors.toMap(object -> object, object -> buildState(objects, object)));
      new StoredStates(pages.openStore(shard), new NodeCache(0))
          .writeState(ObjectDirectory.combineStates(states));
    }
    System.out.printf(
        "state_bytes=%d file_bytes=%d%n", pages.getStateBytes(), pages.getFileBytes());
  }

  private ObjectState buildState(int[] objectsByPrescription, int object) {
    StateBuilder builder = new StateBuilder();
    for (int prescription = 0; prescription < PRESCRIPTION_COUNT; prescription++) {
      if (objectsByPrescription[prescription] == object) {
        MapContext context = new MapContext();
        context.preloadPrescription(service, prescription);
        context.addEntries(builder);
      }
    }
    return builder.buildState();
  }

  private void runTrial(Path directory) throws IOException, InvalidMessageException {
    CopyHost host = new CopyHost(createCluster(), service, pages, directory.resolve("log-" + SEED));
    CollectionStarter.startTrigger();
    pages.setBusy(Boolean.getBoolean("busy"));
    int agingRoundCount = AGING_REQUEST_COUNT / ROUND_REQUESTS;
    Run run =
        new Run(SEED, ROUND_REQUESTS, agingRoundCount + MEASURED_S * 1_000 / ROUND_MS, ROUND_MS);
    double startDiskRatio = (double) pages.getFileBytes() / host.getStateBytes();
    Thread.ofPlatform().name(TrialMeter.COMPACTION_THREAD).start(this::compactStores);
    for (int round = 1; round <= agingRoundCount; round++) {
      long logTimeMs = run.getLogTimeMs(round);
      host.runRound(
          workload.createRound(ROUND_REQUESTS, logTimeMs),
          logTimeMs,
          /* syncsLog= */ round % AGING_ROUNDS_PER_SYNC == 0);
    }
    String report = measureRounds(host, run, agingRoundCount + 1);
    double stateBytes = (double) host.getStateBytes();
    System.out.printf(
        Locale.ROOT,
        "%s disk/state={start=%.2f, peak=%.2f, end=%.2f}%n",
        report,
        startDiskRatio,
        peakFileBytes / stateBytes,
        pages.getFileBytes() / stateBytes);
    System.out.println(SKIPS_CHECKS ? "unchecked" : checkRun(host, run, directory.resolve("runs")));
  }

  private static ClusterIdentity createCluster() {
    return TestCluster.newBuilder()
        .setObjects(SHARD_COUNT * OBJECTS_PER_SHARD, /* replicaCount= */ 4)
        .setShardCount(SHARD_COUNT)
        .setClientCount(CopyWorkload.CLIENT_COUNT)
        .setServiceRevision(REVISION)
        .build()
        .getIdentity();
  }

  private String measureRounds(CopyHost host, Run run, int firstRound)
      throws IOException, InvalidMessageException {
    List<List<byte[]>> rounds = new ArrayList<>();
    for (int round = firstRound; round <= run.roundCount; round++) {
      rounds.add(workload.createRound(ROUND_REQUESTS, run.getLogTimeMs(round)));
    }
    host.waitForVersions();
    host.getVersionMs().clear();
    DescriptiveStatistics roundMs = new DescriptiveStatistics();
    System.out.println("measuring");
    TrialMeter meter = new TrialMeter();
    long dueNs = System.nanoTime();
    for (int index = 0; index < rounds.size(); index++) {
      if (EVICTION_ROUNDS > 0 && index % EVICTION_ROUNDS == 0) {
        Thread.ofPlatform().name(TrialMeter.EVICTION_THREAD).start(this::evictFiles);
      }
      host.runRound(rounds.get(index), run.getLogTimeMs(firstRound + index), /* syncsLog= */ true);
      roundMs.addValue((System.nanoTime() - dueNs) / 1e6);
      dueNs += ROUND_MS * 1_000_000L;
      LockSupport.parkNanos(dueNs - System.nanoTime());
    }
    host.waitForVersions();

    return meter.formatReport(
            (long) rounds.size() * ROUND_REQUESTS, (long) run.roundCount * ROUND_REQUESTS)
        + TrialMeter.formatPercentiles("round_ms", roundMs)
        + TrialMeter.formatPercentiles("version_ms", host.getVersionMs());
  }

  private String checkRun(CopyHost host, Run run, Path runsFile) throws IOException {
    long scrubbedBytes = host.scrubStates();
    checkInvariant(scrubbedBytes == host.getStateBytes(), "the scrub read %d bytes", scrubbedBytes);
    Files.writeString(runsFile, run.formatRun() + "\n", CREATE, APPEND);
    CopyModel model = new CopyModel(service, PRESCRIPTION_COUNT, SHARD_COUNT * OBJECTS_PER_SHARD);
    CodedInputStream answers = host.readAnswers();
    for (Run replayed : Files.readAllLines(runsFile).stream().map(Run::parseRun).toList()) {
      CopyWorkload requests =
          new CopyWorkload(SHARD_COUNT, OBJECTS_PER_SHARD, PRESCRIPTION_COUNT, replayed.seed);
      requests.setPrescriptionListener(model::preloadPrescription);
      for (int round = 1; round <= replayed.roundCount; round++) {
        long logTimeMs = replayed.getLogTimeMs(round);
        List<ByteString> expectedAnswers =
            model.executeRound(
                requests.createRound(replayed.roundRequestCount, logTimeMs), logTimeMs);
        if (replayed.equals(run)) {
          CopyModel.compareAnswers(expectedAnswers, answers, round);
        }
      }
    }
    checkInvariant(answers.isAtEnd(), "the host gave more answers than the model");
    return "correct_answers=%d scrubbed_bytes=%d"
        .formatted(run.roundCount * run.roundRequestCount, scrubbedBytes);
  }

  private void evictFiles() {
    try (Stream<Path> paths = Files.walk(pagesDirectory)) {
      paths.forEach(path -> PageCache.evictPages(path, path.toFile().length()));
    } catch (IOException | UncheckedIOException _) {
      // A commit has deleted a file during the listing.
    }
  }

  private void compactStores() {
    try {
      while (true) {
        peakFileBytes = Math.max(peakFileBytes, pages.getFileBytes());
        if (!pages.runCompactionStep()) {
          LockSupport.parkNanos(COMPACTION_PAUSE_NS);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
