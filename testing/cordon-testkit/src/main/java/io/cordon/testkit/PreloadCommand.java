package io.cordon.testkit;

import io.cordon.cluster.state.Placement;
import io.cordon.manager.HostDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.View;
import io.cordon.testkit.preload.Preload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "preload",
    description = "Write the initial state files of one host's replicas.",
    sortOptions = false)
final class PreloadCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "The host directory.")
  Path hostDirectory;

  @Option(
      names = "--preload",
      required = true,
      paramLabel = "DIR",
      description = "The output of generate-preload. Its .ranks files are optional, and save time.")
  Path preloadDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InvalidMessageException {
    HostDirectory directory = HostDirectory.readDirectory(hostDirectory);
    Preload preload = Preload.readPreload(preloadDirectory, directory.getGenesis());
    int host = directory.getConfig().host();
    Placement placement = Placement.createPlacement(directory.getGenesis());
    List<Integer> objects =
        placement.getInitialViews().stream()
            .filter(
                view ->
                    placement.listInitialHolders(view.getShard()).stream()
                        .anyMatch(member -> member.getHost() == host))
            .map(View::getShard)
            .toList();
    preload.writeStates(preloadDirectory, objects, directory.getInitialStateDirectory());
    output.printProgress("wrote objects " + objects);
    return 0;
  }
}
