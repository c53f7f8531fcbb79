package io.cordon.cli;

import io.cordon.cli.backup.RecordImporter;
import io.cordon.cli.backup.StagingDirectory;
import io.cordon.cli.setup.ClusterDirectory;
import io.cordon.cli.setup.ClusterSpec;
import io.cordon.cli.setup.GenesisBuilder;
import io.cordon.manager.StateFile;
import java.io.IOException;
import java.nio.file.Files;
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

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path outputDirectory = destination.getEmptyDirectory();
    ClusterSpec spec = clusterOptions.readSpec(/* readsService= */ true);
    // Refuses an invalid spec before the file is read.
    GenesisBuilder.buildGenesis(spec);

    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      spec.setInitialStateRoots(
          new RecordImporter(
                  recordsFile,
                  spec,
                  operatorOptions.hasNewOperators,
                  staging.getPath(),
                  System.currentTimeMillis(),
                  output::printProgress)
              .importFile());
      staging.writeCluster(
          spec, (object, file) -> Files.move(StateFile.getPath(staging.getPath(), object), file));
    }
    NewClusterReport.printCluster(new ClusterDirectory(outputDirectory), output);
    return CordonCommand.EXIT_SUCCESS;
  }
}
