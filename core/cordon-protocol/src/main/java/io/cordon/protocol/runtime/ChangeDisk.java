package io.cordon.protocol.runtime;

import java.io.IOException;

/** Where a host keeps its history of changes. It is thread-safe. */
public interface ChangeDisk {
  /** The caller closes the files. */
  StoreFiles openFiles();

  /** Returns for how much log time a change is kept. It is constant. */
  long getRetentionMs();

  /** Returns the size limit of the files. It blocks. */
  long getCapacityBytes() throws IOException;

  /** Returns the free space of the file system. It blocks. */
  long getUsableBytes() throws IOException;
}
