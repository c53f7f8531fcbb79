package io.cordon.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file of zeros that is deleted when a write fails, because compaction has to append before it
 * can free anything. The store accepts no new work until the file is back, so the space goes to
 * queued writes, deletions and compaction. The writer releases it and the compactor restores it.
 */
final class SpaceReserve {
  private enum State {
    ABSENT,
    HELD,
    RELEASED
  }

  private final Path directory;
  private final Path path;
  private final DiskFile.Opener opener;
  private volatile State state;

  SpaceReserve(Path directory, DiskFile.Opener opener) {
    this.directory = directory;
    this.path = directory.resolve("reserve");
    this.opener = opener;
    this.state = path.toFile().length() > 0 ? State.HELD : State.ABSENT;
  }

  boolean isReleased() {
    return state == State.RELEASED;
  }

  /** Frees the space if it is held. A failure is retried with the next failed write. */
  synchronized void releaseSpace() {
    if (state == State.HELD && (path.toFile().delete() || Files.notExists(path))) {
      state = State.RELEASED;
    }
  }

  /**
   * Creates or extends the file, unless that would leave less than half of {@code reserveBytes} for
   * other writes.
   */
  synchronized void restoreSpace(int reserveBytes) throws IOException {
    long missingBytes = reserveBytes - (state == State.HELD ? path.toFile().length() : 0);
    if (missingBytes <= 0 || opener.getUsableBytes(directory) < missingBytes + reserveBytes / 2) {
      return;
    }
    try (DiskFile file = opener.openFile(path)) {
      SegmentFiles.prewriteFile(file, reserveBytes);
    } catch (IOException e) {
      if (state != State.HELD) {
        Files.deleteIfExists(path);
      }
      throw e;
    }
    state = State.HELD;
  }
}
