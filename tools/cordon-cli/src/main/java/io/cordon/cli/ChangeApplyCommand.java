package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.delegate.Registrar;
import io.cordon.operations.keys.SigningKey;
import io.cordon.setup.ClientKeyDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "apply",
    description =
        "Enrol and revoke pharmacies with one registrar key, and wait for the certified outcome.")
final class ChangeApplyCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE|URI",
      description = "A registrar key: a file or a pkcs11: URI.")
  String keyLocation;

  @Option(
      names = "--key-directory",
      paramLabel = "DIR",
      description = "Has or gets NAME.key for each new pharmacy without a public_key.")
  @Nullable Path keyDirectory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      converter = TimeoutConverter.class,
      description = "For each part of the change. Default: 30.")
  long timeoutMs;

  @CommandLine.Parameters(
      paramLabel = "FILE",
      description =
          "The actions enrol_client and revoke_client in YAML, or pharmacies to enrol in a .csv file.")
  Path actionsFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (SigningKey key = SigningKey.openKey(keyLocation);
        CordonClient client = genesis.connectToAllHosts()) {
      return output.printReport(
          new Registrar(client, key, timeoutMs, output::printProgress)
              .applyActions(
                  actionsFile, keyDirectory == null ? null : new ClientKeyDirectory(keyDirectory)));
    }
  }
}
