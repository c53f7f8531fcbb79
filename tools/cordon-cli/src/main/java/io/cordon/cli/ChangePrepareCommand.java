package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.change.ChangeChecks;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.change.ChangePreparer;
import io.cordon.protocol.ObjectSet;
import io.cordon.setup.ClientKeyDirectory;
import io.cordon.setup.ObjectLists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
      paramLabel = "OBJECTS",
      description =
          "Accept the loss of the writes of these objects, such as 0-14,17, which must be whole shards: skip the waits and limits of a removal, allow fewer than f + 2 copies, and serve although f domains hold every copy.")
  List<String> allowedLossLists = new ArrayList<>();

  @Option(
      names = "--previous-retention-ms",
      paramLabel = "N",
      description =
          "For set_service, if the active jar is lost: its retention. Entries that expired earlier are deleted for good.")
  @Nullable Long previousRetentionMs;

  @Mixin ForceOptions checks;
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
    try (CordonClient client = genesis.connectToAllHosts()) {
      ChangePreparer preparer =
          new ChangePreparer(
              client,
              services.createCatalog(genesis.file),
              new ChangeChecks(checks.force),
              output::printProgress);
      return output.printReport(
          ChangeFiles.writeUnsignedChange(
              changeFile,
              preparer.prepareChange(
                  actionsFile,
                  keys,
                  new ChangePreparer.Options(
                      validHours,
                      allowsStall,
                      parseAllowedLoss(client.getCluster().getObjectCount()),
                      previousRetentionMs))));
    }
  }

  private ObjectSet parseAllowedLoss(int objectCount) {
    return allowedLossLists.isEmpty()
        ? ObjectSet.ofRange(0, 0)
        : ObjectLists.parseObjects("--allow-loss", String.join(",", allowedLossLists), objectCount);
  }
}
