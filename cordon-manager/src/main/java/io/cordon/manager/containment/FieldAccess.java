package io.cordon.manager.containment;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.FieldModel;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes one field of any class, also of the JDK. A static field ignores its owner. */
final class FieldAccess {
  static final MethodHandles.Lookup LOOKUP = readTrustedLookup();

  record Declaration(Class<?> owner, String name, Class<?> type, int modifiers) {
    boolean isStatic() {
      return Modifier.isStatic(modifiers);
    }

    boolean isFinal() {
      return Modifier.isFinal(modifiers);
    }
  }

  private final boolean isPrimitive;
  private final MethodHandle getter;
  private final @Nullable MethodHandle setter;

  FieldAccess(Declaration field) throws ReflectiveOperationException {
    isPrimitive = field.type().isPrimitive();
    getter = findGetter(field).asType(methodType(Object.class, Object.class));
    setter =
        field.isFinal()
            ? null
            : findSetter(field).asType(methodType(void.class, Object.class, Object.class));
  }

  /** Returns the fields that {@code type} declares, without those whose class is missing. */
  static List<Declaration> listDeclarations(Class<?> type) {
    try {
      return Arrays.stream(type.getDeclaredFields())
          .map(
              field ->
                  new Declaration(type, field.getName(), field.getType(), field.getModifiers()))
          .toList();
    } catch (LinkageError _) {
      // Reflection lists no field if the jar lacks the class of one, such as an optional library's.
      return parseDeclarations(type);
    }
  }

  static VarHandle findVarHandle(Class<?> owner, String name, Class<?> type) {
    try {
      return LOOKUP.findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new InternalError(owner + " lacks the field " + name, e);
    }
  }

  boolean isPrimitive() {
    return isPrimitive;
  }

  boolean isMutable() {
    return setter != null;
  }

  @Nullable Object readValue(Object owner) {
    try {
      return (Object) getter.invokeExact(owner);
    } catch (Throwable e) {
      throw new InternalError("cannot read a field of " + owner.getClass(), e);
    }
  }

  /** An unchanged reference is not written, because the garbage collector tracks each write. */
  void restoreValue(Object owner, @Nullable Object value) {
    try {
      if (isPrimitive || readValue(owner) != value) {
        requireNonNull(setter).invokeExact(owner, value);
      }
    } catch (Throwable e) {
      throw new InternalError("cannot write a field of " + owner.getClass(), e);
    }
  }

  private static MethodHandle findGetter(Declaration field) throws ReflectiveOperationException {
    return field.isStatic()
        ? ignoreOwner(LOOKUP.findStaticGetter(field.owner(), field.name(), field.type()))
        : LOOKUP.findGetter(field.owner(), field.name(), field.type());
  }

  private static MethodHandle findSetter(Declaration field) throws ReflectiveOperationException {
    return field.isStatic()
        ? ignoreOwner(LOOKUP.findStaticSetter(field.owner(), field.name(), field.type()))
        : LOOKUP.findSetter(field.owner(), field.name(), field.type());
  }

  private static MethodHandle ignoreOwner(MethodHandle handle) {
    return MethodHandles.dropArguments(handle, 0, Object.class);
  }

  private static List<Declaration> parseDeclarations(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    String entryName = type.getName().replace('.', '/') + ".class";
    List<Declaration> declarations = new ArrayList<>();
    try (InputStream input = requireNonNull(loader.getResourceAsStream(entryName))) {
      for (FieldModel field : ClassFile.of().parse(input.readAllBytes()).fields()) {
        try {
          Class<?> fieldType =
              MethodType.fromMethodDescriptorString("()" + field.fieldType().stringValue(), loader)
                  .returnType();
          declarations.add(
              new Declaration(
                  type, field.fieldName().stringValue(), fieldType, field.flags().flagsMask()));
        } catch (TypeNotPresentException | LinkageError _) {
          // The class has no instances, so the field is always null.
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return declarations;
  }

  /** The service process opens {@code java.lang.invoke}. */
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
