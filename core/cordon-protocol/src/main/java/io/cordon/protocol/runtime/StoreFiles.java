package io.cordon.protocol.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** One directory of a {@link StateDisk}, which its first file creates. It is thread-safe. */
public interface StoreFiles extends Closeable {
  /** Returns the size of each file by its name. */
  Map<String, Long> listFiles() throws IOException;

  /** Throws if the file ends first. */
  byte[] readBytes(String name, long offset, int length) throws IOException;

  /** As {@link #readBytes}, into the first {@code length} bytes of {@code output}. */
  default void readIntoArray(String name, long offset, byte[] output, int length)
      throws IOException {
    System.arraycopy(readBytes(name, offset, length), 0, output, 0, length);
  }

  /** Writes the remaining bytes. A write at offset 0 creates the file if it is missing. */
  void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException;

  /** Makes the content and the size durable. */
  void syncFile(String name) throws IOException;

  /** Makes creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  /** Syncs these files, and the directory if {@code syncsDirectory}, in any order or at once. */
  default void syncFiles(List<String> names, boolean syncsDirectory) throws IOException {
    for (String name : names) {
      syncFile(name);
    }
    if (syncsDirectory) {
      syncDirectory();
    }
  }

  /** Replaces {@code newName} atomically. */
  void renameFile(String name, String newName) throws IOException;

  /** Gives the file {@code name} of another directory of the same disk that name here too. */
  void linkFile(StoreFiles source, String name) throws IOException;

  /** Deletes the file if it exists. A concurrent read of it can fail. */
  void deleteFile(String name) throws IOException;
}
