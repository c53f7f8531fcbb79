package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.client.changefeed.CertifiedHead;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ChangeBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks that an archive's blocks lead from given positions to the certified heads. */
public final class ArchiveVerifier {

  private final ArchiveFiles files;
  private final ArchiveEnd end;
  private final Decryption decryption;
  private final Map<Integer, ObjectCursor> cursors;
  private final Map<Integer, Long> lastSegmentsByObject = new HashMap<>();
  private long changeCount;

  ArchiveVerifier(
      ArchiveFiles files,
      ArchiveEnd end,
      Decryption decryption,
      Map<Integer, ObjectCursor> startCursors) {
    this.files = files;
    this.end = end;
    this.decryption = decryption;
    cursors = new TreeMap<>(startCursors);
  }

  /**
   * Verifies the changes of {@code objects}, from the oldest subdirectory that has not been
   * deleted.
   */
  public static FeedSummary verifyArchive(
      ArchiveFiles files,
      List<Integer> objects,
      Decryption decryption,
      boolean allowsOldCertificates,
      Consumer<String> progress)
      throws IOException {
    ArchiveEnd end = ArchiveEnd.verifyManifest(files, objects, allowsOldCertificates);
    if (end.segmentCount() == 0) {
      return new FeedSummary(0, end.getCompleteUntilMs());
    }
    long firstNumber =
        ArchiveFiles.getSubdirectoryStart(
            Math.min(files.findFirstSegment().orElse(Long.MAX_VALUE), end.segmentCount()));
    FeedCursor start = files.readSegment(firstNumber, decryption, _ -> {});
    Map<Integer, ObjectCursor> cursors =
        objects.stream().collect(Collectors.toMap(object -> object, start.objects()::get));
    return new ArchiveVerifier(files, end, decryption, cursors)
        .verifySegments(firstNumber, _ -> {}, progress);
  }

  /**
   * Returns the last segment before which no object is past its start. Older ones are not needed.
   */
  long findFirstSegment() throws IOException {
    for (long number = end.segmentCount(); number > 1; number--) {
      List<ObjectCursor> before = files.readSegment(number, decryption, null).objects();
      if (cursors.entrySet().stream()
          .allMatch(
              entry -> before.get(entry.getKey()).sequence() <= entry.getValue().sequence())) {
        return number;
      }
    }
    return 1;
  }

  /**
   * {@code handler} gets the blocks up to the heads, which are proven only once this has returned.
   */
  FeedSummary verifySegments(
      long firstNumber, ArchiveFiles.BlockHandler handler, Consumer<String> progress)
      throws IOException {
    ProgressTimer timer = new ProgressTimer(progress);
    for (long index = firstNumber; index <= end.segmentCount(); index++) {
      long number = index;
      verifySegment(number, handler);
      timer.reportIfDue(() -> "Read segment %d of %d.".formatted(number, end.segmentCount()));
    }
    for (Map.Entry<Integer, ObjectCursor> entry : cursors.entrySet()) {
      CertifiedHead head = end.getHead(entry.getKey()).certified();
      try {
        if (!entry.getValue().digest().isEmpty()) {
          entry.getValue().confirmHead(head);
        }
      } catch (FeedException _) {
        throw createMismatch(
            files.getManifestFile(),
            "the certified end at block " + head.cursor().sequence(),
            entry.getKey());
      }
    }
    return new FeedSummary(changeCount, end.getCompleteUntilMs());
  }

  /** Returns the position of {@code object} after the verified segments. */
  ObjectCursor getCursor(int object) {
    return requireNonNull(cursors.get(object));
  }

  /** A header with too early a position would make a restore skip the segments before it. */
  private void verifySegment(long number, ArchiveFiles.BlockHandler handler) throws IOException {
    Map<Integer, ObjectCursor> consumed = new TreeMap<>(cursors);
    consumed.keySet().retainAll(lastSegmentsByObject.keySet());
    FeedCursor start =
        files.readSegment(number, decryption, block -> consumeBlock(number, block, handler));
    for (Map.Entry<Integer, ObjectCursor> entry : consumed.entrySet()) {
      long sequence = start.objects().get(entry.getKey()).sequence();
      if (sequence < entry.getValue().sequence()) {
        throw new InvalidFileException(
            files.getSegmentFile(number),
            "starts after block %d of object %d, expected %d; the archive has been altered"
                .formatted(sequence, entry.getKey(), entry.getValue().sequence()));
      }
    }
  }

  private void consumeBlock(long number, ChangeBlock block, ArchiveFiles.BlockHandler handler)
      throws IOException {
    int object = block.getObject();
    if (!(cursors.get(object) instanceof ObjectCursor cursor)
        || block.getSequence() <= cursor.sequence()
        || block.getSequence() > end.getHead(object).certified().cursor().sequence()) {
      return;
    }
    if (cursor.digest().isEmpty() && block.getPreviousDigestsCount() > 0) {
      // The archive starts at a time, not at a block.
      cursor = new ObjectCursor(block.getSequence() - 1, block.getPreviousDigests(0), 0);
    }
    try {
      cursors.put(object, cursor.consumeBlock(block));
    } catch (FeedException _) {
      // A wrong checksum is the better explanation.
      files.readSegment(number, decryption, _ -> {});
      throw createMismatch(files.getSegmentFile(number), "block " + block.getSequence(), object);
    }
    lastSegmentsByObject.put(object, number);
    changeCount += block.getChangesCount();
    handler.handleBlock(block);
  }

  private InvalidFileException createMismatch(Path file, String subject, int object) {
    return new InvalidFileException(
        file,
        "%s of object %d does not continue from block %d in %s"
            .formatted(
                subject,
                object,
                requireNonNull(cursors.get(object)).sequence(),
                lastSegmentsByObject.get(object) instanceof Long number
                    ? files.getSegmentFile(number) + "; the archive has been altered"
                    : "the backup; the archive starts after the backup, ends before it, or has another history"));
  }
}
