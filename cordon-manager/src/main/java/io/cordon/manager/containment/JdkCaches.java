package io.cordon.manager.containment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the caches of one call that a {@link HeapSnapshot} cannot control: entries that the JDK
 * stores outside the jar's objects, and those that the garbage collector could remove. Instrumented
 * classes call the public members.
 */
public final class JdkCaches {
  static final ScopedValue<JdkCaches> CURRENT = ScopedValue.newInstance();

  private record ClassValueEntry(ClassValue<?> values, Class<?> type) {}

  private final List<ClassValueEntry> classValueEntries = new ArrayList<>();
  private final List<@Nullable Object> referents = new ArrayList<>();

  JdkCaches() {}

  /** Precedes the constructor of a weak or soft reference, and keeps it set during the call. */
  public static void retainReferent(@Nullable Object referent) {
    if (CURRENT.isBound()) {
      CURRENT.get().referents.add(referent);
    }
  }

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
    referents.clear();
  }

  /** Replaces {@link WeakHashMap}, all of whose insertions call {@link #put}. */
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

    @Override
    public V put(K key, V value) {
      retainReferent(key);
      return super.put(key, value);
    }
  }
}
