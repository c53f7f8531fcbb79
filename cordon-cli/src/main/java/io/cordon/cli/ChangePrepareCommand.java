package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.setup.ChangeReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prepare",
    description = "Check a change in YAML against the running cluster, and write the file to sign.")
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

  @Mixin ChangeChecks checks;
  @Mixin ServiceOptions services;

  @CommandLine.Parameters(
      paramLabel = "FILE",
      description = "The actions in YAML; see docs/operator-changes.md.")
  Path actionsFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (CordonClient client = genesis.connectClient()) {
      History history = client.fetchHistory(TIMEOUT_MS);
      ClusterIdentity cluster = client.getCluster();
      ChangeReader.CurrentState current =
          new ChangeReader.CurrentState(
              cluster.getObjectCount(),
              history.state().getRoster(),
              history.state().getStanding(),
              history.listClients(cluster.getGenesis()));
      OperatorChange change =
          ChangeReader.readChange(actionsFile, current).toBuilder()
              .setAllowStall(allowsStall)
              .build();
      change = checks.addAllowedLoss(change);
      change =
          PreviousRetention.addToChange(
              change, current.standing(), services.createCatalog(genesis.file), checks.force);
      checks.checkChange(client, history, change);
      ChangeFiles.writeUnsignedChange(changeFile, change, output);
      return CordonCommand.EXIT_SUCCESS;
    }
  }
}
