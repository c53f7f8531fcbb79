package io.cordon.manager.serviceprocess;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * The temporary directory of a {@link ServiceProcess}. Only its owner can open it, and so the
 * socket. The child deletes it when the parent ends. If both are killed, the parent's lock on it is
 * released, and the next parent deletes it.
 */
final class ProcessDirectory implements Closeable {
  private static final String NAME_PREFIX = "cordon-service";
  private static final String LOCK_NAME = "lock";

  /** A later sweep would open this JVM's lock files, and closing one releases its lock. */
  private static final AtomicBoolean HAS_SWEPT = new AtomicBoolean();

  private final Path path = Files.createTempDirectory(NAME_PREFIX);
  private final FileChannel lockFile;

  ProcessDirectory() throws IOException {
    // A sweep must not find the file before it is locked.
    Path newLockPath = path.resolve(LOCK_NAME + ".new");
    lockFile = FileChannel.open(newLockPath, CREATE_NEW, WRITE);
    try {
      var _ = lockFile.lock();
      Files.move(newLockPath, path.resolve(LOCK_NAME));
    } catch (IOException e) {
      close();
      throw e;
    }
    if (!HAS_SWEPT.getAndSet(true)) {
      deleteAbandonedDirectories();
    }
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    deleteDirectory(path);
    lockFile.close();
  }

  static void deleteDirectory(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException | UncheckedIOException _) {
      // Another process has deleted it.
    }
  }

  private void deleteAbandonedDirectories() {
    try (DirectoryStream<Path> siblings =
        Files.newDirectoryStream(path.toAbsolutePath().getParent(), NAME_PREFIX + "[0-9]*")) {
      for (Path sibling : siblings) {
        if (!sibling.getFileName().equals(path.getFileName()) && isAbandoned(sibling)) {
          deleteDirectory(sibling);
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // The temporary directory need not be readable.
    }
  }

  private boolean isAbandoned(Path directory) {
    try {
      // Another user could replace a subdirectory with a link during the deletion.
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
          || !Files.getOwner(directory, NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        return false;
      }
      try (FileChannel file = FileChannel.open(directory.resolve(LOCK_NAME), WRITE)) {
        return file.tryLock() != null;
      }
    } catch (IOException _) {
      // Its parent has not locked it yet, or it has been deleted.
      return false;
    }
  }
}
