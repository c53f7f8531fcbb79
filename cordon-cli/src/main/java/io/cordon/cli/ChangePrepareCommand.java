package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.setup.ChangeParts;
import io.cordon.setup.ChangeReader;
import io.cordon.setup.ClientKeyDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prepare",
    description =
        "Check a change in YAML or CSV against the running cluster, and write the file to sign.")
final class ChangePrepareCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 60_000;

  @Mixin GenesisOptions genesis;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new change file, in JSON.")
  Path changeFile;

  @Option(
      names = "--allow-stall",
      description = "Accept that the cluster stops until the added or moved hosts have started.")
  boolean allowsStall;

  @Option(
      names = "--key-directory",
      paramLabel = "DIR",
      description =
          "A new client without a public_key gets the key DIR/NAME.key, which is generated if it is absent.")
  @Nullable Path keyDirectory;

  @Option(
      names = "--valid-hours",
      paramLabel = "N",
      description = "The change expires after this time. Default: ${DEFAULT-VALUE}.")
  int validHours = 168;

  @Option(
      names = "--allow-loss",
      split = ",",
      paramLabel = "OBJECT",
      description = "Remove hosts although they may have the last copies of these objects.")
  List<Integer> allowedLossObjects = new ArrayList<>();

  @Mixin ChangeChecks checks;
  @Mixin ServiceOptions services;

  @CommandLine.Parameters(
      paramLabel = "FILE",
      description =
          "The actions in YAML, or clients to enrol in a .csv file; see docs/operator-changes.md.")
  Path actionsFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (validHours < 1) {
      throw new IllegalArgumentException(
          "--valid-hours is " + validHours + ", expected at least 1");
    }
    ChangeFiles.checkAbsent(changeFile);
    ClientKeyDirectory keys = keyDirectory == null ? null : new ClientKeyDirectory(keyDirectory);
    try (CordonClient client = genesis.connectClient()) {
      History history = client.fetchHistory(TIMEOUT_MS);
      ClusterIdentity cluster = client.getCluster();
      ChangeReader.CurrentState current =
          new ChangeReader.CurrentState(
              cluster.getObjectCount(),
              history.state().getRoster(),
              history.state().getStanding(),
              history.listClients(cluster.getGenesis()));
      // After a downtime, log time is behind until operators confirm the clocks.
      long nowMs = Math.max(history.state().getLogTimeMs(), System.currentTimeMillis());
      OperatorChange change =
          ChangeReader.readChange(actionsFile, current, keys).toBuilder()
              .setExpiryMs(nowMs + TimeUnit.HOURS.toMillis(validHours))
              .setAllowStall(allowsStall)
              .addAllAllowLossOfObjects(allowedLossObjects)
              .build();
      change =
          PreviousRetention.addToChange(
              change, current.standing(), services.createCatalog(genesis.file), checks.force);
      checks.checkChanges(client, history, ChangeParts.splitChange(change));
      if (keys != null) {
        output.printProgress("New keys in " + keyDirectory + ": " + keys.writeNewKeys() + ".");
      }
      ChangeFiles.writeUnsignedChange(changeFile, change, output);
      return CordonCommand.EXIT_SUCCESS;
    }
  }
}
