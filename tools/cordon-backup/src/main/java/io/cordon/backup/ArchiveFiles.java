package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.backup.proto.ArchiveManifest;
import io.cordon.backup.proto.SegmentHeader;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.FeedCursorRecord;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The files of an archive. Each is a zlib stream of messages, whose checksum tells which file is
 * damaged. Only the heads in the manifest make the content trustworthy.
 */
public record ArchiveFiles(ClusterIdentity cluster, Path directory) {
  static final int FORMAT_VERSION = 1;
  private static final int SEGMENTS_PER_DIRECTORY = 1_000;
  private static final int SEGMENTS_PER_MANIFEST_COPY = 100;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Receives a file's messages, and returns false to skip the rest. */
  interface MessageHandler {
    boolean handleMessage(int index, ByteString message)
        throws IOException, InvalidMessageException;
  }

  /** Receives a segment's blocks, which are not verified yet. */
  interface BlockHandler {
    void handleBlock(ChangeBlock block) throws IOException;
  }

  /** Returns whether the directory has an archive's manifest or one of its subdirectories. */
  public boolean isPresent() throws IOException {
    return FileChecks.isPresent(getManifestFile()) || findFirstSegment().isPresent();
  }

  Path getManifestFile() {
    return directory.resolve("manifest");
  }

  Path getSegmentFile(long number) {
    return Decryption.NONE.resolvePath(getNumberedFile(number, ".changes"));
  }

  /** Returns the first number in the subdirectory of segment {@code number}. */
  static long getSubdirectoryStart(long number) {
    return Math.max(1, number - number % SEGMENTS_PER_DIRECTORY);
  }

  /** Checks that the subdirectory of segment {@code lastNumber} has every segment up to it. */
  void checkLastSubdirectory(long lastNumber) throws InvalidFileException {
    for (long number = getSubdirectoryStart(lastNumber); number <= lastNumber; number++) {
      checkPresent(getSegmentFile(number));
    }
  }

  /** Returns the number of the oldest segment that has not been deleted. */
  OptionalLong findFirstSegment() throws IOException {
    if (!FileChecks.isDirectory(directory)) {
      return OptionalLong.empty();
    }
    try (Stream<Path> files = Files.walk(directory, 2, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.matches("[0-9]{10}\\.changes(\\.gpg)?"))
          .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
          .min();
    }
  }

  /**
   * Keeps a copy now and then, so that a damaged file does not make all earlier ones unprovable.
   */
  void writeManifest(ArchiveManifest manifest) throws IOException {
    DurableFiles.ContentWriter content = output -> writeMessages(output, List.of(manifest));
    DurableFiles.replacePrivateFile(getManifestFile(), content);
    long number = manifest.getSegmentCount();
    if (number > 0 && number % SEGMENTS_PER_MANIFEST_COPY == 0) {
      DurableFiles.replacePrivateFile(getNumberedFile(number, ".manifest"), content);
    }
  }

  ArchiveManifest readManifest() throws IOException {
    return readManifest(getManifestFile());
  }

  /** Returns the copies of the manifest, oldest first. */
  List<Path> listManifestCopies() throws IOException {
    try (Stream<Path> files = Files.walk(directory, 2, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).matches("[0-9]{10}\\.manifest"))
          .sorted()
          .toList();
    }
  }

  ArchiveManifest readManifest(Path file) throws IOException {
    ArchiveManifest.Builder manifest = ArchiveManifest.newBuilder();
    readMessages(
        file,
        Decryption.NONE,
        (_, message) -> {
          manifest.mergeFrom(message);
          return true;
        });
    if (manifest.getFormatVersion() != FORMAT_VERSION) {
      throw new InvalidFileException(
          file,
          "has format_version %d, expected %d"
              .formatted(manifest.getFormatVersion(), FORMAT_VERSION));
    }
    decodeCursor(file, manifest.getCursor());
    return manifest.build();
  }

  FeedCursor decodeCursor(Path file, FeedCursorRecord record) throws InvalidFileException {
    try {
      FeedCursor cursor = FeedCursor.fromRecord(record);
      cursor.checkCluster(cluster);
      return cursor;
    } catch (InvalidMessageException | FeedException _) {
      throw new InvalidFileException(
          file,
          "is of another cluster, %s; expected %s"
              .formatted(
                  Digests.formatHex(record.getClusterId()),
                  Digests.formatHex(cluster.getClusterId())));
    }
  }

  void writeSegment(long number, FeedCursor start, List<ChangeBlock> blocks, Encryption encryption)
      throws IOException {
    List<MessageLite> messages = new ArrayList<>(blocks);
    messages.addFirst(
        SegmentHeader.newBuilder().setNumber(number).setCursor(start.toRecord()).build());
    // A crash can have left this number under the other suffix.
    Files.deleteIfExists(getSegmentFile(number));
    encryption.writeFile(
        getNumberedFile(number, ".changes"), output -> writeMessages(output, messages));
  }

  /** Returns the position before the segment. Without a handler, it reads only that. */
  FeedCursor readSegment(long number, Decryption decryption, @Nullable BlockHandler handler)
      throws IOException {
    Path file = decryption.resolvePath(getNumberedFile(number, ".changes"));
    SegmentHeader.Builder header = SegmentHeader.newBuilder();
    readMessages(
        file,
        decryption,
        (index, message) -> {
          if (index == 0) {
            decodeCursor(file, header.mergeFrom(message).getCursor());
            if (header.getNumber() != number) {
              throw new InvalidMessageException("it is segment %d", header.getNumber());
            }
          } else {
            requireNonNull(handler)
                .handleBlock(Messages.parseMessage(ChangeBlock.parser(), message));
          }
          return handler != null;
        });
    return decodeCursor(file, header.getCursor());
  }

  private Path getNumberedFile(long number, String suffix) {
    return directory.resolve(
        "%07d/%010d%s".formatted(number / SEGMENTS_PER_DIRECTORY, number, suffix));
  }

  static void writeMessages(OutputStream output, List<MessageLite> messages) throws IOException {
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      DeflaterOutputStream compressed = new DeflaterOutputStream(output, deflater, BUFFER_BYTES);
      DataOutputStream data =
          new DataOutputStream(new BufferedOutputStream(compressed, BUFFER_BYTES));
      for (MessageLite message : messages) {
        data.writeInt(message.getSerializedSize());
        data.write(message.toByteArray());
      }
      data.flush();
      compressed.finish();
    }
  }

  private static void checkPresent(Path file) throws InvalidFileException {
    if (!FileChecks.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist, so the archive is incomplete");
    }
  }

  static void readMessages(Path file, Decryption decryption, MessageHandler handler)
      throws IOException {
    checkPresent(file);
    try (InputStream input = decryption.openFile(file);
        Inflater inflater = new Inflater()) {
      InputStream data =
          new BufferedInputStream(
              new InflaterInputStream(input, inflater, BUFFER_BYTES), BUFFER_BYTES);
      for (int index = 0; readMessage(data) instanceof ByteString message; index++) {
        if (!handler.handleMessage(index, message)) {
          return;
        }
      }
      if (inflater.getRemaining() > 0 || input.read() >= 0) {
        throw new InvalidMessageException("it has bytes after its end");
      }
    } catch (EOFException _) {
      throw new InvalidFileException(file, "is truncated or damaged");
    } catch (ZipException | InvalidProtocolBufferException | InvalidMessageException e) {
      throw new InvalidFileException(file, "is damaged: " + e.getMessage());
    }
  }

  private static @Nullable ByteString readMessage(InputStream input)
      throws IOException, InvalidMessageException {
    byte[] prefix = input.readNBytes(Integer.BYTES);
    if (prefix.length == 0) {
      return null;
    }
    int length = prefix.length == Integer.BYTES ? ByteBuffer.wrap(prefix).getInt() : -1;
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new InvalidMessageException(
          "a length is %d, expected 0 to %d", length, MAX_MESSAGE_BYTES);
    }
    byte[] message = input.readNBytes(length);
    if (message.length < length) {
      throw new EOFException();
    }
    return UnsafeByteOperations.unsafeWrap(message);
  }
}
