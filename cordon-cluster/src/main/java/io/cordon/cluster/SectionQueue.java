package io.cordon.cluster;

import io.cordon.protocol.PayloadSection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The queued records of one payload section, without duplicates, served round-robin by key. */
final class SectionQueue<T> {
  /** Bounds the backlog of one key. */
  static final int MAX_RECORDS_PER_KEY = 1024;

  /** For each record, {@link #blockCount} when it was added. */
  private final Map<T, Long> records = new HashMap<>();

  private final LinkedHashMap<Long, ArrayDeque<T>> backlogs = new LinkedHashMap<>();

  private long blockCount;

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

  /** Removes and returns the records of one block. */
  List<T> takeRecords(int quota) {
    blockCount++;
    List<T> taken = new ArrayList<>();
    int remainingQuota = quota;
    while (backlogs.firstEntry() instanceof Map.Entry<Long, ArrayDeque<T>> first) {
      remainingQuota -= PayloadSection.getCost(first.getValue().getFirst());
      if (remainingQuota < 0) {
        break;
      }
      backlogs.remove(first.getKey());
      taken.add(first.getValue().removeFirst());
      records.remove(taken.getLast());
      if (!first.getValue().isEmpty()) {
        backlogs.putLast(first.getKey(), first.getValue());
      }
    }
    return taken;
  }
}
