package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import io.cordon.operations.delegate.AlertHandler;
import io.cordon.operations.delegate.AlertListener;
import io.cordon.operations.delegate.QuarantineSubmitter;
import io.cordon.operations.keys.SigningKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "responder",
    description = {
      "Receive Alertmanager's webhook on 127.0.0.1, and quarantine what firing alerts name.",
      "Each alert names a host or domain in its label 'quarantine'."
    })
final class ResponderCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin ResponderOptions responder;

  @Option(names = "--port", paramLabel = "N", defaultValue = "7390", description = "Default: 7390.")
  int port;

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "The bearer token that callers must send. It is created if it is absent.")
  Path tokenFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (SigningKey key = SigningKey.openKey(responder.keyLocation);
        CordonClient client = genesis.connectClient()) {
      QuarantineSubmitter submitter = responder.createSubmitter(client, key);
      submitter.fetchCheckedState();
      // A client that follows the epochs outlives the replacement of the hosts that it knew.
      client.startTracking();
      AlertHandler handler = new AlertHandler(submitter::quarantineTargets);
      try (AlertListener listener =
          new AlertListener(port, tokenFile, handler, output::printProgress)) {
        output.printReport(
            Json.createObject().put("url", listener.getUrl()),
            List.of("Listening on " + listener.getUrl()));
        Thread.currentThread().join();
      }
      return CordonCommand.EXIT_SUCCESS;
    }
  }
}
