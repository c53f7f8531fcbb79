package io.cordon.testkit;

import io.cordon.testkit.distributed.SavedAudit;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "save-audit",
    description = "Audit a running cluster, and save its management history for report.",
    sortOptions = false)
final class SaveAuditCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Mixin DirectoryOptions outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    SavedAudit audit =
        SavedAudit.saveAudit(cluster.readGenesis(), cluster.getDirectory(), outputDirectory.path);
    int findingCount = audit.findings().violations().size() + audit.findings().undecided().size();
    output.printProgress(
        "%d hosts answered; %d findings".formatted(audit.answeringHosts().size(), findingCount));
    return findingCount == 0 ? 0 : 1;
  }
}
