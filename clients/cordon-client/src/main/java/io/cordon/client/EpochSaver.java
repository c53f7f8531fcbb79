package io.cordon.client;

import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds each epoch that a client learns to the epoch file, so that no later process accepts a fork
 * of an earlier one. It is thread-safe.
 */
final class EpochSaver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochSaver.class);
  private static final long RETRY_INTERVAL_MS = 60_000;

  private final Path genesisFile;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("cordon-epochs").factory());
  private EpochChain latestChain;
  private Deadline retryDeadline = new Deadline(0);
  private volatile long savedEpoch;

  /** {@code savedChain} is the content of the epoch file next to {@code genesisFile}. */
  EpochSaver(Path genesisFile, EpochChain savedChain) {
    this.genesisFile = genesisFile;
    latestChain = savedChain;
    savedEpoch = savedChain.getRoster().getEpoch();
  }

  /** Does not block. */
  synchronized void offerChain(EpochChain chain) {
    boolean isLonger = chain.getRoster().getEpoch() > latestChain.getRoster().getEpoch();
    EpochChain latest = isLonger ? chain : latestChain;
    latestChain = latest;
    if (latest.getRoster().getEpoch() > savedEpoch
        && (isLonger || retryDeadline.hasPassed())
        && !writer.isShutdown()) {
      retryDeadline = new Deadline(RETRY_INTERVAL_MS);
      writer.execute(() -> saveChain(latest));
    }
  }

  /** Blocks until the pending writes have ended. */
  @Override
  public void close() {
    synchronized (this) {
      writer.shutdown();
    }
    writer.close();
  }

  private void saveChain(EpochChain chain) {
    try {
      EpochFile.mergeEpochs(chain, genesisFile);
      savedEpoch = chain.getRoster().getEpoch();
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot add epoch {} to {} ({}); replace that file with the operators' latest one",
          chain.getRoster().getEpoch(),
          genesisFile.resolveSibling(EpochFile.FILE_NAME),
          e.toString());
    }
  }
}
