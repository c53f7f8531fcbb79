package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.status.StatusQueries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = {
      "Wait until every object serves with all the copies that fit, no split is pending, and every host is active and ready.",
      "Exits 1 after the timeout, and says what is missing."
    })
final class WaitCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--ignore-host",
      split = ",",
      paramLabel = "NAME",
      description = "Hosts that are known to be down, or that never finish copying.")
  List<String> ignoredHosts = new ArrayList<>();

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
    try (CordonClient client = genesis.connectToAllHosts()) {
      return output.printReport(
          new StatusQueries(client).waitUntilHealthy(ignoredHosts, timeoutMs));
    }
  }
}
