package io.cordon.testkit;

import io.cordon.cluster.state.Placement;
import io.cordon.manager.HostDirectory;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.InvalidMessageException;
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
    List<InitialShard> shards =
        InitialShard.listShards(directory.getGenesis()).stream()
            .filter(
                shard ->
                    placement.listInitialHolders(shard.shard()).stream()
                        .anyMatch(member -> member.getHost() == host))
            .toList();
    preload.writeStates(preloadDirectory, shards, directory.getInitialStateDirectory());
    output.printProgress("wrote shards " + shards.stream().map(InitialShard::shard).toList());
    return 0;
  }
}
