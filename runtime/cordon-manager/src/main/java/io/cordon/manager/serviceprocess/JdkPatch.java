package io.cordon.manager.serviceprocess;

import static java.lang.constant.ConstantDescs.CD_int;

import io.cordon.manager.jdkhooks.BackportHooks;
import io.cordon.manager.jdkhooks.FileHooks;
import io.cordon.manager.jdkhooks.HostHooks;
import io.cordon.manager.jdkhooks.JdkHooks;
import io.cordon.manager.jdkhooks.ServiceThread;
import io.cordon.manager.jdkhooks.TraceHooks;
import io.cordon.manager.jdkhooks.ZlibHooks;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes the classes that replace some of the JDK's in the service process. They remove what varies
 * between JVMs and can change a jar's steps, and limit the JDK's buffers. It runs in a JVM of its
 * own, because the JDK can have been updated since the manager started.
 */
final class JdkPatch {
  private final JdkEditor editor = new JdkEditor();

  private JdkPatch() {}

  /** The arguments are the output directory and the {@link ProcessKind}. */
  public static void main(String[] arguments) throws IOException {
    JdkPatch patch = new JdkPatch();
    ProcessKind kind = ProcessKind.valueOf(arguments[1]);
    if (kind == ProcessKind.RELEASE_0_3) {
      patch.translateFrames();
      TraceAgent.addManifest(patch.editor);
      patch.editor.writeJars(Path.of(arguments[0]));
      return;
    }
    for (Class<?> type :
        List.of(
            JdkHooks.class,
            HostHooks.class,
            ServiceThread.class,
            ZlibHooks.class,
            FileHooks.class,
            BackportHooks.class)) {
      patch.editor.addClass(type);
    }
    patch.removeNondeterminism();
    patch.limitBuffers();
    patch.bypassAccessField(kind, "utf16hashCode", "filterStringAccess");
    // This method hashes a string of one character itself, outside the intrinsic.
    patch.bypassAccessField(kind, "hashCodeOfUTF16", "hideStringAccess");
    if (kind == ProcessKind.RELEASE_0_4) {
      patch.translateFrames();
    } else {
      patch.observeZlibStreams("java/util/zip/Inflater");
      patch.observeZlibStreams("java/util/zip/Deflater");
    }
    if (kind == ProcessKind.CURRENT) {
      new HostPatch(patch.editor).applyPatch();
      new FilePatch(patch.editor).applyPatch();
      ArrayPatch.applyPatch(patch.editor);
      BackportPatch.applyPatch(patch.editor);
      TimedWaitPatch.applyPatch(patch.editor);
    }
    patch.editor.writeJars(Path.of(arguments[0]));
  }

  private void removeNondeterminism() throws IOException {
    // A garbage collection must not clear a reference during a call, whoever has created it.
    editor.patchClass(
        "java/lang/ref/Reference",
        editor.insertAtStart(
            "<init>[(]Ljava/lang/Object;L",
            code ->
                code.aload(1)
                    .invokestatic(
                        ClassDesc.of(ServiceThread.class.getName()),
                        "retainReferent",
                        MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V"))));
    // The salt decides the iteration order of Set.of and Map.of.
    editor.patchClass(
        "java/util/ImmutableCollections",
        editor.insertAfterCall("<clinit>", "nanoTime", code -> code.pop2().lconst_1()));
    // All identity hashes are equal, so tables with these keys would need linear time.
    editor.patchClass(
        "java/lang/Enum",
        editor.insertAfterCall(
            "hashCode",
            "identityHashCode",
            code -> callHook(code.pop().aload(0), "hashEnum", "(Ljava/lang/Enum;)I")));
    editor.patchClass(
        "java/lang/Class",
        JdkEditor.transformMethods("privateGetDeclared", this::normalizeMembers)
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

  /**
   * The patched {@code Class.hashCode} initializes {@code ArraysSupport} so early that its field
   * {@code JLA} stays null. The hash of a string outside Latin-1 needs that object.
   */
  private void bypassAccessField(ProcessKind kind, String methodName, String replayHookName)
      throws IOException {
    editor.patchClass(
        "jdk/internal/util/ArraysSupport",
        JdkEditor.transformMethods(
            methodName,
            (code, element) -> {
              if (element instanceof FieldInstruction access
                  && access.opcode() == Opcode.GETSTATIC
                  && access.name().equalsString("JLA")) {
                code.invokestatic(
                    ClassDesc.of("jdk.internal.access.SharedSecrets"),
                    "getJavaLangAccess",
                    MethodTypeDesc.of(access.typeSymbol()));
                // Release 0.4.0 signed the rejections that the null field caused.
                if (kind == ProcessKind.RELEASE_0_4) {
                  JdkEditor.callHook(
                          code,
                          ServiceThread.class,
                          replayHookName,
                          "(Ljava/lang/Object;)Ljava/lang/Object;")
                      .checkcast(access.typeSymbol());
                }
                editor.recordEdit();
              } else {
                if (kind == ProcessKind.RELEASE_0_4
                    && element instanceof InvokeInstruction call
                    && call.name().stringValue().endsWith("etUTF16Char")) {
                  throwIfAccessIsNull(code, call);
                }
                code.with(element);
              }
            }));
  }

  /**
   * Precedes {@code call}. If its receiver is null, makes it on the field {@code JLA}, because the
   * exception's message names the source of the null, and a jar can have stored that message.
   */
  private static void throwIfAccessIsNull(CodeBuilder code, InvokeInstruction call) {
    code.dup2_x1()
        .pop2()
        .dup_x2()
        .ifThen(
            Opcode.IFNULL,
            block ->
                block
                    .getstatic(
                        ClassDesc.of("jdk.internal.util.ArraysSupport"),
                        "JLA",
                        call.owner().asSymbol())
                    .iconst_2()
                    .newarray(TypeKind.BYTE)
                    .iconst_0()
                    .with(call)
                    .pop());
  }

  private void translateFrames() throws IOException {
    editor.addClass(TraceHooks.class);
    editor.patchClass(
        "java/lang/Throwable",
        editor.insertAfterCall(
            "getOurStackTrace",
            "of",
            code ->
                JdkEditor.callHook(
                    code,
                    TraceHooks.class,
                    "translateTrace",
                    "([Ljava/lang/StackTraceElement;)[Ljava/lang/StackTraceElement;")));
    editor.patchClass(
        "java/lang/StackStreamFactory$StackFrameTraverser",
        editor.insertAfterCall(
            "consumeFrames",
            "stream",
            code ->
                JdkEditor.callHook(
                    code,
                    TraceHooks.class,
                    "translateWalk",
                    "(Ljava/util/stream/Stream;)Ljava/util/stream/Stream;")));
  }

  private void observeZlibStreams(String name) throws IOException {
    editor.patchClass(
        name,
        editor.insertAtStart(
            "(in|de)flate[(]",
            code ->
                JdkEditor.callHook(
                    code.aload(0), ZlibHooks.class, "reportChange", "(Ljava/lang/Object;)V")));
    reportDictionary(name, "reset[(][)]", CodeBuilder::aconst_null);
    reportDictionary(name, "setDictionary[(]Ljava/nio/ByteBuffer;", code -> code.aload(1));
    reportDictionary(
        name,
        "setDictionary[(].BII",
        code ->
            JdkEditor.callHook(
                code.aload(1).iload(2).iload(3),
                ByteBuffer.class,
                "wrap",
                "([BII)Ljava/nio/ByteBuffer;"));
  }

  /** The hook follows the native method, so it misses a dictionary that zlib has refused. */
  private void reportDictionary(
      String name, String methodPattern, Consumer<CodeBuilder> loadDictionary) throws IOException {
    editor.patchClass(
        name,
        editor.insertAfterCall(
            methodPattern,
            "reset|setDictionary(Buffer)?",
            code -> {
              loadDictionary.accept(code.aload(0));
              JdkEditor.callHook(
                  code,
                  ZlibHooks.class,
                  "reportDictionary",
                  "(Ljava/lang/Object;Ljava/nio/ByteBuffer;)V");
            }));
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
      editor.recordEdit();
    }
  }

  private void limitBuffers() throws IOException {
    // Every string builder, list and byte stream grows through this method.
    editor.patchClass(
        "jdk/internal/util/ArraysSupport",
        editor.insertAtStart(
            "newLength[(]III[)]",
            code -> callHook(code.iload(0).iload(1).iload(2), "limitGrowth", "(III)I").istore(2)));
    // Concatenations, joins and replacements allocate their result here.
    editor.patchClass(
        "java/lang/StringConcatHelper",
        editor.insertAtStart(
            "newArray[(]I[)]", code -> callHook(code.iload(0), "checkLength", "(I)V")));
    // These methods throw before they allocate if the length overflows.
    for (String name : List.of("lang/String", "lang/StringLatin1", "util/StringJoiner")) {
      editor.patchClass(
          "java/" + name,
          JdkEditor.transformMethods(
              "join|replace|checkAddLength",
              (code, element) -> {
                if (element instanceof NewObjectInstruction allocation
                    && allocation.className().name().equalsString("java/lang/OutOfMemoryError")) {
                  callHook(code.iconst_m1(), "checkLength", "(I)V");
                  editor.recordEdit();
                }
                code.with(element);
              }));
    }
  }

  private static CodeBuilder callHook(CodeBuilder code, String methodName, String descriptor) {
    return JdkEditor.callHook(code, JdkHooks.class, methodName, descriptor);
  }
}
