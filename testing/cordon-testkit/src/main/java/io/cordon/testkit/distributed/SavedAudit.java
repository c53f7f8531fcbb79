package io.cordon.testkit.distributed;

import com.google.protobuf.TextFormat;
import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.report.ClusterAudit;
import io.cordon.testkit.report.ManagementHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * {@code audit.json}: what a report needs from the running cluster, besides {@code management.txt}.
 *
 * @param logTimeMs the end of the management history; null if no host served it
 * @param answeringHosts the hosts that answered a status query
 */
public record SavedAudit(
    @Nullable Long logTimeMs, CheckResult findings, Set<String> answeringHosts) {
  private static final String FILE_NAME = "audit.json";
  private static final long HOST_QUERY_TIMEOUT_MS = 10_000;

  public static SavedAudit saveAudit(
      Genesis genesis, ClusterDirectory directory, Path outputDirectory) throws IOException {
    CheckResult findings = new CheckResult();
    try (CordonClient client = CordonClient.connect(genesis)) {
      ManagementHistory history =
          new ClusterAudit(client, genesis, directory, outputDirectory).auditCluster(findings);
      Set<String> hosts = new TreeSet<>();
      if (history != null) {
        client
            .queryHosts(HOST_QUERY_TIMEOUT_MS)
            .keySet()
            .forEach(host -> hosts.add(history.getHostName(host)));
      }
      SavedAudit audit =
          new SavedAudit(history == null ? null : history.getLogTimeMs(), findings, hosts);
      Files.writeString(outputDirectory.resolve(FILE_NAME), Json.formatIndented(audit) + "\n");
      return audit;
    }
  }

  public static SavedAudit readAudit(Path directory) throws IOException {
    return Json.readFile(directory.resolve(FILE_NAME), SavedAudit.class);
  }

  /** Returns the history that was verified and saved in {@code directory}, if there was one. */
  public @Nullable ManagementHistory readHistory(Genesis genesis, Path directory)
      throws IOException {
    if (logTimeMs == null) {
      return null;
    }
    List<ManagementRecord> records = new ArrayList<>();
    for (String line : Files.readAllLines(directory.resolve("management.txt"))) {
      records.add(TextFormat.parse(line, ManagementRecord.class));
    }
    return new ManagementHistory(genesis, records, logTimeMs);
  }
}
