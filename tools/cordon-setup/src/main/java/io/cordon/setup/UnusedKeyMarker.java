package io.cordon.setup;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.UUID;

/**
 * A file beside a new key, which says that no host directory has been written for it. It is not
 * part of the key file, so that a saved copy of the key does not bring it back. It names the key
 * file's inode and change time, so it is void once that file has been moved or restored. Its second
 * line is the access time, which shows that the file may have been copied.
 */
public record UnusedKeyMarker(Path keyFile) {
  public Path getPath() {
    return keyFile.resolveSibling(keyFile.getFileName() + ".unused");
  }

  public void createMarker() throws IOException {
    DurableFiles.syncWithParent(
        Files.writeString(getPath(), formatContent() + "\n" + formatAccessTime()));
  }

  /**
   * Discounts the caller's own read of the key. Under {@code relatime}, the next read updates the
   * access time only if that is not later than the modification time.
   */
  void renewMarker() throws IOException {
    Files.setAttribute(keyFile, "lastAccessTime", Files.getLastModifiedTime(keyFile));
    createMarker();
  }

  boolean isPresent() throws IOException {
    return FileChecks.isPresent(getPath()) && readLine(0).equals(formatContent());
  }

  /** Call this before reading the key. It throws if a copy of the key may have run a manager. */
  void checkKeyUnread() throws IOException {
    if (!isPresent()) {
      return;
    }
    if (!readLine(1).equals(formatAccessTime())) {
      throw createRefusal("has been read since keygen");
    }
    if (!isCopyDetectable()) {
      throw createRefusal("is on a file system where a copy does not update the access time");
    }
  }

  private InvalidFileException createRefusal(String reason) {
    return new InvalidFileException(
        keyFile,
        "%s, so a copy of it may have run a manager. If none has, pass --first-start; otherwise delete %s"
            .formatted(reason, getPath()));
  }

  /**
   * Copies a temporary file beside the key. Its access time stays under {@code noatime}, and where
   * {@code copy_file_range}, which {@code cp} uses too, clones the file or bypasses an overlay.
   */
  private boolean isCopyDetectable() throws IOException {
    Path source = keyFile.toRealPath().resolveSibling(".probe-" + UUID.randomUUID());
    Path copy = source.resolveSibling(source.getFileName() + ".copy");
    try {
      Files.setAttribute(
          Files.writeString(source, "probe"), "lastAccessTime", FileTime.fromMillis(0));
      Object storedTime = Files.getAttribute(source, "lastAccessTime");
      Files.copy(source, copy);
      return !Files.getAttribute(source, "lastAccessTime").equals(storedTime);
    } finally {
      Files.deleteIfExists(source);
      Files.deleteIfExists(copy);
    }
  }

  private String readLine(int index) throws IOException {
    return Files.readString(getPath()).lines().skip(index).findFirst().orElse("").strip();
  }

  private String formatAccessTime() throws IOException {
    return Files.getAttribute(keyFile, "lastAccessTime").toString();
  }

  void deleteMarker() throws IOException {
    Files.delete(getPath());
    DurableFiles.syncPath(getPath().toAbsolutePath().resolveSibling("."));
  }

  private String formatContent() throws IOException {
    return "%s %s"
        .formatted(
            Files.getAttribute(keyFile, "unix:ino"), Files.getAttribute(keyFile, "unix:ctime"));
  }
}
