package io.cordon.benchmarks.pages;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.PageStore;
import io.cordon.execution.StateScrubber;
import io.cordon.execution.StoredStates;
import io.cordon.pages.PageDirectory;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * One host's copies under steady load, with checkpoints and compaction. The arguments are {@code
 * load}, {@code run} or {@code scrub}, and a directory; the settings are system properties. A run
 * halts without closing anything, so the next one opens what a kill leaves. See docs/page-store.md.
 */
public final class PageStoreTrial {
  private static final int COPY_COUNT = Integer.getInteger("copies", 21);
  private static final int RECORD_COUNT =
      Integer.getInteger("copy.mb", 100) * (1_000_000 / CopyLoad.RECORD_BYTES);
  private static final long NODE_CACHE_BYTES = Long.getLong("node.cache.mib", 229) << 20;
  private static final long GROUP_CACHE_BYTES = Long.getLong("group.cache.mib", 115) << 20;
  private static final int REQUESTS_PER_S = Integer.getInteger("rate", 1_430);
  private static final int THREAD_COUNT = Integer.getInteger("threads", 1);
  private static final int INTERVAL_S = Integer.getInteger("interval.s", 60);
  private static final int INTERVAL_COUNT = Integer.getInteger("intervals", 5);
  private static final boolean IS_UNIFORM = Boolean.getBoolean("uniform");

  private static final int BATCH_SIZE = Integer.getInteger("batch", 5);
  private static final long SECOND_NS = 1_000_000_000;
  private static final long CHECKPOINT_INTERVAL_NS = Long.getLong("checkpoint.s", 10) * SECOND_NS;
  private static final long ROUND_NS = SECOND_NS / 50;
  private static final int RETAINED_VERSIONS = 3;

  private interface Task {
    void runTask() throws IOException;
  }

  private record Copy(PageStore store, StoredStates states, CopyLoad load) {}

  private final List<Copy> copies = new ArrayList<>();
  private volatile TrialMeter meter = new TrialMeter();

  private PageStoreTrial() throws IOException {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[1]);
    switch (arguments[0]) {
      case "load" -> loadStates(directory);
      case "run" -> new PageStoreTrial().runTrial(directory);
      case "scrub" -> scrubStates(directory);
      default ->
          throw new IllegalArgumentException("the first argument must be load, run or scrub");
    }
  }

  private static void scrubStates(Path directory) throws IOException {
    long startNs = System.nanoTime();
    long byteCount = 0;
    try (PageDirectory pages =
        new PageDirectory(new StateDirectories(directory), GROUP_CACHE_BYTES)) {
      for (int id = 0; id < COPY_COUNT; id++) {
        PageStore store = pages.openStore(id);
        StateScrubber.Step step =
            new StateScrubber(new StoredStates(store, new NodeCache(0)))
                .verifyNextRecords(store.listRoots().getLast(), Long.MAX_VALUE);
        checkInvariant(step.failures().isEmpty(), "store %d is damaged: %s", id, step.failures());
        byteCount += step.byteCount();
      }
    }
    System.out.printf(
        "scrub_ms=%d state_bytes=%d%n", (System.nanoTime() - startNs) / 1_000_000, byteCount);
  }

  private static void loadStates(Path directory) throws IOException {
    ObjectState state = CopyLoad.buildState(RECORD_COUNT);
    long startNs = System.nanoTime();
    try (PageDirectory pages =
        new PageDirectory(new StateDirectories(directory), GROUP_CACHE_BYTES)) {
      for (int id = 0; id < COPY_COUNT; id++) {
        new StoredStates(pages.openStore(id), new NodeCache(0)).writeState(state);
      }
    }
    System.out.printf(
        "load_ms=%d state_bytes=%d file_bytes=%d%n",
        (System.nanoTime() - startNs) / 1_000_000,
        COPY_COUNT * state.getByteCount(),
        TrialMeter.countFileBytes(directory.toFile()));
  }

  private PageDirectory openCopies(Path directory) throws IOException {
    long startNs = System.nanoTime();
    PageDirectory pages = new PageDirectory(new StateDirectories(directory), GROUP_CACHE_BYTES);
    long openNs = System.nanoTime() - startNs;
    NodeCache cache = new NodeCache(NODE_CACHE_BYTES);
    for (int id = 0; id < COPY_COUNT; id++) {
      startNs = System.nanoTime();
      PageStore store = pages.openStore(id);
      StoredStates states = new StoredStates(store, cache);
      ObjectState state = states.openState(store.listRoots().getLast());
      openNs += System.nanoTime() - startNs;
      copies.add(new Copy(store, states, new CopyLoad(state, RECORD_COUNT, IS_UNIFORM)));
    }
    System.out.println("open_ms=" + openNs / 1_000_000);
    return pages;
  }

  private void runTrial(Path directory) throws IOException {
    PageDirectory pages = openCopies(directory);
    meter = new TrialMeter();
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      List<Copy> ownCopies =
          copies.subList(
              thread * COPY_COUNT / THREAD_COUNT, (thread + 1) * COPY_COUNT / THREAD_COUNT);
      startTask("execution", () -> executeRequests(ownCopies));
      startTask("versions", () -> writeCheckpoints(ownCopies));
    }
    startTask("compaction", () -> compactStores(pages));
    for (int second = 1; second <= INTERVAL_COUNT * INTERVAL_S; second++) {
      LockSupport.parkNanos(SECOND_NS);
      double stateBytes =
          copies.stream().mapToLong(copy -> copy.load.getState().getByteCount()).sum();
      meter.diskRatios.addValue(TrialMeter.countFileBytes(directory.toFile()) / stateBytes);
      if (second % INTERVAL_S == 0) {
        TrialMeter finished = meter;
        meter = new TrialMeter();
        System.out.println(finished.formatReport(BATCH_SIZE));
      }
    }
    Runtime.getRuntime().halt(0);
  }

  /** Requests arrive once a round, as they do from the log. */
  private void executeRequests(List<Copy> ownCopies) {
    SplittableRandom random = new SplittableRandom();
    long intervalNs = SECOND_NS * BATCH_SIZE * COPY_COUNT / ownCopies.size() / REQUESTS_PER_S;
    for (long dueNs = System.nanoTime(); ; dueNs += intervalNs) {
      if (dueNs > System.nanoTime()) {
        LockSupport.parkNanos(ROUND_NS);
      }

      long startNs = System.nanoTime();
      ownCopies.get(random.nextInt(ownCopies.size())).load.executeBatch(BATCH_SIZE);
      meter.batchUs.addValue((System.nanoTime() - startNs) / 1e3);
      dueNs = Math.max(dueNs, startNs - SECOND_NS);
    }
  }

  private void writeCheckpoints(List<Copy> ownCopies) throws IOException {
    long dueNs = System.nanoTime();
    while (true) {
      for (Copy copy : ownCopies) {
        dueNs =
            Math.max(
                dueNs + CHECKPOINT_INTERVAL_NS / ownCopies.size(), System.nanoTime() - SECOND_NS);
        LockSupport.parkNanos(dueNs - System.nanoTime());
        long startNs = System.nanoTime();
        copy.store.listRoots().reversed().stream()
            .skip(RETAINED_VERSIONS - 1)
            .forEach(copy.store::deleteVersion);
        copy.states.writeState(copy.load.getState());
        meter.checkpointMs.addValue((System.nanoTime() - startNs) / 1e6);
      }
    }
  }

  private static void compactStores(PageDirectory pages) throws IOException {
    while (true) {
      if (!pages.runCompactionStep()) {
        LockSupport.parkNanos(SECOND_NS / 10);
      }
    }
  }

  private static void startTask(String name, Task task) {
    Thread.ofPlatform()
        .name(name)
        .start(
            () -> {
              try {
                task.runTask();
              } catch (IOException | RuntimeException | Error e) {
                e.printStackTrace();
                Runtime.getRuntime().halt(1);
              }
            });
  }
}
