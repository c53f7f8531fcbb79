package io.cordon.manager.containment;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;

/** Reaches the JDK's private members. The service process opens {@code java.lang.invoke} for it. */
final class JdkInternals {
  static final MethodHandles.Lookup LOOKUP = readTrustedLookup();

  private JdkInternals() {}

  static VarHandle findVarHandle(Class<?> owner, String name, Class<?> type) {
    try {
      return LOOKUP.findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new InternalError(owner + " lacks the field " + name, e);
    }
  }

  /** Returns {@code Unsafe.get<typeName>}, which takes an object and an offset. */
  static MethodHandle findReader(String typeName, Class<?> type) {
    return findUnsafeMethod("get" + typeName, type, Object.class, long.class);
  }

  static MethodHandle findWriter(String typeName, Class<?> type) {
    return findUnsafeMethod("put" + typeName, void.class, Object.class, long.class, type);
  }

  /** Returns the offset of {@code getter}'s field in its object, or if static in its class. */
  static long findFieldOffset(MethodHandle getter, boolean isStatic) {
    return isStatic
        ? (long) findVarHandle(getter.getClass(), "staticOffset", long.class).get(getter)
        : (int) findVarHandle(getter.getClass(), "fieldOffset", int.class).get(getter);
  }

  private static MethodHandle findUnsafeMethod(
      String name, Class<?> resultType, Class<?>... parameterTypes) {
    try {
      Class<?> type = Class.forName("jdk.internal.misc.Unsafe");
      Object unsafe = LOOKUP.findStaticVarHandle(type, "theUnsafe", type).get();
      return LOOKUP.bind(unsafe, name, methodType(resultType, parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("Unsafe lacks the method " + name, e);
    }
  }

  private static MethodHandles.Lookup readTrustedLookup() {
    try {
      Field field = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
      field.setAccessible(true);
      return (MethodHandles.Lookup) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new InternalError("cannot read the JDK's trusted lookup", e);
    }
  }
}
