package io.cordon.testkit;

import io.cordon.testkit.files.FaultFile;
import io.cordon.testkit.files.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "resolve-faults",
    description = "Check a fault schedule, and print it as JSON with domains expanded to hosts.",
    sortOptions = false)
final class ResolveFaultsCommand implements Callable<Integer> {
  record ResolvedFault(
      double atMs,
      String action,
      List<String> hosts,
      String disk,
      long durationMs,
      List<String> behaviors) {}

  @Spec CommandSpec command;

  @Mixin ClusterOptions cluster;

  @Option(names = "--faults", required = true, paramLabel = "FILE", description = "The schedule.")
  Path faultFile;

  @Override
  public Integer call() throws IOException {
    List<ResolvedFault> faults =
        FaultFile.readFaults(faultFile, cluster.readGenesis()).stream()
            .map(
                fault ->
                    new ResolvedFault(
                        fault.atMs(),
                        Json.formatEnum(fault.action()),
                        fault.hosts(),
                        Json.formatEnum(fault.disk()),
                        fault.durationMs(),
                        fault.behaviors()))
            .toList();
    command.commandLine().getOut().println(Json.formatLine(faults));
    return 0;
  }
}
