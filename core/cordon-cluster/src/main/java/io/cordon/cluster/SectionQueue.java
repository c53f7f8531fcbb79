package io.cordon.cluster;

import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.PayloadSection;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The queued records of one payload section, without duplicates, served round-robin by key. */
final class SectionQueue<T> {
  /** Bounds the backlog of one key. */
  static final int MAX_RECORDS_PER_KEY = 1024;

  /** For each record, {@link #blockCount} when it was added. */
  private final Map<T, Long> records = new HashMap<>();

  private final LinkedHashMap<Long, ArrayDeque<T>> backlogs = new LinkedHashMap<>();

  private long blockCount;
  private int remainingQuota;

  int getRecordCount() {
    return records.size();
  }

  void addRecord(long key, T record) {
    if (records.containsKey(record)) {
      return;
    }
    ArrayDeque<T> backlog = backlogs.computeIfAbsent(key, _ -> new ArrayDeque<>());
    if (backlog.size() < MAX_RECORDS_PER_KEY) {
      records.put(record, blockCount);
      backlog.add(record);
    }
  }

  void removeRecords(Predicate<T> condition) {
    records.keySet().removeIf(condition);
    backlogs.values().forEach(backlog -> backlog.retainAll(records.keySet()));
    backlogs.values().removeIf(ArrayDeque::isEmpty);
  }

  /** Returns how many blocks have had no room for the queued {@code record}. */
  long countMissedBlocks(T record) {
    return blockCount - records.getOrDefault(record, blockCount);
  }

  void startBlock(int quota) {
    blockCount++;
    remainingQuota = quota;
  }

  /**
   * Removes and returns the next record, or null if it exceeds {@code maxBytes} or the block's
   * quota.
   */
  @Nullable T pollRecord(int maxBytes) {
    if (!(backlogs.firstEntry() instanceof Map.Entry<Long, ArrayDeque<T>> first)) {
      return null;
    }
    T record = first.getValue().getFirst();
    remainingQuota -= PayloadSection.getCost(record);
    if (remainingQuota < 0 || PayloadLimits.getRecordBytes(record) > maxBytes) {
      return null;
    }
    backlogs.remove(first.getKey());
    records.remove(first.getValue().removeFirst());
    if (!first.getValue().isEmpty()) {
      backlogs.putLast(first.getKey(), first.getValue());
    }
    return record;
  }
}
