package io.cordon.pages;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of one store and the live bytes in each. Appends and releases form a
 * transaction, which {@link #commitChanges} or {@link #rollBackChanges} ends. One thread at a time
 * changes it, and any thread can read records and the committed values.
 */
final class SegmentLog {
  /** Records with different lifetimes get different files. */
  enum Generation {
    NEW,
    RELOCATED,

    /** Records that a write replaces within seconds, so that their segments empty themselves. */
    SHORT_LIVED
  }

  /** A segment's size, and the size of its records that a version reaches. */
  record Usage(int segmentId, long fileBytes, long liveBytes) {}

  private static final String FILE_SUFFIX = ".pages";

  /** The child count of a page's record. */
  private static final byte[] PAGE_HEADER = {0};

  private static final int MIN_SEGMENT_BYTES = 64 << 10;
  private static final int MAX_SEGMENT_BYTES = 256 << 20;
  private static final int SEGMENTS_PER_STATE = 16;

  /** Small segments empty themselves sooner. */
  private static final int SHORT_LIVED_SEGMENTS_PER_STATE = 128;

  /** In a smaller store, the sync of another file costs more than it saves in compaction. */
  private static final long MIN_SEPARATED_LIVE_BYTES = 256 << 20;

  private static final int IMPORT_SEGMENT_BYTES = 4 << 20;

  private static final class Segment {
    final int id;
    final String fileName;
    int fileBytes;
    int liveBytes;
    boolean unsynced;

    /** The file has at least this size. After a failed write, {@code fileBytes} can exceed it. */
    int syncedBytes;

    Segment(int id) {
      this.id = id;
      fileName = id + FILE_SUFFIX;
    }
  }

  /** The segment to which a generation appends. */
  private final class Head {
    final Segment segment;
    final AppendBuffer buffer = new AppendBuffer(this::writeBytes);

    /** The size at which the segment is full. It is computed again when the segment reaches it. */
    int maxBytes;

    Head(Segment segment) {
      this.segment = segment;
    }

    private void writeBytes(long offset, ByteBuffer bytes) throws IOException {
      chargedBytes += bytes.remaining();
      budget.chargeBytes(purpose, bytes.remaining());
      files.writeBytes(segment.fileName, offset, bytes);
    }

    RecordAddress allocateRecord(int length, boolean isGroup) {
      RecordAddress address = new RecordAddress(segment.id, segment.fileBytes, length, isGroup);
      segment.fileBytes += length;
      segment.liveBytes += length;
      segment.unsynced = true;
      return address;
    }
  }

  private final StoreFiles files;
  private final DiskBudget budget;
  private final Map<Integer, Segment> segmentsById = new ConcurrentHashMap<>();
  private final Map<Generation, Head> heads = new EnumMap<>(Generation.class);
  private volatile int lastSegmentId;
  private boolean hasNewFiles;

  private int minSegmentBytes = MIN_SEGMENT_BYTES;
  private DiskBudget.Purpose purpose = DiskBudget.Purpose.VERSION;
  private long chargedBytes;
  private long minSeparatedLiveBytes = MIN_SEPARATED_LIVE_BYTES;

  /** Whether a commit failed so late that the disk may have its manifest. */
  private boolean manifestUncertain;

  private volatile Manifest committed;
  private volatile long committedFileBytes;
  private volatile long committedLiveBytes;

  /** Reads only the manifest. Appends go to new files, because the old ones can have torn ends. */
  SegmentLog(StoreFiles files, DiskBudget budget) throws IOException {
    this.files = files;
    this.budget = budget;
    Map<String, Long> sizesByName = files.listFiles();
    sizesByName.forEach(this::addExistingFile);
    if (sizesByName.get(Manifest.FILE_NAME) instanceof Long manifestBytes) {
      // The previous process can have ended between the rename and its sync.
      files.syncDirectory();
      committed = Manifest.readManifest(files, manifestBytes);

      committed.liveBytesBySegment().keySet().forEach(this::registerSegment);
      rollBackChanges();
    } else {
      // A crash preceded the first commit. The next one deletes the segments.
      committed = Manifest.EMPTY;
    }
  }

  Manifest getCommittedManifest() {
    return committed;
  }

  long getCommittedFileBytes() {
    return committedFileBytes;
  }

  long getCommittedLiveBytes() {
    return committedLiveBytes;
  }

  /** An appended record is readable after {@link #flushRecords}. */
  byte[] readRecord(RecordAddress address) throws IOException {
    if (!(segmentsById.get(address.segmentId()) instanceof Segment segment)) {
      throw new IOException("the segment of " + address + " is deleted");
    }
    try {
      return files.readBytes(segment.fileName, address.offset(), address.length());
    } catch (IOException e) {
      throw new UnreadableRecordException(address, e.getMessage());
    }
  }

  /** Reads from a segment that has no buffered record, and returns the number of bytes. */
  int readBlock(int segmentId, int offset, byte[] output) throws IOException {
    if (!(segmentsById.get(segmentId) instanceof Segment segment)) {
      return 0;
    }
    int length = Math.clamp(segment.fileBytes - offset, 0, output.length);
    files.readIntoArray(segment.fileName, offset, output, length);
    return length;
  }

  RecordAddress appendRecord(Generation generation, byte[] bytes, boolean isGroup)
      throws IOException {
    return appendRecord(generation, bytes, /* offset= */ 0, bytes.length, isGroup);
  }

  RecordAddress appendRecord(
      Generation generation, byte[] bytes, int offset, int length, boolean isGroup)
      throws IOException {
    Head head = openHead(generation);
    RecordAddress address = head.allocateRecord(length, isGroup);
    head.buffer.appendBytes(bytes, offset, length);
    return address;
  }

  /** Appends the record of a new page, without a copy of its {@code entries}. */
  RecordAddress appendPage(Generation generation, byte[] entries) throws IOException {
    Head head = openHead(generation);
    RecordAddress address =
        head.allocateRecord(PAGE_HEADER.length + entries.length, /* isGroup= */ false);
    head.buffer.appendBytes(PAGE_HEADER, 0, PAGE_HEADER.length);
    head.buffer.appendBytes(entries, 0, entries.length);
    return address;
  }

  /** Returns the entries of the page at {@code address}. */
  byte[] readPage(RecordAddress address) throws IOException {
    return readRecord(
        new RecordAddress(
            address.segmentId(),
            address.offset() + PAGE_HEADER.length,
            address.length() - PAGE_HEADER.length,
            /* isGroup= */ false));
  }

  /** For tests, whose stores are small. */
  void separateShortLivedRecords() {
    minSeparatedLiveBytes = 0;
  }

  /** Returns the generation of a record that is not relocated. */
  Generation selectGeneration(boolean isShortLived) {
    return isShortLived
            && purpose == DiskBudget.Purpose.VERSION
            && committedLiveBytes >= minSeparatedLiveBytes
        ? Generation.SHORT_LIVED
        : Generation.NEW;
  }

  private Head openHead(Generation generation) throws IOException {
    if (heads.get(generation) instanceof Head head) {
      if (!isFull(head, generation)) {
        return head;
      }
      head.buffer.flushBytes();
    }
    Head head = new Head(registerSegment(Math.incrementExact(lastSegmentId)));
    heads.put(generation, head);
    hasNewFiles = true;
    return head;
  }

  /**
   * Fills this empty log with links to the committed segments of {@code source}. That can append to
   * them, and this log never does.
   */
  void linkSegments(SegmentLog source) throws IOException {

    for (Map.Entry<Integer, Integer> entry : source.committed.liveBytesBySegment().entrySet()) {
      Segment segment = registerSegment(entry.getKey());
      segment.fileBytes = Objects.requireNonNull(source.segmentsById.get(segment.id)).syncedBytes;
      segment.syncedBytes = segment.fileBytes;
      segment.liveBytes = entry.getValue();
      hasNewFiles = true;
      files.linkFile(source.files, segment.fileName);
    }
  }

  /** Returns null if the segment of {@code locator} is deleted. */
  @Nullable RecordAddress resolveLocator(long locator) {
    RecordAddress address = RecordAddress.decodeLocator(locator, lastSegmentId);
    return segmentsById.containsKey(address.segmentId()) ? address : null;
  }

  boolean hasEverHadSegments() {
    return lastSegmentId > 0;
  }

  /** Each segment costs a sync, so a transaction that writes a whole state starts no small ones. */
  void useLargeSegments() {
    minSegmentBytes = IMPORT_SEGMENT_BYTES;
  }

  /** Charges the following appends to {@code nextPurpose}. */
  void startCharging(DiskBudget.Purpose nextPurpose) {
    purpose = nextPurpose;
    chargedBytes = 0;
  }

  /** Returns the bytes since {@link #startCharging}, including those of a refused write. */
  long getChargedBytes() {
    return chargedBytes;
  }

  void flushRecords() throws IOException {
    for (Head head : heads.values()) {
      head.buffer.flushBytes();
    }
  }

  /** The caller has established that nothing reaches the record any more. */
  void releaseRecord(RecordAddress address) {
    releaseBytes(address.segmentId(), address.length());
  }

  /** As {@link #releaseRecord}, for records of {@code byteCount} in total. */
  void releaseBytes(int segmentId, int byteCount) {
    Segment segment = Objects.requireNonNull(segmentsById.get(segmentId));
    segment.liveBytes -= byteCount;
    checkInvariant(segment.liveBytes >= 0, "a record of segment %d was released twice", segmentId);
  }

  /** The caller has established that nothing reaches any record of the segment. */
  void releaseSegment(int segmentId) {
    if (segmentsById.get(segmentId) instanceof Segment segment) {
      segment.liveBytes = 0;
    }
  }

  /** Makes later appends avoid these segments. */
  void sealSegments(Set<Integer> segmentIds) {
    heads.values().removeIf(head -> segmentIds.contains(head.segment.id));
  }

  List<Usage> listUsage() {
    return segmentsById.values().stream()
        .map(segment -> new Usage(segment.id, segment.fileBytes, segment.liveBytes))
        .toList();
  }

  /** Makes the records durable, then a manifest with {@code versions}, then deletes dead files. */
  void commitChanges(List<StoredRoot> versions) throws IOException {
    flushRecords();
    for (Head head : heads.values()) {
      head.buffer.releaseMemory();
      head.maxBytes = 0;
    }
    Map<Integer, Integer> liveBytesBySegment = new TreeMap<>();
    List<String> unsyncedNames = new ArrayList<>(List.of(Manifest.DRAFT_FILE_NAME));
    for (Segment segment : segmentsById.values()) {
      if (segment.unsynced) {
        unsyncedNames.add(segment.fileName);
      }
      if (segment.liveBytes > 0) {
        liveBytesBySegment.put(segment.id, segment.liveBytes);
      }
    }

    Manifest manifest = new Manifest(List.copyOf(versions), liveBytesBySegment);
    manifest.writeDraft(files);
    files.syncFiles(unsyncedNames, /* syncsDirectory= */ hasNewFiles);
    hasNewFiles = false;
    for (Segment segment : segmentsById.values()) {
      if (segment.unsynced) {
        segment.syncedBytes = segment.fileBytes;
        segment.unsynced = false;
      }
    }
    checkSegments(manifest, files.listFiles());
    manifestUncertain = true;
    files.renameFile(Manifest.DRAFT_FILE_NAME, Manifest.FILE_NAME);
    files.syncDirectory();
    manifestUncertain = false;

    minSegmentBytes = MIN_SEGMENT_BYTES;
    committed = manifest;
    deleteDeadSegments();
  }

  void rollBackChanges() {
    heads.clear();

    for (Segment segment : segmentsById.values()) {
      segment.liveBytes = committed.liveBytesBySegment().getOrDefault(segment.id, 0);
      segment.unsynced = false;
    }
    minSegmentBytes = MIN_SEGMENT_BYTES;
    if (!manifestUncertain) {
      deleteDeadSegments();
    }
  }

  /** Throws {@link UnreadableRecordException} if the next start would miss committed data. */
  void checkFiles() throws IOException {
    if (!committed.versions().isEmpty()) {
      Map<String, Long> sizesByName = files.listFiles();
      checkFile(sizesByName, Manifest.FILE_NAME, /* minBytes= */ 1);
      checkSegments(committed, sizesByName);
    }
  }

  /** Reads, writes and syncs of an open file still succeed after it has lost its name. */
  private void checkSegments(Manifest manifest, Map<String, Long> sizesByName) throws IOException {
    for (int id : manifest.liveBytesBySegment().keySet()) {
      Segment segment = Objects.requireNonNull(segmentsById.get(id));
      checkFile(sizesByName, segment.fileName, segment.syncedBytes);
    }
  }

  private static void checkFile(Map<String, Long> sizesByName, String name, long minBytes)
      throws UnreadableRecordException {
    if (sizesByName.getOrDefault(name, -1L) < minBytes) {
      throw new UnreadableRecordException("the page file " + name + " was deleted or truncated");
    }
  }

  private void deleteDeadSegments() {
    heads.values().removeIf(head -> head.segment.liveBytes == 0);
    for (Segment segment : List.copyOf(segmentsById.values())) {
      try {
        if (segment.liveBytes == 0) {
          files.deleteFile(segment.fileName);
          segmentsById.remove(segment.id);
        }
      } catch (IOException _) {
        // The transaction has already ended, and the next one tries again.
      }
    }
    committedFileBytes =
        segmentsById.values().stream().mapToLong(segment -> segment.fileBytes).sum();
    committedLiveBytes = countLiveBytes();
  }

  private long countLiveBytes() {
    return segmentsById.values().stream().mapToLong(segment -> segment.liveBytes).sum();
  }

  private boolean isFull(Head head, Generation generation) {
    if (head.segment.fileBytes >= head.maxBytes) {
      int segmentCount =
          generation == Generation.SHORT_LIVED
              ? SHORT_LIVED_SEGMENTS_PER_STATE
              : SEGMENTS_PER_STATE;
      head.maxBytes =
          Math.clamp(countLiveBytes() / segmentCount, minSegmentBytes, MAX_SEGMENT_BYTES);
    }
    return head.segment.fileBytes >= head.maxBytes;
  }

  private void addExistingFile(String name, long fileBytes) {
    if (name.matches("[1-9][0-9]*\\" + FILE_SUFFIX)) {
      Segment segment = registerSegment(Integer.parseInt(name.replace(FILE_SUFFIX, "")));
      segment.fileBytes = Math.toIntExact(fileBytes);
      segment.syncedBytes = segment.fileBytes;
    }
  }

  private Segment registerSegment(int id) {
    lastSegmentId = Math.max(lastSegmentId, id);
    return segmentsById.computeIfAbsent(id, Segment::new);
  }
}
