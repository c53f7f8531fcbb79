package io.cordon.cli;

import io.cordon.backup.ClusterRestorer;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "records",
    sortOptions = false,
    description = "Like init, with existing records from JSON Lines; see docs/backup.md.")
final class RestoreRecordsCommand implements Callable<Integer> {
  @CommandLine.Parameters(
      paramLabel = "FILE",
      description =
          "The output of 'cordon export', or one request a line with its client and time.")
  Path recordsFile;

  @Mixin NewClusterOptions clusterOptions;
  @Mixin NewOperatorsOptions operatorOptions;

  @Mixin OutputDirectoryOptions destination;

  @Mixin DecryptionOptions decryption;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path outputDirectory = destination.getEmptyDirectory();
    ClusterSpec spec = clusterOptions.readSpec(/* readsService= */ true);
    new ClusterRestorer(
            spec, operatorOptions.hasNewOperators, outputDirectory, output::printProgress)
        .restoreRecords(recordsFile, decryption.readKeys());
    NewClusterReport.printCluster(new ClusterDirectory(outputDirectory), output);
    return CordonCommand.EXIT_SUCCESS;
  }
}
