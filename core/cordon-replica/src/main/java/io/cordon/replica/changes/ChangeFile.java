package io.cordon.replica.changes;

import com.google.protobuf.MessageLite;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.proto.ChangeIndex;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.proto.ChangeSpan;
import io.cordon.replica.proto.ChangeSpanOrBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of runs. Its spans are in memory until it is sealed, and then in an index
 * file, which can be rebuilt. It is for one thread, and its calls block.
 */
final class ChangeFile {
  static final String BLOCKS_SUFFIX = ".blocks";

  private static final String TEMPORARY_NAME = "index.new";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_SPAN_RUNS = 1 << 10;
  private static final int MAX_RUNS = 1 << 17;

  record SpanRange(int object, long firstSequence, long lastSequence) {}

  private final String blocksName;
  private final String indexName;
  private final Map<Integer, List<ChangeSpan.Builder>> unsealedSpansByObject = new TreeMap<>();
  private ChangeIndex index = ChangeIndex.getDefaultInstance();
  private long blockBytes;
  private long indexBytes;
  private long newestTimeMs;
  private int runCount;

  /** While this is false, the file can have blocks that no span lists, of any age. */
  private boolean loaded;

  private boolean indexDamaged;

  /** Describes the file in {@code sizesByName}, or else a new one. */
  ChangeFile(long number, Map<String, Long> sizesByName) {
    blocksName = formatName(number);
    indexName = HexFormat.of().toHexDigits(number) + ".index";
    blockBytes = sizesByName.getOrDefault(blocksName, 0L);
    indexBytes = sizesByName.getOrDefault(indexName, 0L);
    loaded = blockBytes == 0;
  }

  static String formatName(long number) {
    return HexFormat.of().toHexDigits(number) + BLOCKS_SUFFIX;
  }

  /** Reads the index or, without a valid one, the undamaged runs. It can be repeated. */
  void loadFile(StoreFiles files) throws IOException {
    unsealedSpansByObject.clear();
    index = ChangeIndex.getDefaultInstance();
    if (readIndex(files) instanceof ChangeIndex stored
        && stored.getFormatVersion() == FORMAT_VERSION) {
      index = stored;
      newestTimeMs = stored.getNewestTimeMs();
    } else {
      for (long offset = 0; offset < blockBytes; ) {
        if (readRun(files, offset) instanceof ChangeRun run) {
          addToSpan(run, offset);
          offset += ChangeRecords.getFramedSize(run);
        } else {
          offset = ChangeRecords.skipRecord(files, blocksName, offset, blockBytes);
        }
      }
      // A killed process can have left runs that are not durable.
      files.syncFiles(List.of(blocksName), /* syncsDirectory= */ true);
    }
    loaded = true;
  }

  private @Nullable ChangeIndex readIndex(StoreFiles files) {
    try {
      return indexDamaged
          ? null
          : ChangeRecords.readRecord(files, indexName, 0, indexBytes, ChangeIndex.parser());
    } catch (IOException _) {
      // The runs determine the index.
      return null;
    }
  }

  String getName() {
    return blocksName;
  }

  boolean isLoaded() {
    return loaded;
  }

  long getByteCount() {
    return blockBytes + indexBytes;
  }

  /** Returns {@link Long#MAX_VALUE} until the file is loaded. */
  long getNewestTimeMs() {
    return loaded ? newestTimeMs : Long.MAX_VALUE;
  }

  boolean hasMaxRuns() {
    return runCount >= MAX_RUNS;
  }

  /** Returns once the runs are durable. After a failure, the file takes no further run. */
  void appendRuns(StoreFiles files, List<ChangeRun> runs) throws IOException {
    ByteBuffer bytes = encodeRecords(runs);
    long offset = blockBytes;
    blockBytes += bytes.remaining();
    files.writeBytes(blocksName, offset, bytes);
    files.syncFile(blocksName);
    if (offset == 0) {
      files.syncDirectory();
    }
    for (ChangeRun run : runs) {
      addToSpan(run, offset);
      offset += ChangeRecords.getFramedSize(run);
    }
  }

  /** Moves the spans from memory to the index file, unless they are there. */
  void sealFile(StoreFiles files) throws IOException {
    if (!loaded || unsealedSpansByObject.isEmpty()) {
      return;
    }
    ChangeIndex.Builder summary =
        ChangeIndex.newBuilder().setFormatVersion(FORMAT_VERSION).setNewestTimeMs(newestTimeMs);
    List<MessageLite> records = new ArrayList<>();
    int offset = 0;
    for (Map.Entry<Integer, List<ChangeSpan.Builder>> spans : unsealedSpansByObject.entrySet()) {
      for (ChangeSpan.Builder span : spans.getValue()) {
        summary
            .addObjects(spans.getKey())
            .addFirstSequences(span.getFirstSequence())
            .addLastSequences(span.getLastSequence())
            .addSpanOffsets(offset);
        records.add(span.build());
        offset += ChangeRecords.getFramedSize(records.getLast());
      }
    }
    records.addFirst(summary.build());
    ByteBuffer bytes = encodeRecords(records);
    indexBytes = bytes.remaining();
    files.deleteFile(TEMPORARY_NAME);
    files.writeBytes(TEMPORARY_NAME, 0, bytes);
    files.syncFile(TEMPORARY_NAME);
    files.renameFile(TEMPORARY_NAME, indexName);
    index = summary.build();
    indexDamaged = false;
    unsealedSpansByObject.clear();
  }

  void deleteFile(StoreFiles files) throws IOException {
    files.deleteFile(indexName);
    files.deleteFile(blocksName);
  }

  /** Returns the spans that have a block with {@code sequence}. A damaged one unloads the file. */
  List<ChangeSpanOrBuilder> findSpans(StoreFiles files, int object, long sequence)
      throws IOException {
    List<ChangeSpanOrBuilder> spans = new ArrayList<>();
    for (ChangeSpan.Builder span : unsealedSpansByObject.getOrDefault(object, List.of())) {
      if (span.getFirstSequence() <= sequence && sequence <= span.getLastSequence()) {
        spans.add(span);
      }
    }
    for (int row = findFirstRow(object);
        row < index.getObjectsCount() && index.getObjects(row) == object;
        row++) {
      if (index.getFirstSequences(row) <= sequence && sequence <= index.getLastSequences(row)) {
        if (readSpan(files, row) instanceof ChangeSpan span) {
          spans.add(span);
        } else {
          indexDamaged = true;
          loaded = false;
        }
      }
    }
    return spans;
  }

  /** Returns the highest sequence of the object's blocks that is below {@code sequence}, or 0. */
  long findSequenceBefore(int object, long sequence) {
    long nearest = 0;
    for (ChangeSpan.Builder span : unsealedSpansByObject.getOrDefault(object, List.of())) {
      if (span.getFirstSequence() < sequence) {
        nearest = Math.max(nearest, Math.min(span.getLastSequence(), sequence - 1));
      }
    }
    for (int row = findFirstRow(object);
        row < index.getObjectsCount() && index.getObjects(row) == object;
        row++) {
      if (index.getFirstSequences(row) < sequence) {
        nearest = Math.max(nearest, Math.min(index.getLastSequences(row), sequence - 1));
      }
    }
    return nearest;
  }

  /** No element equals the key, so the search ends before the object's first span. */
  private int findFirstRow(int object) {
    return -1
        - Collections.binarySearch(
            index.getObjectsList(), object, (element, key) -> element < key ? -1 : 1);
  }

  /** Returns the ranges of all spans, for each object in the order of their creation. */
  List<SpanRange> listSpanRanges() {
    List<SpanRange> ranges = new ArrayList<>();
    unsealedSpansByObject.forEach(
        (object, spans) ->
            spans.forEach(
                span ->
                    ranges.add(
                        new SpanRange(object, span.getFirstSequence(), span.getLastSequence()))));
    for (int row = 0; row < index.getObjectsCount(); row++) {
      ranges.add(
          new SpanRange(
              index.getObjects(row), index.getFirstSequences(row), index.getLastSequences(row)));
    }
    return ranges;
  }

  /** Returns all spans, or throws if one is damaged. */
  List<ChangeSpanOrBuilder> readSpans(StoreFiles files) throws IOException {
    List<ChangeSpanOrBuilder> spans = new ArrayList<>();
    unsealedSpansByObject.values().forEach(spans::addAll);
    for (int row = 0; row < index.getObjectsCount(); row++) {
      if (!(readSpan(files, row) instanceof ChangeSpan span)) {
        throw new IOException("span " + row + " of " + indexName + " is damaged");
      }
      spans.add(span);
    }
    return spans;
  }

  private @Nullable ChangeSpan readSpan(StoreFiles files, int row) throws IOException {
    long offset = (long) ChangeRecords.getFramedSize(index) + index.getSpanOffsets(row);
    return ChangeRecords.readRecord(files, indexName, offset, indexBytes, ChangeSpan.parser());
  }

  /** Returns the run of {@code span} that has {@code sequence}, or null if it is damaged. */
  @Nullable ChangeRun findRun(StoreFiles files, ChangeSpanOrBuilder span, long sequence)
      throws IOException {
    long firstSequence = -1;
    long offset = 0;
    for (int row = 0; row < span.getRunOffsetsCount(); row++) {
      if (span.getRunFirstSequences(row) > firstSequence
          && span.getRunFirstSequences(row) <= sequence) {
        firstSequence = span.getRunFirstSequences(row);
        offset = span.getRunOffsets(row);
      }
    }
    return readRun(files, offset);
  }

  /** Returns null if the run is damaged. */
  @Nullable ChangeRun readRun(StoreFiles files, long offset) throws IOException {
    return ChangeRecords.readRecord(files, blocksName, offset, blockBytes, ChangeRun.parser());
  }

  /** Executed runs extend a span's end, and copied ones its start. */
  private void addToSpan(ChangeRun run, long offset) {
    long first = run.getFirstSequence();
    long last = first + run.getBlocksCount() - 1;
    List<ChangeSpan.Builder> spans =
        unsealedSpansByObject.computeIfAbsent(run.getObject(), _ -> new ArrayList<>());
    ChangeSpan.Builder span =
        spans.reversed().stream()
            .filter(
                other ->
                    other.getRunOffsetsCount() < MAX_SPAN_RUNS
                        && (other.getLastSequence() + 1 == first
                            || other.getFirstSequence() - 1 == last))
            .findFirst()
            .orElse(null);
    if (span == null) {
      span = ChangeSpan.newBuilder().setFirstSequence(first);
      spans.add(span);
    }
    span.setFirstSequence(Math.min(span.getFirstSequence(), first))
        .setLastSequence(Math.max(span.getLastSequence(), last))
        .addRunFirstSequences(first)
        .addRunOffsets(offset);
    newestTimeMs = Math.max(newestTimeMs, run.getLastTimeMs());
    runCount++;
  }

  static ByteBuffer encodeRecords(List<? extends MessageLite> records) {
    ByteBuffer bytes =
        ByteBuffer.allocate(records.stream().mapToInt(ChangeRecords::getFramedSize).sum());
    records.forEach(record -> ChangeRecords.writeRecord(record, bytes));
    return bytes.flip();
  }
}
