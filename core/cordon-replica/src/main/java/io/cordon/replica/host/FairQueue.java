package io.cordon.replica.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A bounded queue that serves its sources round-robin and drops from the longest of them. */
public final class FairQueue<T> {
  private final LinkedHashMap<Long, ArrayDeque<T>> queues = new LinkedHashMap<>();
  private final int capacity;
  private int size;

  public FairQueue(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Adds {@code item} and returns the item that was dropped to stay within the capacity, if any.
   */
  public @Nullable T addItem(long source, T item) {
    queues.computeIfAbsent(source, _ -> new ArrayDeque<>()).addLast(item);
    return ++size > capacity ? removeFromLongest() : null;
  }

  /** Returns whether any source's oldest item satisfies {@code isExpired}. */
  public boolean hasExpired(Predicate<T> isExpired) {
    return queues.values().stream().anyMatch(queue -> isExpired.test(queue.getFirst()));
  }

  /** Removes each source's oldest items, as long as they satisfy {@code isExpired}. */
  public List<T> pollExpired(Predicate<T> isExpired) {
    List<T> expired = new ArrayList<>();
    for (ArrayDeque<T> queue : queues.values()) {
      while (!queue.isEmpty() && isExpired.test(queue.getFirst())) {
        expired.add(queue.removeFirst());
      }
    }
    queues.values().removeIf(ArrayDeque::isEmpty);
    size -= expired.size();
    return expired;
  }

  /** Removes the newest item of the source that has the most. The queue must not be empty. */
  public T removeFromLongest() {
    size--;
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

  /** Returns the item that {@link #pollItem} would remove. */
  public @Nullable T peekItem() {
    return queues.isEmpty() ? null : queues.firstEntry().getValue().getFirst();
  }

  public @Nullable T pollItem() {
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

  /** As {@link #pollItem} in reverse: new sources come first, and each gives its newest item. */
  public @Nullable T pollNewestItem() {
    Map.Entry<Long, ArrayDeque<T>> last = queues.pollLastEntry();
    if (last == null) {
      return null;
    }
    T item = last.getValue().removeLast();
    if (!last.getValue().isEmpty()) {
      queues.putFirst(last.getKey(), last.getValue());
    }
    size--;
    return item;
  }

  public int getSize() {
    return size;
  }
}
