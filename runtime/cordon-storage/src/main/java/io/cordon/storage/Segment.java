package io.cordon.storage;

import io.cordon.protocol.files.InvalidFileException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** One file of the log: a header, then groups. Ids are consecutive from {@link #FIRST_ID}. */
final class Segment implements Closeable {
  static final int FORMAT_VERSION = 3;
  static final int HEADER_BYTES = 40;
  static final long FIRST_ID = 1;

  private static final long MAGIC = 0x434f52444f4e574cL; // "CORDONWL"
  private static final int SCAN_WINDOW_BYTES = 1 << 20;

  private final Path path;
  private final DiskFile file;
  private final FileKey fileKey;
  private final long id;
  private final long salt;

  /** The offset of the next group. One thread at a time advances it. */
  private volatile long endOffset = HEADER_BYTES;

  /** The header of the last durable group. */
  private @Nullable GroupHeader lastHeader;

  private Segment(Path path, DiskFile file, long id, long salt) throws IOException {
    this.fileKey = FileKey.readKey(path);
    this.path = path;
    this.file = file;
    this.id = id;
    this.salt = salt;
  }

  /** Turns {@code file}, whatever it holds, into an empty segment. */
  static void formatFile(DiskFile file, long id) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putLong(MAGIC)
            .putInt(FORMAT_VERSION)
            .putLong(id)
            .putLong(new SecureRandom().nextLong())
            .putLong(file.getSize());
    file.writeBytes(0, Checksums.appendChecksum(header));
    file.syncData();
  }

  static Segment openSegment(DiskFile.Opener opener, Path path, long expectedId)
      throws IOException {
    DiskFile file = opener.openFile(path);
    try {
      ByteBuffer header = file.readBytes(0, HEADER_BYTES);
      if (!Checksums.hasValidChecksum(header, HEADER_BYTES) || header.getLong() != MAGIC) {
        throw new DamagedStoreException(path, "the segment header is invalid");
      }
      int version = header.getInt();
      if (version != FORMAT_VERSION) {
        throw new InvalidFileException(
            path,
            "has format version %d, expected %d; nothing was changed. To migrate, run the cluster with the release that wrote it and take a `cordon backup`, then create a new cluster with this release's `cordon restore cluster`; see docs/backup.md"
                .formatted(version, FORMAT_VERSION));
      }
      long id = header.getLong();
      long salt = header.getLong();
      long minimumBytes = header.getLong();
      if (id != expectedId) {
        throw new DamagedStoreException(
            path, "the segment id is %d, expected %d".formatted(id, expectedId));
      }
      if (file.getSize() < minimumBytes) {
        throw new DamagedStoreException(
            path,
            "the file has %d bytes, expected at least %d".formatted(file.getSize(), minimumBytes));
      }
      return new Segment(path, file, id, salt);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  long getId() {
    return id;
  }

  Path getPath() {
    return path;
  }

  long getEndOffset() {
    return endOffset;
  }

  void advancePast(GroupHeader header) {
    lastHeader = header;
    endOffset = endOffset + header.getGroupBytes();
  }

  /** Throws {@link DetachedStoreException} unless the path still resolves to the open file. */
  void checkAttached() {
    try {
      if (!fileKey.equals(FileKey.readKey(path))) {
        throw new DetachedStoreException(path, "was replaced by another file");
      }
    } catch (NoSuchFileException e) {
      throw new DetachedStoreException(path, "was deleted, renamed or unmounted");
    } catch (IOException e) {
      throw new DetachedStoreException(path, "is not accessible: " + e);
    }
  }

  /** Returns the bytes at {@code offset}, or null if they are incomplete or fail the checksum. */
  @Nullable ByteBuffer readChecked(long offset, int length, int checksum) throws IOException {
    ByteBuffer bytes = file.readBytes(offset, length);
    return bytes.limit() == length && Checksums.computeChecksum(bytes, 0, length) == checksum
        ? bytes
        : null;
  }

  @Nullable GroupHeader readHeaderAtEnd() throws IOException {
    return readHeader(endOffset);
  }

  private @Nullable GroupHeader readHeader(long offset) throws IOException {
    return GroupHeader.decodeHeader(file.readBytes(offset, GroupHeader.BYTES), salt, offset);
  }

  /** Returns whether a valid header starts at or after {@code firstOffset}, which is aligned. */
  boolean containsHeaderFrom(long firstOffset) throws IOException {
    for (long start = firstOffset; start < file.getSize(); start += SCAN_WINDOW_BYTES) {
      ByteBuffer window = file.readBytes(start, SCAN_WINDOW_BYTES + GroupHeader.BYTES);
      for (int i = 0; i + GroupHeader.BYTES <= window.limit(); i += GroupHeader.ALIGNMENT) {
        if (window.getLong(i) == salt
            && GroupHeader.decodeHeader(window.slice(i, GroupHeader.BYTES), salt, start + i)
                != null) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Writes and syncs a group at the end offset. After a failure the call can be repeated: it writes
   * everything again, because a failed sync can leave unwritten pages marked as clean.
   *
   * @param group room for the header, followed by the body
   */
  void commitGroup(GroupHeader header, ByteBuffer group) throws IOException {
    group.put(0, header.encodeHeader(salt, endOffset), 0, GroupHeader.BYTES);
    file.writeBytes(endOffset, group);
    file.syncData();
    // Copying an older version over the file keeps its key.
    if (lastHeader != null
        && !lastHeader.equals(readHeader(endOffset - lastHeader.getGroupBytes()))) {
      throw new DetachedStoreException(
          path, "was truncated or overwritten before offset " + endOffset);
    }
  }

  /**
   * Makes bytes that were read from the page cache durable, whatever happened to an earlier sync.
   */
  void rewriteBytes(long offset, int length) throws IOException {
    file.writeBytes(offset, file.readBytes(offset, length));
    file.syncData();
  }

  /** Records, without a sync, that everything before the end offset is durable. */
  void writeSeal() {
    try {
      file.writeBytes(endOffset, GroupHeader.SEAL.encodeHeader(salt, endOffset));
    } catch (IOException e) {
      // The disk is full. No data depends on the seal, and the next group's header replaces it.
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
