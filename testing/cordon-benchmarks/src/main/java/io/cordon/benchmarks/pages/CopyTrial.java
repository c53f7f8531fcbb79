package io.cordon.benchmarks.pages;

import io.cordon.api.Service;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectDirectory;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.TestCluster;
import io.cordon.pages.PageDirectory;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures the processor time that one host's copies take for a request. The arguments are {@code
 * load} or {@code run}, and a directory; the settings are system properties. See
 * docs/page-store.md.
 *
 * <p>A run first ages the states without pacing, and then measures paced rounds. A compaction pass
 * is rarer than that measurement is long, so compaction runs and is timed only in the first phase.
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
  private static final long ROUND_MS = 50;
  private static final int ROUND_REQUESTS = (int) (REQUESTS_PER_S * ROUND_MS / 1_000);
  private static final int ROUNDS_PER_COMPACTION = 20;

  private final Service service = new PrescriptionService().findRevision(REVISION).orElseThrow();
  private final CopyWorkload workload =
      new CopyWorkload(SHARD_COUNT, OBJECTS_PER_SHARD, PRESCRIPTION_COUNT, SEED);
  private final PageDirectory pages;
  private long logTimeMs = CopyWorkload.PRELOAD_TIME_MS + SEED * 86_400_000L;
  private long peakFileBytes;

  private CopyTrial(Path directory) {
    pages = new PageDirectory(new StateDirectories(directory), GROUP_CACHE_BYTES);
  }

  public static void main(String[] arguments) throws IOException, InvalidMessageException {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    CopyTrial trial = new CopyTrial(directory.resolve("pages"));
    switch (arguments[0]) {
      case "load" -> trial.loadStates();
      case "run" -> trial.runTrial(directory.resolve("log-" + SEED));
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
        PreloadContext context = new PreloadContext();
        CopyWorkload.listPreloadRequests(
            prescription,
            (client, payload) -> {
              context.callerId = client;
              service.execute(context, payload);
            });
        context.addEntries(builder);
      }
    }
    return builder.buildState();
  }

  private void runTrial(Path logDirectory) throws IOException, InvalidMessageException {
    ClusterIdentity cluster =
        TestCluster.newBuilder()
            .setObjects(SHARD_COUNT * OBJECTS_PER_SHARD, /* replicaCount= */ 4)
            .setShardCount(SHARD_COUNT)
            .setClientCount(CopyWorkload.CLIENT_COUNT)
            .setServiceRevision(REVISION)
            .build()
            .getIdentity();
    CopyHost host = new CopyHost(cluster, service, pages, logDirectory);
    double compactionUs = ageStates(host);
    List<List<byte[]>> rounds = new ArrayList<>();
    for (int round = 1; round <= MEASURED_S * 1_000L / ROUND_MS; round++) {
      rounds.add(workload.createRound(ROUND_REQUESTS, logTimeMs + round * ROUND_MS));
    }
    System.out.println("measuring");
    TrialMeter meter = new TrialMeter();
    long dueNs = System.nanoTime();
    for (List<byte[]> round : rounds) {
      logTimeMs += ROUND_MS;
      host.runRound(round, logTimeMs, /* syncsLog= */ true);
      dueNs += ROUND_MS * 1_000_000;
      LockSupport.parkNanos(dueNs - System.nanoTime());
    }
    host.waitForVersions();
    System.out.printf(
        Locale.ROOT,
        "%s peak_disk/state=%.2f result_checksum=%x%n",
        meter.formatReport((long) rounds.size() * ROUND_REQUESTS, compactionUs),
        (double) peakFileBytes / host.getStateBytes(),
        host.getResultChecksum());
  }

  /**
   * Returns compaction's microseconds for a request: its cost for each reclaimed byte, times the
   * bytes by which a request grows the files. It is NaN if no pass has run.
   */
  private double ageStates(CopyHost host) throws IOException, InvalidMessageException {
    long compactionNs = 0;
    long reclaimedBytes = 0;
    long startFileBytes = pages.getFileBytes();
    for (int round = 1; round <= AGING_REQUEST_COUNT / ROUND_REQUESTS; round++) {
      logTimeMs += ROUND_MS;
      boolean compacts = round % ROUNDS_PER_COMPACTION == 0;
      host.runRound(workload.createRound(ROUND_REQUESTS, logTimeMs), logTimeMs, compacts);
      if (compacts) {
        host.waitForVersions();
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        reclaimedBytes += pages.getFileBytes();
        do {
          peakFileBytes = Math.max(peakFileBytes, pages.getFileBytes());
        } while (pages.runCompactionStep());
        reclaimedBytes -= pages.getFileBytes();
        compactionNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
      }
    }
    host.waitForVersions();
    long addedBytes = pages.getFileBytes() + reclaimedBytes - startFileBytes;
    return reclaimedBytes == 0
        ? Double.NaN
        : compactionNs / 1e3 / reclaimedBytes * addedBytes / AGING_REQUEST_COUNT;
  }
}
