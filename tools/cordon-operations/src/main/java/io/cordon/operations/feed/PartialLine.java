package io.cordon.operations.feed;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** The unterminated line that a full disk or a crash leaves at the end of an output file. */
final class PartialLine {
  private static final String LINE_PREFIX = "{\"object\":";
  private static final int BUFFER_BYTES = 64 << 10;

  private PartialLine() {}

  /**
   * Makes the next write to {@code output} start a line. Text that the feed has not written is
   * kept.
   *
   * @param file the file of {@code output}, which is open only for writing
   * @param isRepeated whether a stored cursor makes the feed print the change of that line again
   */
  static void repairFile(Path file, FileChannel output, boolean isRepeated) throws IOException {
    long size = output.size();
    if (size == 0) {
      return;
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      long lineStart = findLineStart(input, size);
      if (lineStart == size) {
        return;
      }
      // After a power loss, unwritten blocks can read as zeros.
      String prefix = readText(input, lineStart, Math.min(size, lineStart + LINE_PREFIX.length()));
      if (isRepeated && LINE_PREFIX.startsWith(prefix.replace("\0", ""))) {
        output.truncate(lineStart);
        return;
      }
    } catch (FileNotFoundException _) {
      // This user cannot read the file, and an empty line loses no change.
    }
    output.write(ByteBuffer.wrap(new byte[] {'\n'}));
  }

  private static long findLineStart(RandomAccessFile input, long size) throws IOException {
    for (long end = size; end > 0; end -= BUFFER_BYTES) {
      long start = Math.max(0, end - BUFFER_BYTES);
      int index = readText(input, start, end).lastIndexOf('\n');
      if (index >= 0) {
        return start + index + 1;
      }
    }
    return 0;
  }

  /** Returns one character for each byte. */
  private static String readText(RandomAccessFile input, long start, long end) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(end - start)];
    input.seek(start);
    input.readFully(bytes);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
