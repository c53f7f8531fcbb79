package io.cordon.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Positional access to one file. Tests substitute it to inject full disks and power loss. */
interface DiskFile extends Closeable {
  interface Opener {
    /** Opens {@code path} for reading and writing, and creates it if it is missing. */
    DiskFile openFile(Path path) throws IOException;

    /** Returns the free space of the file system that holds {@code directory}. */
    default long getUsableBytes(Path directory) {
      return directory.toFile().getUsableSpace();
    }
  }

  long getSize() throws IOException;

  /** Returns {@code length} bytes, or fewer if the file ends first. */
  ByteBuffer readBytes(long offset, int length) throws IOException;

  /** Writes the remaining bytes of {@code bytes} without changing its position. */
  void writeBytes(long offset, ByteBuffer bytes) throws IOException;

  /** Makes the content and the size durable, as fdatasync does. */
  void syncData() throws IOException;
}
