package io.cordon.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A thread-safe map of bounded size that evicts the least recently used entry. */
public final class LruCache<K, V> {
  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final int capacity;

  public LruCache(int capacity) {
    this.capacity = capacity;
  }

  public synchronized @Nullable V get(K key) {
    return entries.get(key);
  }

  /** Evicts least recently used entries until one does not match {@code isStale}. */
  public synchronized void evictStale(Predicate<V> isStale) {
    while (!entries.isEmpty() && isStale.test(entries.firstEntry().getValue())) {
      entries.pollFirstEntry();
    }
  }

  /** Returns a copy, from the least to the most recently used entry. */
  public synchronized Map<K, V> copyEntries() {
    return new LinkedHashMap<>(entries);
  }

  public synchronized void put(K key, V value) {
    entries.put(key, value);
    if (entries.size() > capacity) {
      entries.pollFirstEntry();
    }
  }
}
