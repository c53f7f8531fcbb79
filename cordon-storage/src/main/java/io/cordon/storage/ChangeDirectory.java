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
public record ChangeDirectory(Path dataDirectory, long retentionMs) implements ChangeDisk {
  @Override
  public StoreFiles openFiles() {
    return new DirectoryFiles(dataDirectory.resolve("changes"));
  }

  @Override
  public long getRetentionMs() {
    return retentionMs;
  }

  /** The history shrinks as other data grows, so it never fills the disk. */
  @Override
  public long getCapacityBytes(long usedBytes) throws IOException {
    FileStore store = Files.getFileStore(dataDirectory);
    return Math.min(store.getTotalSpace() / 4, (usedBytes + store.getUsableSpace()) / 2);
  }
}
