package io.cordon.testkit;

import static java.util.Objects.requireNonNull;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.HistoryChecker;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.FaultFile;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.preload.Preload;
import io.cordon.testkit.report.AppliedFault;
import io.cordon.testkit.report.ClusterAudit;
import io.cordon.testkit.report.ManagementHistory;
import io.cordon.testkit.report.Report;
import io.cordon.testkit.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description = "Check recorded histories against the promises.",
    sortOptions = false)
final class CheckCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--history",
      required = true,
      arity = "1..*",
      paramLabel = "FILE",
      description = "Histories that together hold every write since genesis.")
  List<Path> historyFiles;

  @Option(
      names = "--clock-error-ms",
      paramLabel = "MS",
      description =
          "Largest difference between the clocks of the load machines. Default: 0 for one history, else 10.")
  @Nullable Double clockErrorMs;

  @Option(
      names = "--search-budget",
      paramLabel = "STEPS",
      description =
          "Work allowed for one prescription's unknown outcomes. Default: ${DEFAULT-VALUE}.")
  long searchBudget = HistoryChecker.DEFAULT_SEARCH_BUDGET;

  @Option(
      names = "--audit",
      description = "Also check P2, P3 and P4 on the running cluster. Needs --output.")
  boolean audit;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "With --audit: the faults that were injected.")
  @Nullable Path faultFile;

  @Option(names = "--output", paramLabel = "DIR", description = "Write report.json here.")
  @Nullable Path outputDirectory;

  @Option(names = "--preload", paramLabel = "DIR", description = "The output of generate-preload.")
  @Nullable Path preloadDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    double allowanceMs = clockErrorMs != null ? clockErrorMs : historyFiles.size() == 1 ? 0 : 10;
    InputException.requireAtLeast("--clock-error-ms", allowanceMs, 0);
    InputException.requireAtLeast("--search-budget", (double) searchBudget, 1);
    if ((audit && outputDirectory == null) || (!audit && faultFile != null)) {
      throw new InputException("--audit needs --output, and --faults needs --audit");
    }
    Genesis genesis = cluster.readGenesis();
    List<HistoryEntry> entries = HistoryEntry.readHistories(historyFiles);
    if (entries.isEmpty()) {
      throw new InputException("--history " + historyFiles + " has no requests");
    }
    output.printProgress(
        "checking %d requests, allowing %s ms of clock error"
            .formatted(entries.size(), allowanceMs));
    ReportBuilder builder = new ReportBuilder(entries, genesis.getObjectsCount());
    HistoryChecker checker =
        new HistoryChecker(genesis, HistoryClock.addMillis(0, allowanceMs), searchBudget);
    if (preloadDirectory != null) {
      checker.setPreload(Preload.readPreload(preloadDirectory, genesis).population());
    }
    if (audit) {
      auditCluster(genesis, builder, checker, requireNonNull(outputDirectory));
    }
    builder.addFindings(checker.checkHistory(entries));
    Report report = builder.buildReport();
    if (outputDirectory != null) {
      report.writeReport(Files.createDirectories(outputDirectory));
    }
    return output.printReport(report);
  }

  private void auditCluster(
      Genesis genesis, ReportBuilder builder, HistoryChecker checker, Path auditOutput)
      throws IOException, InterruptedException {
    List<Fault> faults = faultFile == null ? List.of() : FaultFile.readFaults(faultFile, genesis);
    ClusterDirectory directory = cluster.getDirectory();
    CheckResult findings = new CheckResult();
    try (CordonClient client = CordonClient.connect(cluster.genesisFile, ClientOptions.DEFAULTS)) {
      ManagementHistory history =
          new ClusterAudit(client, genesis, directory, auditOutput).auditCluster(findings);
      if (history != null) {
        checker.addManagementRecords(history.getRecords());
        builder.addManagement(
            history,
            faults.stream()
                .map(
                    fault ->
                        new AppliedFault(
                            fault, HistoryClock.addMillis(builder.getStartNs(), fault.atMs())))
                .toList());
      }
    }
    builder.addFindings(findings);
  }
}
