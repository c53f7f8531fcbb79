package io.cordon.manager;

import io.cordon.protocol.runtime.Environment;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** Samples the space of the data directory's file system, off the event loop. */
final class DiskSpaceMonitor {
  private static final long SAMPLE_INTERVAL_MS = 5_000;

  /** Page files reach 1.5 times their states, and the logs need the rest. */
  private static final double DISK_BYTES_PER_STATE_BYTE = 1.6;

  private final FileStore fileStore;
  private final StateDirectories states;
  private volatile long stateCapacityBytes;
  private volatile int usedPercent;

  DiskSpaceMonitor(Path dataDirectory, StateDirectories states) throws IOException {
    fileStore = Files.getFileStore(dataDirectory);
    this.states = states;
    // An unreadable store must not keep the host from starting.
    stateCapacityBytes = Long.MAX_VALUE;
    tryTakeSample();
  }

  long getStateCapacityBytes() {
    return stateCapacityBytes;
  }

  int getUsedPercent() {
    return usedPercent;
  }

  void startSampling(Environment environment) {
    environment.schedule(
        SAMPLE_INTERVAL_MS,
        () -> environment.performIo(this::tryTakeSample, _ -> startSampling(environment)));
  }

  /** The previous sample stays after a failure, which the stores report themselves. */
  private boolean tryTakeSample() {
    try {
      takeSample();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void takeSample() throws IOException {
    long usableBytes = fileStore.getUsableSpace();
    // As in df, the blocks that are reserved for other users count neither as used nor as free.
    long usedBytes = fileStore.getTotalSpace() - fileStore.getUnallocatedSpace();
    usedPercent = (int) (100.0 * usedBytes / Math.max(1, usedBytes + usableBytes));
    stateCapacityBytes =
        (long) ((usableBytes + states.countFileBytes()) / DISK_BYTES_PER_STATE_BYTE);
  }
}
