package io.cordon.backup;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Admits one writer to an archive's directory, and tells whether the path still leads to it. */
final class ArchiveLock implements AutoCloseable {
  private final Path directory;
  private final FileChannel channel;
  private final Object fileKey;

  /** Creates {@code directory} if it is missing. */
  ArchiveLock(Path directory) throws IOException {
    this.directory =
        DurableFiles.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    channel = FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another 'cordon archive' is writing to " + directory);
      }
      fileKey = readFileKey();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** The open channel keeps the inode allocated, so no other file can have its key. */
  void checkAttached() throws IOException {
    if (!FileChecks.isPresent(getLockFile()) || !fileKey.equals(readFileKey())) {
      throw new IOException(
          directory
              + " was deleted, renamed, replaced or unmounted. Continue in the original directory, or take a backup and start a new archive");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private Path getLockFile() {
    return directory.resolve("lock");
  }

  private Object readFileKey() throws IOException {
    return Files.readAttributes(getLockFile(), BasicFileAttributes.class).fileKey();
  }
}
