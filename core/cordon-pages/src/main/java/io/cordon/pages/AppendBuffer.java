package io.cordon.pages;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Collects the appends to one new file, and writes them up to multiples of {@link
 * #ALIGNMENT_BYTES}. The kernel then caches the file in large units, which halves the cost of a
 * write. See journal/cheap-copy.md. It is for one thread at a time.
 */
final class AppendBuffer {
  interface Output {
    void writeBytes(long offset, ByteBuffer bytes) throws IOException;
  }

  private static final int ALIGNMENT_BYTES = 256 << 10;
  private static final int MIN_CAPACITY_BYTES = 16 << 10;
  private static final byte[] NO_BYTES = new byte[0];

  private final Output output;
  private byte[] buffer = NO_BYTES;
  private int usedBytes;

  /** The file offset of the buffer's first byte. */
  private long startOffset;

  AppendBuffer(Output output) {
    this.output = output;
  }

  void appendBytes(byte[] bytes, int offset, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int maxBytes = ALIGNMENT_BYTES - (int) (startOffset % ALIGNMENT_BYTES);
      int count = Math.min(length - copiedBytes, maxBytes - usedBytes);
      if (usedBytes + count > buffer.length) {
        int capacity = Math.clamp(4L * (usedBytes + count), MIN_CAPACITY_BYTES, ALIGNMENT_BYTES);
        buffer = Arrays.copyOf(buffer, capacity);
      }
      System.arraycopy(bytes, offset + copiedBytes, buffer, usedBytes, count);
      usedBytes += count;
      copiedBytes += count;
      if (usedBytes == maxBytes) {
        flushBytes();
      }
    }
  }

  void flushBytes() throws IOException {
    if (usedBytes > 0) {
      output.writeBytes(startOffset, ByteBuffer.wrap(buffer, 0, usedBytes));
      startOffset += usedBytes;
      usedBytes = 0;
    }
  }

  /** Follows a flush. An idle store needs no buffer. */
  void releaseMemory() {
    buffer = NO_BYTES;
  }
}
