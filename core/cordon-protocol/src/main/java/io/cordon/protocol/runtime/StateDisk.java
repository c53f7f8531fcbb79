package io.cordon.protocol.runtime;

import java.io.IOException;
import java.util.List;

/** The directories that hold a host's shard states. It is thread-safe, and its calls block. */
public interface StateDisk {
  /** Returns the ids of the existing directories, in ascending order. */
  List<Long> listDirectories() throws IOException;

  /** Returns the files of a directory, which need not exist. */
  StoreFiles openDirectory(long id);

  /** Deletes an empty directory if it exists. */
  void deleteDirectory(long id) throws IOException;

  /** Returns the free space of the file system. */
  long getUsableBytes() throws IOException;
}
