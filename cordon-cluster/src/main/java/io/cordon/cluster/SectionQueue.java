package io.cordon.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The queued records of one payload section, without duplicates, served round-robin by key. */
final class SectionQueue<T> {
  /** Bounds the backlog of one key. */
  static final int MAX_RECORDS_PER_KEY = 1024;

  private final Set<T> records = new HashSet<>();
  private final LinkedHashMap<Long, ArrayDeque<T>> backlogs = new LinkedHashMap<>();

  int getRecordCount() {
    return records.size();
  }

  void addRecord(long key, T record) {
    if (records.contains(record)) {
      return;
    }
    ArrayDeque<T> backlog = backlogs.computeIfAbsent(key, _ -> new ArrayDeque<>());
    if (backlog.size() < MAX_RECORDS_PER_KEY) {
      records.add(record);
      backlog.add(record);
    }
  }

  void removeRecords(Predicate<T> condition) {
    records.removeIf(condition);
    backlogs.values().forEach(backlog -> backlog.retainAll(records));
    backlogs.values().removeIf(ArrayDeque::isEmpty);
  }

  List<T> takeRecords(int maxCount) {
    List<T> taken = new ArrayList<>();
    while (taken.size() < maxCount
        && backlogs.pollFirstEntry() instanceof Map.Entry<Long, ArrayDeque<T>> first) {
      taken.add(first.getValue().removeFirst());
      records.remove(taken.getLast());
      if (!first.getValue().isEmpty()) {
        backlogs.putLast(first.getKey(), first.getValue());
      }
    }
    return taken;
  }
}
