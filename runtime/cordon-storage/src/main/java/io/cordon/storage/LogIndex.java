package io.cordon.storage;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The current keys and where their values are. It is thread-safe. A change is queued under the same
 * lock that applies it, so the log replays to exactly this index.
 */
final class LogIndex {
  /** A value that was current when it was written to its segment. */
  record WrittenValue(Slot slot, ValueSource.OnDisk source) {}

  /** One key, from its first put to its deletion. The writer and the compactor need no lookup. */
  static final class Slot {
    private final StorageKey key;

    /** Null once the key is deleted. */
    private @Nullable ValueSource source;

    private Slot(StorageKey key) {
      this.key = key;
    }
  }

  /**
   * By table, partition and sequence. Most accesses are to a partition's last keys, so a small tree
   * for each touches less memory than one for all.
   */
  private final Map<Table, Map<Long, NavigableMap<Long, Slot>>> slotsByTable =
      new EnumMap<>(Table.class);

  /** The slot of each queued put, in the order of the queue. */
  private final Queue<Slot> unwrittenSlots = new ArrayDeque<>();

  private final Map<Long, List<WrittenValue>> valuesBySegment = new HashMap<>();
  private final WriteQueue queue;
  private long liveBytes;

  LogIndex(WriteQueue queue) {
    this.queue = queue;
  }

  synchronized void putValue(StorageKey key, ByteString value) {
    queueValue(openSlot(key), value);
  }

  synchronized void deleteRange(LogRecord.DeleteRange range) {
    if (removeKeys(range)) {
      queue.addRecord(range);
    }
  }

  /** Reads under the lock, so that compaction cannot recycle the segment meanwhile. */
  synchronized @Nullable ByteString getValue(StorageKey key) throws IOException {
    NavigableMap<Long, Slot> slots = getPartitions(key.table()).get(key.partition());
    return slots != null && slots.get(key.sequence()) instanceof Slot slot
        ? requireNonNull(slot.source).readValue()
        : null;
  }

  /** Returns the keys in ascending order. */
  synchronized List<StorageKey> listKeys(Table table) {
    List<StorageKey> keys = new ArrayList<>();
    for (NavigableMap<Long, Slot> slots : new TreeMap<>(getPartitions(table)).values()) {
      slots.values().forEach(slot -> keys.add(slot.key));
    }
    return keys;
  }

  /** Returns the size of a log that holds the current values and nothing else. */
  synchronized long getLiveBytes() {
    return liveBytes;
  }

  /**
   * Drops the value of {@code record}, the oldest unwritten put, from memory, unless a later change
   * already replaced it.
   */
  @SuppressWarnings("ReferenceEquality") // An equal later put is a different record in the log.
  synchronized void markWritten(LogRecord.Put record, ValueSource.OnDisk source) {
    Slot slot = unwrittenSlots.remove();
    checkInvariant(
        slot.key == record.key(), "the put of %s was written out of order", record.key());
    if (slot.source instanceof ValueSource.InMemory current && current.record() == record) {
      setLocation(slot, source);
    }
  }

  /** Applies a put that is already in the log. */
  synchronized void setLocation(StorageKey key, ValueSource.OnDisk source) {
    setLocation(openSlot(key), source);
  }

  private void setLocation(Slot slot, ValueSource.OnDisk source) {
    setSource(slot, source);
    valuesBySegment
        .computeIfAbsent(source.segment().getId(), _ -> new ArrayList<>())
        .add(new WrittenValue(slot, source));
  }

  /** Applies a deletion without queueing it. Returns whether any key existed. */
  synchronized boolean removeKeys(LogRecord.DeleteRange range) {
    StorageKey firstKey = range.firstKey();
    Map<Long, NavigableMap<Long, Slot>> partitions = getPartitions(firstKey.table());
    NavigableMap<Long, Slot> slots = partitions.get(firstKey.partition());
    if (slots == null || firstKey.sequence() > range.lastSequence()) {
      return false;
    }
    int previousCount = slots.size();
    Iterator<Slot> removed =
        slots.subMap(firstKey.sequence(), true, range.lastSequence(), true).values().iterator();
    while (removed.hasNext()) {
      setSource(removed.next(), /* source= */ null);
      removed.remove();
    }
    if (slots.isEmpty()) {
      partitions.remove(firstKey.partition());
    }
    return slots.size() < previousCount;
  }

  /** Returns, once, every value that can still be current in a segment that is complete. */
  synchronized List<WrittenValue> takeWrittenValues(Segment segment) {
    return Objects.requireNonNullElse(valuesBySegment.remove(segment.getId()), List.of());
  }

  synchronized boolean isCurrent(WrittenValue value) {
    return value.source().equals(value.slot().source);
  }

  /**
   * Puts a value again if it is still current. That changes no key, wherever a crash cuts the log.
   */
  synchronized void relocateValue(WrittenValue value, ByteString bytes) {
    if (isCurrent(value)) {
      queueValue(value.slot(), bytes);
    }
  }

  private void queueValue(Slot slot, ByteString value) {
    LogRecord.Put record = new LogRecord.Put(slot.key, value);
    setSource(slot, new ValueSource.InMemory(record));
    unwrittenSlots.add(slot);
    queue.addRecord(record);
  }

  private Slot openSlot(StorageKey key) {
    NavigableMap<Long, Slot> slots =
        getPartitions(key.table()).computeIfAbsent(key.partition(), _ -> new TreeMap<>());
    Slot created = new Slot(key);
    return Objects.requireNonNullElse(slots.putIfAbsent(key.sequence(), created), created);
  }

  private Map<Long, NavigableMap<Long, Slot>> getPartitions(Table table) {
    return slotsByTable.computeIfAbsent(table, _ -> new HashMap<>());
  }

  private void setSource(Slot slot, @Nullable ValueSource source) {
    liveBytes += getRecordBytes(source) - getRecordBytes(slot.source);
    slot.source = source;
  }

  private static long getRecordBytes(@Nullable ValueSource source) {
    return source == null ? 0 : (long) LogRecord.PUT_HEADER_BYTES + source.getValueBytes();
  }
}
