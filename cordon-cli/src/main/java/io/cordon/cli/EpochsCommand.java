package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "epochs",
    description =
        "Save the certified memberships next to the genesis file, so that the cluster stays reachable when its genesis hosts are replaced.")
final class EpochsCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;

  @Mixin GenesisOptions genesis;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (CordonClient client = genesis.connectClient()) {
      EpochChain chain = client.fetchStatus(TIMEOUT_MS).getChain();
      EpochFile.writeEpochs(chain, genesis.file);
      long epoch = chain.getRoster().getEpoch();
      output.printReport(
          Json.createObject().put("epoch", epoch),
          List.of(
              "Wrote "
                  + genesis.file.resolveSibling(EpochFile.FILE_NAME)
                  + " at epoch "
                  + epoch
                  + "."));
      return CordonCommand.EXIT_SUCCESS;
    }
  }
}
