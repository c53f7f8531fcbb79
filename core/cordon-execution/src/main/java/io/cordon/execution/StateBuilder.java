package io.cordon.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Builds an initial state in bulk, hashing each node once. It is for one thread. */
public final class StateBuilder {
  private static final int BUCKET_BITS = 12;

  /**
   * Entries by the first bits of their hash. A tree that is filled one bucket at a time stays in
   * the CPU cache; filled in random order, its cache misses are half the cost of a large state.
   */
  private final List<List<Map.Entry<KeyHash, Entry>>> buckets =
      Stream.<List<Map.Entry<KeyHash, Entry>>>generate(ArrayList::new)
          .limit(1 << BUCKET_BITS)
          .toList();

  public StateBuilder put(byte[] key, byte[] value) {
    return put(key, value, Entry.NEVER_EXPIRES);
  }

  /** Replaces any earlier value of {@code key}. The caller must not modify {@code value} later. */
  public StateBuilder put(byte[] key, byte[] value, long expiresAtMs) {
    if (key.length > ExecutionLimits.MAX_KEY_BYTES
        || value.length > ExecutionLimits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              "key and value have %d and %d bytes, limits %d and %d",
              key.length,
              value.length,
              ExecutionLimits.MAX_KEY_BYTES,
              ExecutionLimits.MAX_VALUE_BYTES));
    }
    KeyHash hash = KeyHash.hashServiceKey(key);
    buckets
        .get((int) (hash.word0() >>> (Long.SIZE - BUCKET_BITS)))
        .add(Map.entry(hash, new Entry(value, expiresAtMs)));
    return this;
  }

  public ObjectState buildState() {
    return addToState(ObjectState.EMPTY);
  }

  public ObjectState addToState(ObjectState state) {
    NavigableMap<KeyHash, Entry> entries = new TreeMap<>();
    buckets.forEach(
        bucket -> bucket.forEach(entry -> entries.put(entry.getKey(), entry.getValue())));
    return state.applyWrites(entries, Long.MIN_VALUE, Long.MIN_VALUE, 0, 0);
  }
}
