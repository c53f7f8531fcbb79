package io.cordon.simulator;

import com.google.protobuf.Message;
import io.cordon.protocol.LruCache;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Measures, by reflection, every collection that is reachable from the fields of a core. */
final class CollectionSizes {
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<String, Long> sizes = new TreeMap<>();

  private record Reference(String fieldName, Object target) {}

  private final Deque<Reference> pending = new ArrayDeque<>();

  /** Returns the number of elements under each field, summed over the instances of its class. */
  static Map<String, Long> measureCollections(List<?> roots) {
    CollectionSizes walker = new CollectionSizes();
    roots.forEach(root -> walker.addReference("root", root));
    while (!walker.pending.isEmpty()) {
      walker.visitTarget(walker.pending.remove());
    }
    return walker.sizes;
  }

  private void addReference(String fieldName, Object target) {
    if (target != null && visited.add(target)) {
      pending.add(new Reference(fieldName, target));
    }
  }

  private void visitTarget(Reference reference) {
    switch (reference.target) {
      case LruCache<?, ?> _, Message _ -> {} // Bounded by a capacity and by a message limit.
      case Map<?, ?> map -> visitElements(reference.fieldName, map.values());
      case Collection<?> collection -> visitElements(reference.fieldName, collection);
      case Object[] array -> visitElements(reference.fieldName, Arrays.asList(array));
      default -> visitFields(reference.target);
    }
  }

  private void visitElements(String fieldName, Collection<?> elements) {
    sizes.merge(fieldName, (long) elements.size(), Long::sum);
    elements.forEach(element -> addReference(fieldName, element));
  }

  private void visitFields(Object target) {
    for (Class<?> type = target.getClass(); isCoreClass(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          try {
            addReference(type.getSimpleName() + "." + field.getName(), field.get(target));
          } catch (IllegalAccessException e) {
            throw new IllegalStateException("field " + field + " is not readable", e);
          }
        }
      }
    }
  }

  private static boolean isCoreClass(Class<?> type) {
    return type.getName().startsWith("io.cordon.")
        && !type.getName().startsWith("io.cordon.fixtures.")
        && !type.getName().startsWith("io.cordon.simulator.");
  }
}
