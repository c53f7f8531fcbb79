package io.cordon.node;

import io.cordon.benchmarks.ReferenceLog;
import io.cordon.benchmarks.ReplicaLoad;
import io.cordon.consensus.Commit;
import io.cordon.consensus.RetainedBlocks;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.node.proto.FeedPage;
import io.cordon.node.records.RecordArchive;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Compares JVM options on the allocation and retention of a reference host, in real time. Run it on
 * one core, with the arguments {@code standby|ordinary REPLICA_COUNT SECONDS}. It prints how late
 * the work of each round ended, after a warm-up of a third of the time.
 */
public final class CollectorBenchmark {
  private static final long ROUND_NS = TimeUnit.MILLISECONDS.toNanos(ReferenceLog.ROUND_MS);

  private static final int COMMITS_PER_ARCHIVE_SWEEP = 100;

  private CollectorBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<Runnable> tasks = new ArrayList<>();
    if (arguments[0].equals("standby")) {
      tasks.add(createStandbyTask());
    }
    for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
      tasks.add(new ReplicaLoad()::executeBatch);
    }
    System.gc();
    int roundCount = Integer.parseInt(arguments[2]) * 1000 / ReferenceLog.ROUND_MS;
    Duration startCpu = getCpuTime();
    runRounds(tasks, roundCount / 3);
    Duration warmCpu = getCpuTime();
    long[] durationsNs = runRounds(tasks, roundCount - roundCount / 3);
    Arrays.sort(durationsNs);
    System.out.printf(
        "warm-up %.1f s; cpu %.0f%%; round p50 %.1f p99 %.1f max %.0f ms; rss %d MiB%n",
        warmCpu.minus(startCpu).toMillis() / 1e3,
        100.0 * getCpuTime().minus(warmCpu).toNanos() / (durationsNs.length * ROUND_NS),
        durationsNs[durationsNs.length / 2] / 1e6,
        durationsNs[durationsNs.length * 99 / 100] / 1e6,
        durationsNs[durationsNs.length - 1] / 1e6,
        readResidentKib() >> 10);
  }

  private static Runnable createStandbyTask() {
    ReferenceLog log = new ReferenceLog();
    Roster roster = log.getCluster().getRoster();
    SimulatedCluster cluster = new SimulatedCluster(log.getCluster(), /* seed= */ 1);
    List<HostContext> validators =
        roster.getActiveDomains().stream()
            .map(domain -> cluster.getHost(roster.getStandbys(domain).getFirst()).startProcess())
            .toList();
    RetainedBlocks blocks = new RetainedBlocks(roster, validators);
    FeedPublisher feed =
        new FeedPublisher(
            validators.getFirst().environment(),
            log.getStateMachine()::createFullUpdate,
            FeedPage::newBuilder);
    RecordArchive archive = new RecordArchive(/* domain= */ 0);
    return () -> {
      if (blocks.addRound(log.createCommit()) instanceof Commit commit) {
        archive.addRecords(commit, log.getLastEffects().acceptedRecords());
        if (commit.index() % COMMITS_PER_ARCHIVE_SWEEP == 0) {
          archive.removeExpired(log.getStateMachine(), commit.index() * ReferenceLog.ROUND_MS);
        }
      }
      feed.publishUpdate(log.getLastEffects().update());
      if (log.getLastEffects().checkpoint()) {
        log.getStateMachine().createSnapshot();
      }
    };
  }

  /** Returns the time from each round's scheduled start to the end of its work. */
  private static long[] runRounds(List<Runnable> tasks, int roundCount)
      throws InterruptedException {
    long[] durationsNs = new long[roundCount];
    long startNs = System.nanoTime();
    for (int round = 0; round < roundCount; round++, startNs += ROUND_NS) {
      TimeUnit.NANOSECONDS.sleep(startNs - System.nanoTime());
      tasks.forEach(Runnable::run);
      durationsNs[round] = System.nanoTime() - startNs;
    }
    return durationsNs;
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long readResidentKib() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
