package io.cordon.simulator;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Loads a second copy of Cordon's classes in which one method is altered. */
final class PatchingClassLoader extends ClassLoader {
  /** Emits {@code prefix} before, or instead of, each instruction of a method that matches. */
  record Patch(
      String className,
      String methodName,
      Predicate<CodeElement> matcher,
      Consumer<CodeBuilder> prefix,
      boolean keepInstruction) {}

  private final Patch patch;
  private final byte[] patchedClass;
  private int matchCount;

  /** Throws {@link IllegalArgumentException} if the patch matches no instruction. */
  PatchingClassLoader(Patch patch) throws ClassNotFoundException {
    super(PatchingClassLoader.class.getClassLoader());
    this.patch = patch;
    ClassModel original = ClassFile.of().parse(readClass(patch.className));
    patchedClass =
        ClassFile.of()
            .transformClass(
                original,
                ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString(patch.methodName),
                    this::patchElement));
    if (matchCount == 0) {
      throw new IllegalArgumentException(
          "patch matches no instruction of " + patch.className + "." + patch.methodName);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.cordon.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] bytes = name.equals(patch.className) ? patchedClass : readClass(name);
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  private void patchElement(CodeBuilder code, CodeElement element) {
    boolean matches = patch.matcher.test(element);
    if (matches) {
      matchCount++;
      patch.prefix.accept(code);
    }
    if (!matches || patch.keepInstruction) {
      code.with(element);
    }
  }

  private byte[] readClass(String name) throws ClassNotFoundException {
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
