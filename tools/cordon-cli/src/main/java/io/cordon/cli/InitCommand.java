package io.cordon.cli;

import io.cordon.setup.ClusterInitializer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "init",
    sortOptions = false,
    description = "Write a new cluster's genesis file, host directories and keys.")
final class InitCommand implements Callable<Integer> {
  @Mixin NewClusterOptions clusterOptions;

  @Mixin OutputDirectoryOptions destination;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    NewClusterReport.printCluster(
        ClusterInitializer.initializeCluster(
            clusterOptions.readSpec(/* readsService= */ true), destination.getEmptyDirectory()),
        output);
    return CordonCommand.EXIT_SUCCESS;
  }
}
