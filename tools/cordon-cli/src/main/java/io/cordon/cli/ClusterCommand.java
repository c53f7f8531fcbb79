package io.cordon.cli;

import io.cordon.gateway.Json;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = "Start or stop every manager of a cluster directory on this machine.",
    subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
final class ClusterCommand {
  static final class DirectoryOptions {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The output of init.")
    private Path directory;

    LocalCluster getCluster() {
      return new LocalCluster(new ClusterDirectory(directory));
    }
  }

  @Command(
      name = "up",
      description = "Start the managers that are not running, and return when all objects serve.")
  static final class Up implements Callable<Integer> {
    @Mixin DirectoryOptions directory;

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        defaultValue = "180",
        converter = TimeoutConverter.class,
        description = "Default: 180.")
    long timeoutMs;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int count = directory.getCluster().startManagers(timeoutMs);
      output.printReport(
          Json.createObject().put("started_managers", count),
          List.of("Started " + count + " managers; all objects serve."));
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "down",
      description = "Stop the managers, also those of 'cordon manager'. Their data stays.")
  static final class Down implements Callable<Integer> {
    @Mixin DirectoryOptions directory;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int count = directory.getCluster().stopManagers();
      output.printReport(
          Json.createObject().put("stopped_managers", count),
          List.of("Stopped " + count + " managers."));
      return CordonCommand.EXIT_SUCCESS;
    }
  }
}
