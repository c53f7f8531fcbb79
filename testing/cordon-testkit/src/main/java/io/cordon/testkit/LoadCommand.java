package io.cordon.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.load.HistoryWriter;
import io.cordon.testkit.load.LoadRunner;
import io.cordon.testkit.load.RequestSender;
import io.cordon.testkit.load.Shard;
import io.cordon.testkit.report.Report;
import io.cordon.testkit.report.ReportBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Send a trace to a running cluster and write history.jsonl for check.",
    sortOptions = false)
final class LoadCommand implements Callable<Integer> {
  static final String RUN_FILE_NAME = "run.json";
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long QUERY_RETRY_DELAY_MS = 500;
  private static final String STANDARD_INPUT = "stdin";

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--trace",
      required = true,
      paramLabel = "FILE",
      description = "Requests to send.")
  Path traceFile;

  @Mixin DirectoryOptions outputDirectory;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Send part I (from 0) of N of the trace.")
  String shard = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description =
          "Start of the timed phase: Unix milliseconds, or as in 2030-01-31T12:00:00Z. With 'stdin', prints a line when ready and then reads the time. Default: after the preload.")
  @Nullable String startAt;

  @Option(
      names = "--read-back",
      paramLabel = "N",
      description = "Read at most N written prescriptions at the end. Default: ${DEFAULT-VALUE}.")
  int readBackLimit = 100_000;

  @Option(
      names = "--read-back-rate",
      paramLabel = "R",
      description = "Reads a second. Default: 512 at a time.")
  @Nullable Double readBackRate;

  @Option(
      names = "--connect-timeout-ms",
      paramLabel = "MS",
      description = "Time to wait for the cluster. Default: ${DEFAULT-VALUE}.")
  int connectTimeoutMs = 30_000;

  @Option(
      names = "--max-outstanding",
      paramLabel = "N",
      description = "Skip a timed request that is due while N have no outcome. Default: no limit.")
  int maxOutstanding = Integer.MAX_VALUE;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InputException.requireAtLeast("--read-back", readBackLimit, 0);
    InputException.requireAtLeast("--max-outstanding", maxOutstanding, 1);
    Shard ownShard = Shard.parseShard(shard);
    InputException.requireAtLeast("--read-back-rate", readBackRate == null ? 1 : readBackRate, 1);
    InputException.requireAtLeast("--connect-timeout-ms", connectTimeoutMs, 1);
    Instant fixedStart =
        startAt == null || startAt.equals(STANDARD_INPUT) ? null : parseStartTime(startAt);
    Genesis genesis = cluster.readGenesis();
    List<TraceRequest> trace = TraceRequest.readTrace(traceFile);
    ClusterDirectory directory = cluster.getDirectory();
    Path historyFile = Files.createDirectories(outputDirectory.path).resolve("history.jsonl");
    Report.Run run;
    try (CordonClient client = CordonClient.connect(genesis)) {
      RequestSender sender = RequestSender.createSender(client, directory, trace);
      try (HistoryWriter writer = new HistoryWriter(historyFile)) {
        LoadRunner load =
            new LoadRunner(sender, writer, trace, genesis.getObjectsCount(), ownShard);
        waitForCluster(client);
        run = runPhases(load, fixedStart);
      }
    }
    Files.writeString(outputDirectory.path.resolve(RUN_FILE_NAME), Json.formatIndented(run) + "\n");
    ReportBuilder builder =
        new ReportBuilder(
            HistoryEntry.readHistories(List.of(historyFile)), genesis.getObjectsCount());
    builder.setRun(run);
    output.printLoadReport(builder.buildReport());
    return run.readBack().unreadObjects().isEmpty() ? 0 : 1;
  }

  /** A query fails before its timeout while the hosts refuse connections. */
  private void waitForCluster(CordonClient client) throws IOException, InterruptedException {
    long deadlineNs = HistoryClock.addMillis(HistoryClock.getTimeNs(), connectTimeoutMs);
    while (true) {
      try {
        client.fetchStatus(Math.min(connectTimeoutMs, QUERY_TIMEOUT_MS));
        return;
      } catch (IOException e) {
        if (HistoryClock.getTimeNs() > deadlineNs) {
          throw e;
        }
        Thread.sleep(QUERY_RETRY_DELAY_MS);
      }
    }
  }

  private Report.Run runPhases(LoadRunner load, @Nullable Instant fixedStart)
      throws IOException, InterruptedException {
    output.printProgress("preloading " + load.getPreloadCount() + " requests");
    load.runPreload();
    Instant start = STANDARD_INPUT.equals(startAt) ? readStartTime() : fixedStart;
    long nowNs = HistoryClock.getTimeNs();
    long startNs = start == null ? nowNs : HistoryClock.toNanos(start);
    if (fixedStart != null && startNs < nowNs) {
      throw new IOException(
          "the preload ended "
              + (nowNs - startNs) / HistoryClock.NANOS_PER_MILLI
              + " ms after --start-at");
    }
    output.printProgress("sending " + load.getTimedCount() + " timed requests");
    double maxSendLagMs = load.runTimed(startNs, maxOutstanding);
    return new Report.Run(maxSendLagMs, load.runReadBack(readBackLimit, readBackRate), List.of());
  }

  /** A time that has passed counts as send lag, and toward the first requests' latency. */
  private Instant readStartTime() throws IOException {
    output
        .command
        .commandLine()
        .getOut()
        .println("ready monotonic_offset_ns=" + HistoryClock.getMonotonicOffsetNs());
    String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    return parseStartTime(line == null ? "" : line.strip());
  }

  private static Instant parseStartTime(String text) {
    try {
      return text.matches("\\d{1,13}")
          ? Instant.ofEpochMilli(Long.parseLong(text))
          : Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new InputException(
          "--start-at must be Unix milliseconds or an ISO 8601 instant, got '" + text + "'");
    }
  }
}
