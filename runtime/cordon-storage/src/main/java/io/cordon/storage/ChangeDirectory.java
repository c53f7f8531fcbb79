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
  public long getCapacityBytes() throws IOException {
    return computeCapacityBytes(Files.getFileStore(dataDirectory));
  }

  @Override
  public long getUsableBytes() throws IOException {
    return Files.getFileStore(dataDirectory).getUsableSpace();
  }

  /**
   * The free space does not count, because one cause can fill the disks of all holders. A file
   * system that reports no size sets no limit.
   */
  static long computeCapacityBytes(FileStore fileStore) throws IOException {
    long totalBytes = fileStore.getTotalSpace();
    return totalBytes > 0 ? totalBytes / 4 : Long.MAX_VALUE;
  }
}
