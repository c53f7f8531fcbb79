package io.cordon.storage;

import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The history of changes in a data directory. It is verified when read, so it outlasts the loss of
 * the stores.
 */
public final class ChangeDirectory implements ChangeDisk {
  private final Path dataDirectory;
  private final long retentionMs;

  private long capacityBytes = Long.MAX_VALUE;

  /** The largest size that the history has had within its capacity. */
  private long peakBytes;

  public ChangeDirectory(Path dataDirectory, long retentionMs) {
    this.dataDirectory = dataDirectory;
    this.retentionMs = retentionMs;
  }

  @Override
  public StoreFiles openFiles() {
    return new DirectoryFiles(dataDirectory.resolve("changes"));
  }

  @Override
  public long getRetentionMs() {
    return retentionMs;
  }

  @Override
  public long getCapacityBytes(long usedBytes) throws IOException {
    FileStore store = Files.getFileStore(dataDirectory);
    return updateCapacity(usedBytes, store.getUsableSpace(), store.getTotalSpace());
  }

  /**
   * The history grows into at most half of the space that other data leaves. Other data never
   * shrinks it, because one cause can fill the disks of all its holders.
   */
  synchronized long updateCapacity(long usedBytes, long freeBytes, long totalBytes) {
    peakBytes = Math.max(peakBytes, Math.min(usedBytes, capacityBytes));
    capacityBytes = Math.min(totalBytes / 4, Math.max(peakBytes, (usedBytes + freeBytes) / 2));
    return capacityBytes;
  }
}
