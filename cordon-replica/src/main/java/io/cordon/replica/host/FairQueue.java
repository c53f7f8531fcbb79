package io.cordon.replica.host;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A bounded queue that serves its sources round-robin and drops from the longest of them. */
final class FairQueue<T> {
  private final LinkedHashMap<Long, ArrayDeque<T>> queues = new LinkedHashMap<>();
  private final int capacity;
  private int size;

  FairQueue(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Adds {@code item} and returns the item that was dropped to stay within the capacity, if any.
   */
  @Nullable T addItem(long source, T item) {
    queues.computeIfAbsent(source, _ -> new ArrayDeque<>()).addLast(item);
    if (size < capacity) {
      size++;
      return null;
    }
    Map.Entry<Long, ArrayDeque<T>> longest = queues.firstEntry();
    for (Map.Entry<Long, ArrayDeque<T>> queue : queues.entrySet()) {
      if (queue.getValue().size() >= longest.getValue().size()) {
        longest = queue;
      }
    }
    T dropped = longest.getValue().removeLast();
    if (longest.getValue().isEmpty()) {
      queues.remove(longest.getKey());
    }
    return dropped;
  }

  @Nullable T pollItem() {
    Map.Entry<Long, ArrayDeque<T>> first = queues.pollFirstEntry();
    if (first == null) {
      return null;
    }
    T item = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      queues.putLast(first.getKey(), first.getValue());
    }
    size--;
    return item;
  }

  int getSize() {
    return size;
  }
}
