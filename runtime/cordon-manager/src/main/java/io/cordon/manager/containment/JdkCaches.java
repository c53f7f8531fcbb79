package io.cordon.manager.containment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the entries of one call that the JDK stores outside the jar's objects, where no {@link
 * HeapSnapshot} restores them. Instrumented classes call the public members.
 */
public final class JdkCaches {
  static final ScopedValue<JdkCaches> CURRENT = ScopedValue.newInstance();

  private record ClassValueEntry(ClassValue<?> values, Class<?> type) {}

  private final List<ClassValueEntry> classValueEntries = new ArrayList<>();

  JdkCaches() {}

  /** Starts each method with the signature of {@code ClassValue.computeValue}. */
  public static void recordClassValue(Object receiver, @Nullable Class<?> type) {
    if (CURRENT.isBound() && type != null && receiver instanceof ClassValue<?> values) {
      CURRENT.get().classValueEntries.add(new ClassValueEntry(values, type));
    }
  }

  void clearEntries(ClassLoader jarLoader) {
    classValueEntries.forEach(entry -> entry.values().remove(entry.type()));
    ResourceBundle.clearCache(jarLoader);
    classValueEntries.clear();
  }

  /** Replaces {@link WeakHashMap} in replays of release 0.4.0, whose snapshots skip this class. */
  public static class RetainingMap<K, V> extends WeakHashMap<K, V> {
    public RetainingMap() {}

    public RetainingMap(int capacity) {
      super(capacity);
    }

    public RetainingMap(int capacity, float loadFactor) {
      super(capacity, loadFactor);
    }

    public RetainingMap(Map<? extends K, ? extends V> entries) {
      super(entries);
    }

    /** Stack traces of release 0.4.0 have this frame. */
    @Override
    public V put(K key, V value) {
      return super.put(key, value);
    }
  }
}
