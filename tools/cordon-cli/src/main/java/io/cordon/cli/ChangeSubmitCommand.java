package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.change.ChangeChecks;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.change.ChangeSubmitter;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "submit",
    description = "Submit a signed change and wait for its certified outcome.")
final class ChangeSubmitCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      converter = TimeoutConverter.class,
      description = "For each part of the change. Default: 30.")
  long timeoutMs;

  @Mixin ForceOptions checks;

  @CommandLine.Parameters(paramLabel = "FILE", description = "The signed change.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    List<SignedOperatorChange> parts = ChangeFiles.readParts(changeFile);
    try (CordonClient client = genesis.connectToAllHosts()) {
      return output.printReport(
          new ChangeSubmitter(client, genesis.file, timeoutMs, output::printProgress)
              .submitParts(parts, new ChangeChecks(checks.force)));
    }
  }
}
