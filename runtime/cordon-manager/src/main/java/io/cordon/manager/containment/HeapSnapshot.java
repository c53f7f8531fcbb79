package io.cordon.manager.containment;

import io.cordon.execution.RuleSet;
import java.lang.classfile.TypeKind;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of all mutable fields and array elements that a service and the static fields of its
 * jar reach, including those inside the JDK's objects.
 */
final class HeapSnapshot {
  /** The JVM changes or links their instances. Only a subclass's fields hold a service's data. */
  private static final List<Class<?>> RUNTIME_TYPES =
      List.of(
          String.class,
          Class.class,
          ClassLoader.class,
          Module.class,
          Thread.class,
          ThreadGroup.class,
          PhantomReference.class);

  /** The mutable fields of these classes belong to the JVM's linker, collector or class tables. */
  private static final Pattern RUNTIME_FIELD_OWNERS =
      Pattern.compile("java[.]lang[.]((invoke|reflect|ref)[.].*|ClassValue)");

  /** Reflection does not list this field, which {@code setAccessible} sets. */
  private static final FieldAccess.Declaration ACCESSIBLE_FLAG =
      new FieldAccess.Declaration(
          AccessibleObject.class, "override", boolean.class, /* modifiers= */ 0);

  /** The estimated size of an object without its fields, and of a field with its saved value. */
  private static final int ITEM_BYTES = 40;

  private record FieldValue(Object owner, FieldAccess field, @Nullable Object value) {}

  private record ArrayValue(Object array, Object copy, int length) {}

  private final List<FieldValue> fieldValues = new ArrayList<>();
  private final List<ArrayValue> arrayValues = new ArrayList<>();
  private final List<ThreadLocal<?>> threadLocals = new ArrayList<>();
  private final NativeSnapshot nativeSnapshot;
  private long estimatedBytes;

  /**
   * @param classes the initialized classes of the jar
   * @param isShared is asked once about each object, and excludes those that other threads can use
   */
  HeapSnapshot(
      Object service,
      List<Class<?>> classes,
      Predicate<Object> isShared,
      RuleSet ruleSet,
      NativeSnapshot nativeSnapshot)
      throws ReflectiveOperationException {
    this.nativeSnapshot = nativeSnapshot;
    Traversal traversal =
        new Traversal(service.getClass().getClassLoader(), isShared, ruleSet == RuleSet.CURRENT);
    traversal.addObject(service);
    for (Class<?> type : classes) {
      for (FieldAccess.Declaration field : FieldAccess.listDeclarations(type)) {
        if (field.isStatic()) {
          traversal.recordField(type, new FieldAccess(field));
        }
      }
    }
    traversal.recordObjects();
    nativeSnapshot.finishRecording();
  }

  /** Estimates the heap that the objects and their saved values occupy. */
  long getEstimatedBytes() {
    return estimatedBytes;
  }

  /** Removes the calling thread's values. */
  void clearThreadLocals() {
    threadLocals.forEach(ThreadLocal::remove);
  }

  /** Returns false if the objects cannot be restored, and must not be used again. */
  boolean restoreValues() {
    // The fields would get the address of a freed stream back.
    if (!nativeSnapshot.restoreMemory()) {
      return false;
    }
    for (FieldValue saved : fieldValues) {
      saved.field().restoreValue(saved.owner(), saved.value());
    }
    for (ArrayValue saved : arrayValues) {
      System.arraycopy(saved.copy(), 0, saved.array(), 0, saved.length());
    }
    return true;
  }

  private final class Traversal {
    private final ClassLoader jarLoader;
    private final Predicate<Object> isShared;

    /** False in a replay of release 0.4.0, which skipped some objects and fields. */
    private final boolean isComplete;

    private final IdentitySet visited = new IdentitySet();
    private final Deque<Object> pending = new ArrayDeque<>();
    private final Map<Class<?>, List<FieldAccess>> fieldsByClass = new HashMap<>();

    Traversal(ClassLoader jarLoader, Predicate<Object> isShared, boolean isComplete) {
      this.isComplete = isComplete;
      this.jarLoader = jarLoader;
      this.isShared = isShared;
    }

    void addObject(@Nullable Object value) {
      if (value instanceof String text) {
        estimatedBytes += ITEM_BYTES + text.length();
      }
      if (value != null
          && !belongsToRuntime(value)
          && visited.addObject(value)
          && !isShared.test(value)) {
        pending.add(value);
        estimatedBytes += ITEM_BYTES;
      }
    }

    void recordField(Object owner, FieldAccess field) {
      Object value = field.readValue(owner);
      if (field.isMutable() || (isComplete && field.isReflectivelyMutable())) {
        fieldValues.add(new FieldValue(owner, field, value));
        estimatedBytes += ITEM_BYTES;
      }
      if (!field.isPrimitive()) {
        addObject(value);
      }
    }

    void recordObjects() throws ReflectiveOperationException {
      while (pending.poll() instanceof Object object) {
        if (object.getClass().isArray()) {
          recordArray(object);
        } else if (object instanceof ThreadLocal<?> threadLocal) {
          threadLocals.add(threadLocal);
        } else if (isComplete) {
          estimatedBytes += nativeSnapshot.recordObject(object);
        }
        for (FieldAccess field : listInstanceFields(object.getClass())) {
          recordField(object, field);
        }
      }
    }

    private void recordArray(Object array) {
      int length = Array.getLength(array);
      Object copy = Array.newInstance(array.getClass().componentType(), length);
      System.arraycopy(array, 0, copy, 0, length);
      arrayValues.add(new ArrayValue(array, copy, length));
      int elementBytes =
          switch (TypeKind.from(array.getClass().componentType())) {
            case BOOLEAN, BYTE -> Byte.BYTES;
            case CHAR, SHORT -> Short.BYTES;
            case LONG, DOUBLE -> Long.BYTES;
            default -> Integer.BYTES;
          };
      estimatedBytes += 2L * length * elementBytes;
      if (copy instanceof Object[] elements) {
        for (Object element : elements) {
          addObject(element);
        }
      }
    }

    private List<FieldAccess> listInstanceFields(Class<?> type)
        throws ReflectiveOperationException {
      List<FieldAccess> fields = fieldsByClass.get(type);
      if (fields == null) {
        fields = new ArrayList<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
          for (FieldAccess.Declaration field : FieldAccess.listDeclarations(owner)) {
            if (!field.isStatic() && isRestoredField(type, field)) {
              fields.add(new FieldAccess(field));
            }
          }
        }
        if (isComplete && AccessibleObject.class.isAssignableFrom(type)) {
          fields.add(new FieldAccess(ACCESSIBLE_FLAG));
        }
        fieldsByClass.put(type, fields);
      }
      return fields;
    }

    private boolean isRestoredField(Class<?> type, FieldAccess.Declaration field) {
      return isRuntimeType(type)
          ? field.owner().getClassLoader() == jarLoader
          : canHoldServiceData(field);
    }

    /** A method handle's bound arguments are in final fields. */
    private static boolean canHoldServiceData(FieldAccess.Declaration field) {
      if (field.owner() == Reference.class) {
        return field.name().equals("referent");
      }
      return !RUNTIME_FIELD_OWNERS.matcher(field.owner().getName()).matches()
          || field.owner() == Proxy.class
          || (field.isFinal() && Modifier.isPublic(field.type().getModifiers()));
    }

    private boolean belongsToRuntime(Object value) {
      ClassLoader loader = value.getClass().getClassLoader();
      if (isComplete) {
        return loader != jarLoader && isRuntimeType(value.getClass());
      }
      return (loader != null && loader != jarLoader && loader != jarLoader.getParent())
          || isRuntimeType(value.getClass());
    }

    private static boolean isRuntimeType(Class<?> type) {
      return RUNTIME_TYPES.stream().anyMatch(runtimeType -> runtimeType.isAssignableFrom(type));
    }
  }
}
