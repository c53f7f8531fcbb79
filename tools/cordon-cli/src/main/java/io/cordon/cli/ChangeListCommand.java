package io.cordon.cli;

import io.cordon.operations.change.ChangeListReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "List the certified operator changes with their times, signers and outcomes.")
final class ChangeListCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin HistoryOptions history;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    return output.printReport(
        ChangeListReport.buildReport(
            genesis.readIdentityWithEpochs(), history.fetchHistory(genesis)));
  }
}
