package io.cordon.storage;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Creates, recycles and deletes the files of one store. A segment gets its name only once its
 * header is durable, so a named segment without a valid header is damaged. One thread uses it at a
 * time.
 */
final class SegmentFiles {
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9]{16}\\.log");
  private static final String FREE_SUFFIX = ".free";
  private static final int MAX_FREE_FILES = 2;
  private static final int PREWRITE_STEP_BYTES = 256 << 10;

  private final Path directory;
  private final DiskFile.Opener opener;
  private final Deque<Path> freeFiles = new ArrayDeque<>();

  SegmentFiles(Path directory, DiskFile.Opener opener) {
    this.directory = directory;
    this.opener = opener;
  }

  Path getDirectory() {
    return directory;
  }

  /**
   * Returns the segment ids in ascending order, and takes over the free files of an earlier run.
   */
  List<Long> scanDirectory() throws IOException {
    if (!FileChecks.isDirectory(directory)) {
      throw new DamagedStoreException(directory, "the directory is missing");
    }
    // The previous process can have died between a rename and its sync.
    DurableFiles.syncPath(directory);
    List<Long> ids = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.sorted().toList()) {
        String name = path.getFileName().toString();
        if (SEGMENT_NAME.matcher(name).matches()) {
          ids.add(Long.parseLong(name.substring(0, name.indexOf('.'))));
        } else if (name.endsWith(FREE_SUFFIX)) {
          freeFiles.add(path);
        }
      }
    }
    return ids;
  }

  Segment openSegment(long id) throws IOException {
    return Segment.openSegment(opener, getPath(id, ".log"), id);
  }

  /**
   * Creates an empty durable segment of at least {@code prewrittenBytes}. A failure can be retried.
   */
  Segment createSegment(long id, int prewrittenBytes) throws IOException {
    Path freeFile = freeFiles.isEmpty() ? getPath(id, FREE_SUFFIX) : freeFiles.remove();
    try (DiskFile file = opener.openFile(freeFile)) {
      if (file.getSize() < prewrittenBytes) {
        prewriteFile(file, prewrittenBytes);
      }
      Segment.formatFile(file, id);
    } catch (IOException e) {
      Files.deleteIfExists(freeFile);
      throw e;
    }
    Files.move(freeFile, getPath(id, ".log"), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
    return openSegment(id);
  }

  /** Deletes the files that wait for reuse. */
  void deleteFreeFiles() throws IOException {
    while (!freeFiles.isEmpty()) {
      Files.deleteIfExists(freeFiles.remove());
    }
  }

  /**
   * Removes the oldest segment durably, so that a crash leaves no gap. A failure can be retried.
   */
  void removeSegment(Segment segment, long maxRecycledBytes) throws IOException {
    segment.close();
    Path path = segment.getPath();
    if (freeFiles.size() < MAX_FREE_FILES
        && Files.exists(path)
        && Files.size(path) <= maxRecycledBytes) {
      freeFiles.add(
          Files.move(path, getPath(segment.getId(), FREE_SUFFIX), StandardCopyOption.ATOMIC_MOVE));
    } else {
      Files.deleteIfExists(path);
    }
    DurableFiles.syncPath(directory);
  }

  static void prewriteFile(DiskFile file, int byteCount) throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(PREWRITE_STEP_BYTES, byteCount));
    for (long offset = file.getSize(); offset < byteCount; offset += zeros.capacity()) {
      file.writeBytes(offset, zeros);
    }
  }

  private Path getPath(long id, String suffix) {
    return directory.resolve(String.format(Locale.ROOT, "%016d%s", id, suffix));
  }
}
