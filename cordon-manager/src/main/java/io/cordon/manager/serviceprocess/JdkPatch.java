package io.cordon.manager.serviceprocess;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.util.Objects.requireNonNull;

import io.cordon.manager.jdkhooks.JdkHooks;
import io.cordon.manager.jdkhooks.ServiceThread;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Writes the classes that replace some of {@code java.base} in the service process. They remove
 * what varies between JVMs and can change a jar's steps, and limit the JDK's buffers.
 */
final class JdkPatch {
  private static final ClassDesc HOOKS = ClassDesc.of(JdkHooks.class.getName());

  private final Path directory;
  private int editCount;

  private JdkPatch(Path directory) {
    this.directory = directory;
  }

  /** Fills {@code directory} for the option {@code --patch-module}. */
  static void writePatch(Path directory) throws IOException {
    JdkPatch patch = new JdkPatch(directory);
    for (Class<?> type : List.of(JdkHooks.class, ServiceThread.class)) {
      String name = type.getName().replace('.', '/');
      patch.writeClass(name, readClass(name));
    }
    patch.removeNondeterminism();
    patch.limitBuffers();
  }

  private void removeNondeterminism() throws IOException {
    // A garbage collection must not clear a reference during a call, whoever has created it.
    patchClass(
        "java/lang/ref/Reference",
        insertAtStart(
            "<init>[(]Ljava/lang/Object;L",
            code ->
                code.aload(1)
                    .invokestatic(
                        ClassDesc.of(ServiceThread.class.getName()),
                        "retainReferent",
                        MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V"))));
    // The salt decides the iteration order of Set.of and Map.of.
    patchClass(
        "java/util/ImmutableCollections",
        insertAfterCall("<clinit>", "nanoTime", code -> code.pop2().lconst_1()));
    // All identity hashes are equal, so tables with these keys would need linear time.
    patchClass(
        "java/lang/Enum",
        insertAfterCall(
            "hashCode",
            "identityHashCode",
            code -> callHook(code.pop().aload(0), "hashEnum", "(Ljava/lang/Enum;)I")));
    patchClass(
        "java/lang/Class",
        transformMethods("privateGetDeclared", this::normalizeMembers)
            .andThen(
                ClassTransform.endHandler(
                    type ->
                        type.withMethodBody(
                            "hashCode",
                            MethodTypeDesc.of(CD_int),
                            ClassFile.ACC_PUBLIC,
                            code ->
                                callHook(code.aload(0), "hashClass", "(Ljava/lang/Class;)I")
                                    .ireturn()))));
  }

  private void normalizeMembers(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof InvokeInstruction call
        && call.name().stringValue().matches("getDeclared(Methods|Constructors|Fields)0")) {
      callHook(code, "hideAddedMember", "([Ljava/lang/reflect/Member;)[Ljava/lang/reflect/Member;")
          .checkcast(call.typeSymbol().returnType());
      if (!call.name().equalsString("getDeclaredFields0")) {
        callHook(code.dup(), "sortExecutables", "([Ljava/lang/reflect/Executable;)V");
      }
      editCount++;
    }
  }

  private void limitBuffers() throws IOException {
    // Every string builder, list and byte stream grows through this method.
    patchClass(
        "jdk/internal/util/ArraysSupport",
        insertAtStart(
            "newLength[(]III[)]",
            code -> callHook(code.iload(0).iload(1).iload(2), "limitGrowth", "(III)I").istore(2)));
    // Concatenations, joins and replacements allocate their result here.
    patchClass(
        "java/lang/StringConcatHelper",
        insertAtStart("newArray[(]I[)]", code -> callHook(code.iload(0), "checkLength", "(I)V")));
    // These methods throw before they allocate if the length overflows.
    for (String name : List.of("lang/String", "lang/StringLatin1", "util/StringJoiner")) {
      patchClass(
          "java/" + name,
          transformMethods(
              "join|replace|checkAddLength",
              (code, element) -> {
                if (element instanceof NewObjectInstruction allocation
                    && allocation.className().name().equalsString("java/lang/OutOfMemoryError")) {
                  callHook(code.iconst_m1(), "checkLength", "(I)V");
                  editCount++;
                }
                code.with(element);
              }));
    }
  }

  private ClassTransform insertAfterCall(
      String methodPattern, String calleePattern, Consumer<CodeBuilder> insertion) {
    return transformMethods(
        methodPattern,
        (code, element) -> {
          code.with(element);
          if (element instanceof InvokeInstruction call
              && call.name().stringValue().matches(calleePattern)) {
            insertion.accept(code);
            editCount++;
          }
        });
  }

  private ClassTransform insertAtStart(String methodPattern, Consumer<CodeBuilder> insertion) {
    return transformMethods(
        methodPattern,
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            insertion.accept(code);
            editCount++;
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        });
  }

  /** {@code methodPattern} matches the start of a method's name and descriptor. */
  private static ClassTransform transformMethods(String methodPattern, CodeTransform transform) {
    Pattern pattern = Pattern.compile(methodPattern);
    return ClassTransform.transformingMethodBodies(
        method ->
            pattern
                .matcher(method.methodName().stringValue() + method.methodType().stringValue())
                .lookingAt(),
        transform);
  }

  private static CodeBuilder callHook(CodeBuilder code, String methodName, String descriptor) {
    return code.invokestatic(HOOKS, methodName, MethodTypeDesc.ofDescriptor(descriptor));
  }

  private void patchClass(String internalName, ClassTransform transform) throws IOException {
    editCount = 0;
    ClassFile classFile = ClassFile.of();
    writeClass(
        internalName,
        classFile.transformClass(classFile.parse(readClass(internalName)), transform));
    if (editCount == 0) {
      throw new IOException(
          "%s of JDK %s lacks the code to patch".formatted(internalName, Runtime.version()));
    }
  }

  private static byte[] readClass(String internalName) throws IOException {
    try (InputStream input = JdkHooks.class.getResourceAsStream("/" + internalName + ".class")) {
      return requireNonNull(input, internalName).readAllBytes();
    }
  }

  private void writeClass(String internalName, byte[] bytes) throws IOException {
    Path file = directory.resolve(internalName + ".class");
    Files.createDirectories(requireNonNull(file.getParent()));
    Files.write(file, bytes);
  }
}
