package io.cordon.manager;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.runtime.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the epoch chain outside the data directory too. After an increase of f, f hosts with old
 * data can be a quorum of an earlier epoch, and would continue it unless they know that it ended.
 */
final class EpochRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(EpochRecorder.class);
  private static final long CHECK_INTERVAL_MS = 1_000;

  private final Path directory;
  private long savedEpoch;
  private long attemptedEpoch;
  private boolean saving;

  EpochRecorder(Path directory) {
    this.directory = directory;
  }

  /**
   * A damaged file counts as a lost one, and {@link #startRecording} replaces it. An I/O error is
   * thrown.
   */
  ClusterIdentity loadEpochs(ClusterIdentity cluster) throws IOException {
    ClusterIdentity recorded;
    try {
      recorded = EpochFile.loadEpochs(cluster, directory.resolve(EpochFile.FILE_NAME));
      cluster.getKnownChain().verifyCommonPrefix(recorded.getKnownChain());
    } catch (InvalidFileException | InvalidMessageException e) {
      if (e instanceof InvalidFileException fileError && fileError.isIoError()) {
        throw fileError;
      }
      LOG.atWarn().addKeyValue("directory", directory).log("the saved epoch chain is unusable");
      return cluster;
    }
    return recorded.getKnownChain().getRoster().getEpoch()
            > cluster.getKnownChain().getRoster().getEpoch()
        ? recorded
        : cluster;
  }

  void startRecording(Environment environment, Supplier<EpochChain> chainSupplier) {
    environment.scheduleRepeating(
        CHECK_INTERVAL_MS,
        () -> {
          EpochChain chain = chainSupplier.get();
          long epoch = chain.getRoster().getEpoch();
          if (saving || epoch <= savedEpoch) {
            return;
          }
          boolean isRetry = epoch == attemptedEpoch;
          attemptedEpoch = epoch;
          saving = true;
          environment.compute(
              () -> trySaveChain(chain, isRetry),
              saved -> {
                saving = false;
                savedEpoch = saved ? epoch : savedEpoch;
              });
        });
  }

  private boolean trySaveChain(EpochChain chain, boolean isRetry) {
    try {
      EpochFile.writeEpochs(chain, Files.createDirectories(directory).resolve(EpochFile.FILE_NAME));
      return true;
    } catch (IOException e) {
      if (!isRetry) {
        LOG.atWarn().addKeyValue("reason", e.toString()).log("the epoch chain cannot be saved");
      }
      return false;
    }
  }
}
