package io.cordon.testkit.report;

import com.google.protobuf.TextFormat;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.DomainExclusion;
import io.cordon.client.History;
import io.cordon.client.audit.Finding;
import io.cordon.client.audit.HistoryAuditor;
import io.cordon.manager.ServiceCatalog;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Downloads a running cluster's certified history and checks P2, P3 and P4 on it. */
public final class ClusterAudit {
  private static final long QUERY_TIMEOUT_MS = 20_000;

  private final CordonClient client;
  private final Genesis genesis;
  private final ClusterDirectory directory;
  private final Path outputDirectory;

  public ClusterAudit(
      CordonClient client, Genesis genesis, ClusterDirectory directory, Path outputDirectory) {
    this.client = client;
    this.genesis = genesis;
    this.directory = directory;
    this.outputDirectory = outputDirectory;
  }

  /**
   * Writes {@code management.txt} and {@code exclusions/}, and adds its findings to {@code output}.
   * Returns null, with an undecided check, if no host serves the history.
   */
  public @Nullable ManagementHistory auditCluster(CheckResult output) throws IOException {
    Path exclusions = Files.createDirectories(outputDirectory.resolve("exclusions"));
    History downloaded;
    try {
      downloaded = client.fetchHistory(QUERY_TIMEOUT_MS);
    } catch (IOException e) {
      output
          .undecided()
          .add(new Violation("P2-P4", null, "no management history: " + e.getMessage()));
      return null;
    }
    EpochFile.writeEpochs(
        downloaded.state().getChain(), outputDirectory.resolve(GenesisFile.FILE_NAME));
    List<ManagementRecord> records = downloaded.records();
    TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
    Files.write(
        outputDirectory.resolve("management.txt"),
        records.stream().map(printer::printToString).toList());
    for (Finding finding :
        HistoryAuditor.auditHistory(genesis, records, downloaded.state().getLogTimeMs())) {
      output.violations().add(new Violation(finding.promise(), finding.object(), finding.detail()));
    }
    ManagementHistory history =
        new ManagementHistory(genesis, records, downloaded.state().getLogTimeMs());
    Set<String> seenDomains = new HashSet<>();
    for (DomainExclusion exclusion :
        DomainExclusion.listExclusions(downloaded.state().getChain()).reversed()) {
      String domain = exclusion.domainName();
      String suffix = seenDomains.add(domain) ? "" : ".epoch-" + exclusion.epoch();
      Path file = exclusions.resolve(domain + suffix + ".record");
      ClientKey key = client.loadKey(directory.getAuditorKeyFile());
      try {
        RecordChecker checker =
            new RecordChecker(
                client.getCluster(),
                new ServiceCatalog(directory.getRoot().resolve(ServiceCatalog.DIRECTORY_NAME)));
        Files.write(
            file, checker.exportExclusion(client, key, exclusion, QUERY_TIMEOUT_MS).toByteArray());
      } catch (IOException e) {
        String detail =
            "the exclusion of %s in epoch %d has no valid record: %s"
                .formatted(domain, exclusion.epoch(), e.getMessage());
        output.violations().add(new Violation("P3", null, detail));
      }
    }
    return history;
  }
}
