package io.cordon.protocol.files;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Makes new files survive a power loss, which needs a sync of each changed directory too. */
public final class DurableFiles {
  /** Writes the content of a file. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  /**
   * Replaces {@code file} atomically by one that only its owner can read. Creates its directory.
   */
  public static void replacePrivateFile(Path file, ContentWriter writer) throws IOException {
    Path directory = createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    try {
      try (OutputStream output = new BufferedOutputStream(createPrivateFile(temporaryFile))) {
        writer.writeContent(output);
      }
      syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
  }

  /** Syncs a file's content, or the creations, renames and deletions in a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Syncs {@code path} and its entry in its parent directory. */
  public static void syncWithParent(Path path) throws IOException {
    syncPath(path);
    if (path.toAbsolutePath().getParent() instanceof Path parent) {
      syncPath(parent);
    }
  }

  /** Creates and syncs each missing directory. Only the last one gets {@code attributes}. */
  public static Path createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!Files.isDirectory(directory)
        && directory.toAbsolutePath().getParent() instanceof Path parent) {
      createDirectories(parent);
      syncWithParent(Files.createDirectories(directory, attributes));
    }
    return directory;
  }

  /**
   * Writes a new file that only its owner can read. It never replaces a file or follows a link, and
   * leaves none after a failure.
   */
  public static void writePrivateFile(Path file, byte[] content) throws IOException {
    OutputStream output = createPrivateFile(file);
    try {
      try (output) {
        output.write(content);
      }
      syncWithParent(file);
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** As {@link #writePrivateFile}, for streamed content. The caller syncs the file. */
  public static OutputStream createPrivateFile(Path file) throws IOException {
    return Channels.newOutputStream(
        Files.newByteChannel(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
  }
}
