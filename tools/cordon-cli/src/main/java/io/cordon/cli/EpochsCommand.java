package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "epochs",
    description =
        "Save the certified memberships and client names next to the genesis file. Receipts need them, and so do clients once the genesis hosts are replaced.")
final class EpochsCommand implements Callable<Integer> {

  @Mixin GenesisOptions genesis;
  @Mixin HistoryOptions history;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (CordonClient client = genesis.connectClient()) {
      EpochChain chain =
          client.fetchEpochChain(client.fetchStatus(history.timeoutMs), history.timeoutMs);
      if (Files.exists(genesis.file.resolveSibling(EpochFile.FILE_NAME))) {
        EpochFile.mergeEpochs(chain, genesis.file);
      } else {
        EpochFile.writeEpochs(chain, genesis.file);
      }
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
