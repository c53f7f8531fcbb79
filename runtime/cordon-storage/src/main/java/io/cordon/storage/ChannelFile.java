package io.cordon.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A {@link DiskFile} of the operating system. Its users must never be interrupted. */
final class ChannelFile implements DiskFile {
  /** The JDK copies through a cached native buffer as large as the largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final FileChannel channel;

  ChannelFile(Path path) throws IOException {
    channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public ByteBuffer readBytes(long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.position() < length) {
      bytes.limit(bytes.position() + Math.min(MAX_TRANSFER_BYTES, length - bytes.position()));
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        break;
      }
    }
    return bytes.flip();
  }

  @Override
  public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
    int writtenBytes = 0;
    while (writtenBytes < bytes.remaining()) {
      int length = Math.min(MAX_TRANSFER_BYTES, bytes.remaining() - writtenBytes);
      writtenBytes +=
          channel.write(
              bytes.slice(bytes.position() + writtenBytes, length), offset + writtenBytes);
    }
  }

  @Override
  public void syncData() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
