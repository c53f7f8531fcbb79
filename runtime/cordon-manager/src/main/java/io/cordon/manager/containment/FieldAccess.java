package io.cordon.manager.containment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.FieldModel;
import java.lang.classfile.TypeKind;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes one field of any class, also of the JDK. A static field's owner is its class. It
 * uses the field's offset, because a method handle for each field took 60 ns.
 */
final class FieldAccess {
  private static final MethodHandle REFERENCE_READER =
      JdkInternals.findReader("Reference", Object.class);
  private static final MethodHandle REFERENCE_WRITER =
      JdkInternals.findWriter("Reference", Object.class);
  private static final MethodHandle BYTE_READER = JdkInternals.findReader("Byte", byte.class);
  private static final MethodHandle BYTE_WRITER = JdkInternals.findWriter("Byte", byte.class);
  private static final MethodHandle SHORT_READER = JdkInternals.findReader("Short", short.class);
  private static final MethodHandle SHORT_WRITER = JdkInternals.findWriter("Short", short.class);
  private static final MethodHandle INT_READER = JdkInternals.findReader("Int", int.class);
  private static final MethodHandle INT_WRITER = JdkInternals.findWriter("Int", int.class);
  private static final MethodHandle LONG_READER = JdkInternals.findReader("Long", long.class);
  private static final MethodHandle LONG_WRITER = JdkInternals.findWriter("Long", long.class);

  private enum Storage {
    REFERENCE,
    BYTE,
    SHORT,
    INT,
    LONG
  }

  record Declaration(Class<?> owner, String name, Class<?> type, int modifiers) {
    boolean isStatic() {
      return Modifier.isStatic(modifiers);
    }

    boolean isFinal() {
      return Modifier.isFinal(modifiers);
    }
  }

  private final Storage storage;
  private final boolean isMutable;
  private final boolean isReflectivelyMutable;
  private final long offset;

  FieldAccess(Declaration field) throws ReflectiveOperationException {
    storage =
        switch (TypeKind.from(field.type())) {
          case REFERENCE, VOID -> Storage.REFERENCE;
          case BOOLEAN, BYTE -> Storage.BYTE;
          case CHAR, SHORT -> Storage.SHORT;
          case INT, FLOAT -> Storage.INT;
          case LONG, DOUBLE -> Storage.LONG;
        };
    isMutable = !field.isFinal();
    Class<?> owner = field.owner();
    isReflectivelyMutable =
        !field.isStatic()
            && owner.getClassLoader() instanceof JarClassLoader
            && !owner.isRecord()
            && !owner.isHidden();
    offset =
        JdkInternals.findFieldOffset(
            field.isStatic()
                ? JdkInternals.LOOKUP.findStaticGetter(field.owner(), field.name(), field.type())
                : JdkInternals.LOOKUP.findGetter(field.owner(), field.name(), field.type()),
            field.isStatic());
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

  boolean isPrimitive() {
    return storage != Storage.REFERENCE;
  }

  boolean isMutable() {
    return isMutable;
  }

  /** Returns whether a library such as Jackson can set the field although it is final. */
  boolean isReflectivelyMutable() {
    return isReflectivelyMutable;
  }

  /** Returns a reference, or the boxed bits of a primitive value. */
  @Nullable Object readValue(Object owner) {
    try {
      return switch (storage) {
        case REFERENCE -> (Object) REFERENCE_READER.invokeExact(owner, offset);
        case BYTE -> (byte) BYTE_READER.invokeExact(owner, offset);
        case SHORT -> (short) SHORT_READER.invokeExact(owner, offset);
        case INT -> (int) INT_READER.invokeExact(owner, offset);
        case LONG -> (long) LONG_READER.invokeExact(owner, offset);
      };
    } catch (Throwable e) {
      throw new InternalError("cannot read a field of " + owner.getClass(), e);
    }
  }

  /** An unchanged reference is not written, because the garbage collector tracks each write. */
  void restoreValue(Object owner, @Nullable Object value) {
    try {
      switch (storage) {
        case REFERENCE -> {
          if ((Object) REFERENCE_READER.invokeExact(owner, offset) != value) {
            REFERENCE_WRITER.invokeExact(owner, offset, value);
          }
        }
        case BYTE -> BYTE_WRITER.invokeExact(owner, offset, (byte) requireNonNull(value));
        case SHORT -> SHORT_WRITER.invokeExact(owner, offset, (short) requireNonNull(value));
        case INT -> INT_WRITER.invokeExact(owner, offset, (int) requireNonNull(value));
        case LONG -> LONG_WRITER.invokeExact(owner, offset, (long) requireNonNull(value));
      }
    } catch (Throwable e) {
      throw new InternalError("cannot write a field of " + owner.getClass(), e);
    }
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
}
