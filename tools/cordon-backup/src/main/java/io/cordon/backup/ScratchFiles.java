package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.protocol.runtime.StoreFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Temporary files without a name, which the system deletes even if the process is killed. */
final class ScratchFiles implements StoreFiles {
  private final Path directory;
  private final Map<String, FileChannel> channelsByName = new ConcurrentHashMap<>();

  ScratchFiles(Path directory) {
    this.directory = directory;
  }

  static FileChannel createChannel(Path directory) throws IOException {
    Path file = Files.createTempFile(directory, "cordon-", ".tmp");
    try {
      return FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    } finally {
      Files.delete(file);
    }
  }

  @Override
  public Map<String, Long> listFiles() throws IOException {
    Map<String, Long> sizesByName = new HashMap<>();
    for (Map.Entry<String, FileChannel> entry : channelsByName.entrySet()) {
      sizesByName.put(entry.getKey(), entry.getValue().size());
    }
    return sizesByName;
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) throws IOException {
    FileChannel channel = channelsByName.get(name);
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel == null || channel.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("temporary file " + name + " ends before " + (offset + length));
      }
    }
    return bytes.array();
  }

  @Override
  public synchronized void writeBytes(String name, long offset, ByteBuffer bytes)
      throws IOException {
    FileChannel channel = channelsByName.get(name);
    if (channel == null) {
      channel = createChannel(directory);
      channelsByName.put(name, channel);
    }
    for (long position = offset; bytes.hasRemaining(); ) {
      position += channel.write(bytes, position);
    }
  }

  @Override
  public void syncFile(String name) {}

  @Override
  public void syncDirectory() {}

  @Override
  public synchronized void renameFile(String name, String newName) throws IOException {
    deleteFile(newName);
    channelsByName.put(newName, requireNonNull(channelsByName.remove(name)));
  }

  @Override
  public void linkFile(StoreFiles source, String name) throws IOException {
    throw new IOException("a temporary file cannot be a link to " + name);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    if (channelsByName.remove(name) instanceof FileChannel channel) {
      channel.close();
    }
  }

  @Override
  public void close() throws IOException {
    for (String name : channelsByName.keySet()) {
      deleteFile(name);
    }
  }
}
