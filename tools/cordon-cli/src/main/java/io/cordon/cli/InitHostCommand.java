package io.cordon.cli;

import io.cordon.gateway.Json;
import io.cordon.setup.HostInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init-host",
    description =
        "Write the directory of a host that generated its own key. For a rebuilt host, or one that was added after genesis, it asks the running cluster.")
final class InitHostCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The key from keygen.")
  Path keyFile;

  @Option(
      names = "--first-start",
      description =
          "State that the key has never run a manager of this cluster. It is implied while the key and its FILE.unused are as keygen wrote them. Never use it to rebuild a host.")
  boolean firstStart;

  @Mixin OutputDirectoryOptions destination;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path outputDirectory = destination.getEmptyDirectory();
    HostInitializer.NewHost host =
        new HostInitializer(genesis.file).initializeHost(keyFile, firstStart, outputDirectory);
    List<String> lines =
        new ArrayList<>(List.of("Wrote " + outputDirectory + " for host " + host.name() + "."));
    if (!host.isFirstStart()) {
      lines.add(
          "The host starts as one that has lost its disk, because keygen's %s is missing, or the key file has been moved, copied or changed since. If the key has never run a manager of this cluster, write the directory again with --first-start."
              .formatted(host.markerFile()));
    }
    output.printReport(
        Json.createObject()
            .put("host", host.name())
            .put("directory", outputDirectory.toString())
            .put("first_start", host.isFirstStart()),
        lines);
    return CordonCommand.EXIT_SUCCESS;
  }
}
