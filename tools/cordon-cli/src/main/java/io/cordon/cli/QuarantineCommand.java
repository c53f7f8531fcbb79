package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.keys.SigningKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "quarantine",
    description = {
      "Take all replicas and request data away from hosts or domains, for a limited time.",
      "Exits 0 once that is certified. Naming a standby quarantines its whole domain."
    })
final class QuarantineCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin ResponderOptions responder;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "For the history, which anyone can read.")
  String reason;

  @CommandLine.Parameters(
      arity = "1..*",
      split = ",",
      paramLabel = "NAME",
      description = "Hosts or domains.")
  List<String> names;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (SigningKey key = SigningKey.openKey(responder.keyLocation);
        CordonClient client = genesis.connectClient()) {
      return output.printReport(
          responder.createSubmitter(client, key).quarantineTargets(names, reason));
    }
  }
}
