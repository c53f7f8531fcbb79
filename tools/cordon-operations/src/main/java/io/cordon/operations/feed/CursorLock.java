package io.cordon.operations.feed;

import static java.util.Objects.requireNonNull;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.JsonFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Admits one process to a cursor. It locks another file, because each write replaces the cursor.
 */
public final class CursorLock implements AutoCloseable {
  private final FileChannel channel;

  public CursorLock(Path cursorFile) throws IOException {
    Path target = JsonFiles.resolveTarget(cursorFile).toAbsolutePath();
    Path directory = DurableFiles.createDirectories(requireNonNull(target.getParent()));
    channel =
        FileChannel.open(
            directory.resolve("." + target.getFileName() + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another 'cordon changefeed' is using the cursor " + cursorFile);
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
