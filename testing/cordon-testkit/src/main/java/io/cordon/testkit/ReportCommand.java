package io.cordon.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.protocol.proto.Genesis;
import io.cordon.testkit.check.HistoryChecker;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.distributed.AvailabilityChecker;
import io.cordon.testkit.distributed.SavedAudit;
import io.cordon.testkit.distributed.UsageSample;
import io.cordon.testkit.distributed.UsageSummary;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.FaultFile;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.load.LoadRunner;
import io.cordon.testkit.preload.Preload;
import io.cordon.testkit.report.AppliedFault;
import io.cordon.testkit.report.ManagementHistory;
import io.cordon.testkit.report.Report;
import io.cordon.testkit.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "report",
    description = "Check and report a run on separate machines, from its saved files.",
    sortOptions = false)
final class ReportCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--preload", paramLabel = "DIR", description = "The output of generate-preload.")
  @Nullable Path preloadDirectory;

  @Option(
      names = "--load",
      required = true,
      arity = "1..*",
      paramLabel = "DIR",
      description = "The output directories of load, all with the same --start-at.")
  List<Path> loadDirectories;

  @Option(
      names = "--earlier-load",
      arity = "1..*",
      paramLabel = "DIR",
      description =
          "Those of all earlier runs on this cluster. They are checked, but not measured.")
  List<Path> earlierDirectories = new ArrayList<>();

  @Option(
      names = "--audit",
      required = true,
      paramLabel = "DIR",
      description = "The output of save-audit.")
  Path auditDirectory;

  @Option(names = "--metrics", paramLabel = "FILE", description = "The output file of monitor.")
  @Nullable Path metricsFile;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "The faults that were injected, with at_ms from --start-at.")
  @Nullable Path faultFile;

  @Option(
      names = "--adversary-report",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Report files of the adversaries.")
  List<Path> adversaryFiles = new ArrayList<>();

  @Option(
      names = "--warm-up-ms",
      paramLabel = "MS",
      description =
          "Check, but do not measure, this much of the start. Reported times count from its end.")
  int warmUpMs;

  @Option(
      names = "--clock-error-ms",
      paramLabel = "MS",
      description =
          "Largest difference between the load machines' clocks. Default: ${DEFAULT-VALUE}.")
  int clockErrorMs = 10;

  @Option(names = "--search-budget", paramLabel = "STEPS", description = "As for check.")
  long searchBudget = HistoryChecker.DEFAULT_SEARCH_BUDGET;

  @Mixin DirectoryOptions outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    InputException.requireAtLeast("--warm-up-ms", warmUpMs, 0);
    InputException.requireAtLeast("--clock-error-ms", clockErrorMs, 0);
    InputException.requireAtLeast("--search-budget", (double) searchBudget, 1);
    Genesis genesis = cluster.readGenesis();
    HistoryChecker checker =
        new HistoryChecker(genesis, HistoryClock.addMillis(0, clockErrorMs), searchBudget);
    if (preloadDirectory != null) {
      checker.setPreload(Preload.readPreload(preloadDirectory, genesis).population());
    }
    List<HistoryEntry> measured =
        readEntries(loadDirectories).stream().map(entry -> entry.shiftSchedule(-warmUpMs)).toList();
    long endNs =
        measured.stream()
            .filter(HistoryEntry::isTimed)
            .mapToLong(HistoryEntry::invokeNs)
            .max()
            .orElseThrow(
                () -> new InputException("--load has no timed request after --warm-up-ms"));
    ReportBuilder builder = new ReportBuilder(measured, genesis.getObjectsCount());
    builder.addFindings(
        checker.checkHistory(
            Stream.concat(readEntries(earlierDirectories).stream(), measured.stream()).toList()));
    Report.Run run = mergeRuns();
    builder.setRun(run);
    builder.addFindings(AvailabilityChecker.checkReadBack(run.readBack()));

    List<AppliedFault> faults = readFaults(genesis, builder.getStartNs());
    AvailabilityChecker availability = new AvailabilityChecker(faults);
    SavedAudit audit = SavedAudit.readAudit(auditDirectory);
    builder.addFindings(audit.findings());
    ManagementHistory history = audit.readHistory(genesis, auditDirectory);
    if (history != null) {
      builder.addManagement(history, faults);
      builder.addFindings(availability.checkHosts(genesis, history, audit.answeringHosts()));
    }
    if (metricsFile != null) {
      List<UsageSample> samples = UsageSample.readSamples(metricsFile);
      samples.removeIf(sample -> availability.isCompromised(sample.host()));
      builder.setUsage(
          new UsageSummary(samples)
              .computeUsage(
                  builder.getStartNs() / HistoryClock.NANOS_PER_MILLI,
                  endNs / HistoryClock.NANOS_PER_MILLI));
    }
    Report report = builder.buildReport();
    report.writeReport(Files.createDirectories(outputDirectory.path));
    return output.printReport(report);
  }

  private static List<HistoryEntry> readEntries(List<Path> directories) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : directories) {
      Path compressed = directory.resolve("history.jsonl.gz");
      files.add(Files.exists(compressed) ? compressed : directory.resolve("history.jsonl"));
    }
    return HistoryEntry.readHistories(files);
  }

  private Report.Run mergeRuns() throws IOException {
    List<Report.Run> runs = new ArrayList<>();
    for (Path directory : loadDirectories) {
      runs.add(Json.readFile(directory.resolve(LoadCommand.RUN_FILE_NAME), Report.Run.class));
    }
    List<JsonNode> adversaries = new ArrayList<>();
    for (Path file : adversaryFiles) {
      adversaries.add(Json.readFile(file, JsonNode.class));
    }
    List<LoadRunner.ReadBack> reads = runs.stream().map(Report.Run::readBack).toList();
    return new Report.Run(
        runs.stream().mapToDouble(Report.Run::maxSendLagMs).max().orElseThrow(),
        new LoadRunner.ReadBack(
            reads.stream().mapToInt(LoadRunner.ReadBack::written).sum(),
            reads.stream().mapToInt(LoadRunner.ReadBack::selected).sum(),
            reads.stream().mapToInt(LoadRunner.ReadBack::certified).sum(),
            reads.stream()
                .flatMap(read -> read.unreadObjects().stream())
                .collect(Collectors.toCollection(TreeSet::new))),
        adversaries);
  }

  private List<AppliedFault> readFaults(Genesis genesis, long startNs) throws IOException {
    List<Fault> faults = faultFile == null ? List.of() : FaultFile.readFaults(faultFile, genesis);
    return faults.stream()
        .map(fault -> fault.shiftSchedule(-warmUpMs))
        .map(fault -> new AppliedFault(fault, HistoryClock.addMillis(startNs, fault.atMs())))
        .toList();
  }
}
