package io.cordon.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.runtime.StoreFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Files in memory that can fail, and lose any of their unsynced writes and directory changes. */
final class MemoryFiles implements StoreFiles {
  interface Interceptor {
    void interceptOperation() throws IOException;
  }

  private static final class File {
    byte[] bytes = new byte[0];
    byte[] syncedBytes = bytes;
  }

  private final Map<String, File> files = new TreeMap<>();

  /** Every file that a name has had since the last sync of the directory. Null is absence. */
  private final Map<String, List<File>> unsyncedEntries = new TreeMap<>();

  Interceptor beforeChange = () -> {};
  Interceptor beforeRead = () -> {};
  long writtenBytes;
  long readBytes;

  /** Returns what the next process finds after a kill, or after a power loss. */
  MemoryFiles copyAfterCrash(Random random, boolean losesPower) {
    Map<String, File> entries = new TreeMap<>(files);
    if (losesPower) {
      unsyncedEntries.forEach(
          (name, earlier) -> {
            if (random.nextBoolean()) {
              entries.compute(name, (_, _) -> earlier.get(random.nextInt(earlier.size())));
            }
          });
    }
    MemoryFiles copy = new MemoryFiles();
    entries.forEach(
        (name, file) -> {
          File survivor = new File();
          survivor.bytes =
              losesPower
                  ? Arrays.copyOf(
                      file.syncedBytes,
                      random.nextInt(file.syncedBytes.length, file.bytes.length + 1))
                  : file.bytes;
          survivor.syncedBytes = survivor.bytes;
          copy.files.put(name, survivor);
        });
    return copy;
  }

  void flipBit(String name, int offset) {
    files.get(name).bytes[offset] ^= 4;
  }

  long countBytes() {
    return files.values().stream().mapToLong(file -> file.bytes.length).sum();
  }

  @Override
  public Map<String, Long> listFiles() {
    Map<String, Long> sizes = new TreeMap<>();
    files.forEach((name, file) -> sizes.put(name, (long) file.bytes.length));
    return sizes;
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) throws IOException {
    beforeRead.interceptOperation();
    if (!files.containsKey(name) || offset + length > files.get(name).bytes.length) {
      throw new EOFException(name);
    }
    readBytes += length;
    return Arrays.copyOfRange(files.get(name).bytes, (int) offset, (int) offset + length);
  }

  @Override
  public void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException {
    beforeChange.interceptOperation();
    if (!files.containsKey(name)) {
      setEntry(name, new File());
    }
    File file = files.get(name);
    assertThat(offset).as("offset of an append").isEqualTo(file.bytes.length);
    writtenBytes += bytes.remaining();
    file.bytes = Arrays.copyOf(file.bytes, (int) offset + bytes.remaining());
    bytes.get(file.bytes, (int) offset, bytes.remaining());
  }

  @Override
  public void syncFile(String name) throws IOException {
    beforeChange.interceptOperation();
    files.get(name).syncedBytes = files.get(name).bytes;
  }

  @Override
  public void syncDirectory() throws IOException {
    beforeChange.interceptOperation();
    unsyncedEntries.clear();
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    beforeChange.interceptOperation();
    setEntry(newName, files.get(name));
    setEntry(name, null);
  }

  @Override
  public void linkFile(StoreFiles source, String name) throws IOException {
    beforeChange.interceptOperation();
    setEntry(name, ((MemoryFiles) source).files.get(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    beforeChange.interceptOperation();
    setEntry(name, null);
  }

  @Override
  public void close() {}

  private void setEntry(String name, File file) {
    unsyncedEntries.computeIfAbsent(name, _ -> new ArrayList<>()).add(files.get(name));
    files.compute(name, (_, _) -> file);
  }
}
