package io.cordon.cli;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.service.ServiceRecovery;
import io.cordon.protocol.proto.OperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "Write the operator change that restarts the shards of objects on which the service hangs, fails or diverges. It keeps every write that has a receipt, unless --assume-uncaptured or --trust-members is wrong.")
final class ServiceRecoverCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin ObjectOptions objectOptions;
  @Mixin BackupKeyOptions keyOptions;

  @Option(
      names = "--assume-uncaptured",
      description =
          "Assume that the attacker holds no quorum of a frozen object's group. It is needed where q is at most f and hosts of several domains do not answer. A captured group can then hide a receipt that only those hosts endorsed.")
  boolean assumesUncaptured;

  @Option(
      names = "--trust-members",
      description =
          "Keep only the results that a quorum reports and enough endorsers can reproduce. A host that lies, or that restarted or joined after a result, can then hide a receipt.")
  boolean trustsMembers;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new change file, to sign and submit.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (objectOptions.objects.isEmpty()) {
      throw new IllegalArgumentException("--object is required; cordon status names the objects");
    }
    ChangeFiles.checkAbsent(changeFile);
    try (CordonClient client = genesis.connectClient()) {
      ClientKey key = keyOptions.loadKey(client, genesis);
      OperatorChange change =
          new ServiceRecovery(client, key, getAssumption(), output::printProgress)
              .buildChange(objectOptions.listObjects(client.getCluster()));
      return output.printReport(ChangeFiles.writeUnsignedChange(changeFile, change));
    }
  }

  private Assumption getAssumption() {
    if (trustsMembers) {
      return Assumption.TRUSTED_MEMBERS;
    }
    return assumesUncaptured ? Assumption.UNCAPTURED : Assumption.NONE;
  }
}
