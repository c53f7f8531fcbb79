package io.cordon.cli;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;

/** Saves the epochs that a command's receipts need, next to the genesis file. */
final class EpochFileUpdater {
  private final Path genesisFile;
  private final PrintWriter errorOutput;
  private long lastEpoch;

  EpochFileUpdater(ClusterIdentity cluster, Path genesisFile, PrintWriter errorOutput) {
    this.genesisFile = genesisFile;
    this.errorOutput = errorOutput;
    lastEpoch = cluster.getKnownChain().getRoster().getEpoch();
  }

  /** A failure is only a warning, because the cluster keeps every epoch. */
  void saveEpochs(EpochChain chain) {
    if (chain.getRoster().getEpoch() <= lastEpoch) {
      return;
    }
    lastEpoch = chain.getRoster().getEpoch();
    try {
      EpochFile.writeEpochs(chain, genesisFile);
    } catch (IOException e) {
      errorOutput.printf(
          "warning: cannot write %s (%s); receipts need epoch %d, so run 'cordon epochs' on a writable copy of the genesis file%n",
          genesisFile.resolveSibling(EpochFile.FILE_NAME), e, lastEpoch);
    }
  }
}
