package io.cordon.cli;

import io.cordon.cli.backup.RecordImporter;
import io.cordon.cli.setup.ClusterDirectory;
import io.cordon.cli.setup.ClusterInitializer;
import io.cordon.cli.setup.ClusterSpec;
import io.cordon.cli.setup.GenesisBuilder;
import io.cordon.cli.setup.InitialStates;
import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
      description = "One request a line, with its client and time.")
  Path recordsFile;

  @Mixin NewClusterOptions clusterOptions;

  @Mixin OutputDirectoryOptions destination;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path outputDirectory = destination.getEmptyDirectory();
    ClusterSpec spec = clusterOptions.readSpec();
    // Client ids and roles depend only on the spec, so a genesis with other keys has the same.
    List<ObjectState> states =
        new RecordImporter(
                GenesisBuilder.buildGenesis(spec).genesis(),
                spec.getService(),
                System.currentTimeMillis())
            .importFile(recordsFile, output::printProgress);
    spec.setStartTime(/* minLogTimeMs= */ 0, System.currentTimeMillis());
    spec.setInitialStateRoots(states.stream().map(ObjectState::getRoot).toList());
    ClusterDirectory directory = ClusterInitializer.initializeCluster(spec, outputDirectory);
    InitialStates.writeInitialStates(
        directory,
        (object, file) -> {
          ObjectState state = states.get(object);
          StateFile.writeState(file, state);
          output.printProgress(
              "[%d/%d] object %d: %d entries, %d bytes, root %s"
                  .formatted(
                      object + 1,
                      states.size(),
                      object,
                      state.getEntryCount(),
                      state.getByteCount(),
                      Digests.formatHex(state.getRoot())));
        });
    NewClusterReport.printCluster(directory, output);
    return CordonCommand.EXIT_SUCCESS;
  }
}
