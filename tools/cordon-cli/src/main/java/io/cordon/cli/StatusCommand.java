package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.status.StatusQueries;
import io.cordon.protocol.ClusterIdentity;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the certified state of domains, hosts, groups, purgatory and exclusions.",
      "Exits 1, and says why, if the log is stalled or an object has no quorum of serving members."
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(names = "--object", paramLabel = "N", description = "Show this object's replicas.")
  @Nullable Integer object;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "10",
      converter = TimeoutConverter.class,
      description = "For each of the two queries. Default: 10.")
  long timeoutMs;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (CordonClient client = genesis.connectToAllHosts()) {
      ClusterIdentity cluster = client.getCluster();
      if (object != null) {
        ObjectOptions.checkObject(cluster, object);
      }
      return output.printReport(new StatusQueries(client).fetchStatus(object, timeoutMs));
    }
  }
}
