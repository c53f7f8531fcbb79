package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.drain.HostDrainer;
import io.cordon.operations.keys.SigningKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drain",
    description = {
      "Move a host's replicas and validator role away, and wait until it is safe to stop.",
      "Exits 0 only then. The drain ends by itself when the manager has restarted."
    })
final class DrainCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--host",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "The hosts that will stop together.")
  List<String> hostNames;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE|URI",
      description = "The host's own key, or one operator key: a file or a pkcs11: URI.")
  String keyLocation;

  @Option(
      names = "--together-with",
      split = ",",
      paramLabel = "NAME",
      description = "Further hosts that will stop, and that are drained with their own keys.")
  List<String> otherHostNames = new ArrayList<>();

  @Option(
      names = "--ignore-host",
      split = ",",
      paramLabel = "NAME",
      description = "Hosts whose copying of the change history is not awaited.")
  List<String> ignoredHostNames = new ArrayList<>();

  @Option(names = "--cancel", description = "End the drain without a restart.")
  boolean cancel;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "300",
      converter = TimeoutConverter.class,
      description = "Default: 300.")
  long timeoutMs;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (SigningKey key = SigningKey.openKey(keyLocation);
        CordonClient client = genesis.connectToAllHosts()) {
      return output.printReport(
          new HostDrainer(client, cancel, ignoredHostNames, timeoutMs, output::printProgress)
              .drainHosts(hostNames, otherHostNames, key.createSigner(client.getCluster())));
    }
  }
}
