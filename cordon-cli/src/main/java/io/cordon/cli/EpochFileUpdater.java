package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Saves the epochs and client names that receipts need, next to the genesis file. */
final class EpochFileUpdater {
  private static final long QUERY_TIMEOUT_MS = 30_000;

  private final CordonClient client;
  private final Path genesisFile;
  private final Consumer<String> warningOutput;
  private EpochChain lastChain;

  EpochFileUpdater(CordonClient client, Path genesisFile, Consumer<String> warningOutput) {
    this.client = client;
    this.genesisFile = genesisFile;
    this.warningOutput = warningOutput;
    lastChain = client.getCluster().getKnownChain();
  }

  /**
   * Returns whether it wrote the file. A failure is only a warning, because the cluster keeps the
   * file's content.
   */
  boolean updateFile(VerifiedState state) {
    try {
      EpochChain chain = client.fetchEpochChain(state, QUERY_TIMEOUT_MS);
      if (chain.equals(lastChain)) {
        return false;
      }
      lastChain = chain;
      EpochFile.writeEpochs(chain, genesisFile);
      return true;
    } catch (IOException e) {
      reportFailure(e);
      return false;
    }
  }

  void reportFailure(IOException cause) {
    warningOutput.accept(
        "warning: cannot update %s (%s); receipts need it, so run 'cordon epochs' on a writable copy of the genesis file"
            .formatted(genesisFile.resolveSibling(EpochFile.FILE_NAME), cause));
  }
}
