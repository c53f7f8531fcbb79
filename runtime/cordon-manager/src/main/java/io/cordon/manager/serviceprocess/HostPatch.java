package io.cordon.manager.serviceprocess;

import static java.lang.constant.ConstantDescs.CD_int;

import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.jdkhooks.HostHooks;
import io.cordon.manager.jdkhooks.ServiceThread;
import java.io.IOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.Consumer;

/**
 * Closes the ways in which the clock, entropy, the compiler and the JDK's data reach a jar through
 * the JDK's own code. It decides results. See journal/bugs/host-reaches-jar.md.
 */
final class HostPatch {
  static final String DATA_DIRECTORY = "io/cordon/manager/jdkhooks/";
  static final List<String> ZONE_DATA_READERS =
      List.of("java/time/zone/TzdbZoneRulesProvider", "sun/util/calendar/ZoneInfoFile");

  private final JdkEditor editor;

  HostPatch(JdkEditor editor) {
    this.editor = editor;
  }

  void applyPatch() throws IOException {
    replaceClock();
    removeEntropy();
    canonicalizeNans("Double", "doubleToRawLongBits", "doubleToLongBits");
    canonicalizeNans("Float", "floatToRawIntBits", "floatToIntBits");
    hideForeignFrames();
    replaceData();
    hideFileSystem();
    hideAddresses();
    reportStoredFailures();
  }

  /** The JVM registers these native methods by their signatures, so each call is replaced. */
  private void replaceClock() throws IOException {
    editor.patchCallers(
        List.of("currentTimeMillis", "getNanoTimeAdjustment"),
        (type, element) -> {
          if (element instanceof MethodModel method) {
            // A class's initializer runs in a different request on each host.
            boolean isInitializer = method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
            type.transformMethod(
                method,
                MethodTransform.transformingCode(
                    (code, instruction) -> replaceClockCall(code, instruction, isInitializer)));
          } else {
            type.with(element);
          }
        });
  }

  private static void replaceClockCall(
      CodeBuilder code, CodeElement element, boolean isInitializer) {
    String target =
        element instanceof InvokeInstruction call
            ? call.owner().asInternalName() + "." + call.name().stringValue()
            : "";
    if (target.equals("java/lang/System.currentTimeMillis") && isInitializer) {
      code.loadConstant(ServiceThread.DEFAULT_TIME_MS);
    } else if (target.equals("java/lang/System.currentTimeMillis")) {
      JdkEditor.callHook(code, ServiceThread.class, "getTimeMs", "()J");
    } else if (target.equals("jdk/internal/misc/VM.getNanoTimeAdjustment")) {
      callHook(code, "getNanosSince", "(J)J");
    } else {
      code.with(element);
    }
  }

  private void removeEntropy() throws IOException {
    editor.patchClass(
        "java/security/SecureRandom",
        editor.insertAtStart(
            "nextBytes|generateSeed",
            code -> callHook(code.aload(0), "checkEntropy", "(Ljava/security/SecureRandom;)V")));
    editor.patchClass(
        "sun/security/rsa/RSACore$BlindingParameters",
        editor.insertAfterCall(
            "",
            "getSecureRandom",
            code -> callHook(code.pop(), "getBlindingRandom", "()Ljava/security/SecureRandom;")));
    // Each call resets the thread's seed, which advances by the thread's id.
    editor.patchClass(
        "java/util/concurrent/ThreadLocalRandom",
        editor.insertAfterCall("nextSeed", "threadId", code -> code.pop2().lconst_1()));
    // The seed is the exclusive or of a counter and the clock.
    editor.patchClass(
        "java/util/Random",
        editor.insertAfterCall("<init>", "nanoTime", code -> code.pop2().dup2()));
  }

  /**
   * Makes {@code rawName} return the bits of one NaN. The native method remains as an overload,
   * which the JVM links by its name alone, and only {@code canonicalName} calls.
   */
  private void canonicalizeNans(String typeName, String rawName, String canonicalName)
      throws IOException {
    ClassDesc owner = ClassDesc.of("java.lang", typeName);
    editor.patchClass(
        "java/lang/" + typeName,
        JdkEditor.transformMethods(
                canonicalName,
                (code, element) -> {
                  if (element instanceof InvokeInstruction call
                      && call.name().equalsString(rawName)) {
                    code.iconst_0()
                        .invokestatic(
                            owner, rawName, call.typeSymbol().insertParameterTypes(1, CD_int));
                  } else {
                    code.with(element);
                  }
                })
            .andThen(
                (type, element) -> {
                  if (element instanceof MethodModel method
                      && method.methodName().equalsString(rawName)) {
                    replaceNativeMethod(type, owner, method, canonicalName);
                  } else {
                    type.with(element);
                  }
                }));
    // A buffer's bulk operations copy the memory of an array.
    editor.patchClass(
        "java/nio/" + typeName + "Buffer",
        editor.insertAtStart(
            "putArray",
            code ->
                callHook(
                    code.aload(2).iload(3).iload(4),
                    "canonicalizeNans",
                    "(Ljava/lang/Object;II)V")));
    editor.patchClass(
        "java/nio/" + typeName + "Buffer",
        editor.insertAfterCall(
            "putBuffer",
            "base",
            code ->
                callHook(
                    code.dup().iconst_0().loadConstant(Integer.MAX_VALUE),
                    "canonicalizeNans",
                    "(Ljava/lang/Object;II)V")));
  }

  private void replaceNativeMethod(
      ClassBuilder type, ClassDesc owner, MethodModel method, String canonicalName) {
    String name = method.methodName().stringValue();
    MethodTypeDesc signature = method.methodTypeSymbol();
    type.withMethod(
        name,
        signature.insertParameterTypes(1, CD_int),
        ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_NATIVE,
        _ -> {});
    type.withMethodBody(
        name,
        signature,
        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
        code ->
            code.loadLocal(TypeKind.from(signature.parameterType(0)), 0)
                .invokestatic(owner, canonicalName, signature)
                .return_(TypeKind.from(signature.returnType())));
    editor.recordEdit();
  }

  /** Other frames vary with the compiler, and with the builds of the JDK and of the manager. */
  private void hideForeignFrames() throws IOException {
    editor.patchClass(
        "java/lang/Throwable",
        editor.insertAfterCall(
            "getOurStackTrace",
            "of",
            code ->
                callHook(
                    code.aload(0),
                    "selectJarFrames",
                    "([Ljava/lang/StackTraceElement;Ljava/lang/Throwable;)[Ljava/lang/StackTraceElement;")));
    String walker = "java/lang/StackStreamFactory$AbstractStackWalker";
    editor.patchClass(
        walker,
        editor.insertAfterCall("peekFrame", "skipReflectionFrames", code -> code.pop().iconst_1()));
    editor.patchClass(
        walker,
        JdkEditor.transformMethods(
            "peekFrame",
            (code, element) -> {
              if (element instanceof InvokeInstruction call
                  && call.name().equalsString("isReflectionFrame")) {
                callHook(code, "isForeignClass", "(Ljava/lang/Class;)Z");
                editor.recordEdit();
              } else {
                code.with(element);
              }
            }));
    // The name of a lambda's class ends in an address.
    editor.patchClass(
        "java/lang/Class",
        editor.insertAfterCall(
            "getName[(]",
            "initClassName",
            code ->
                callHook(code, "removeAddress", "(Ljava/lang/String;)Ljava/lang/String;")
                    .dup()
                    .aload(0)
                    .swap()
                    .putfield(ConstantDescs.CD_Class, "name", ConstantDescs.CD_String)));
  }

  /** Patch releases of the JDK change the zones and currencies, and distributions replace zlib. */
  private void replaceData() throws IOException {
    editor.patchClass(
        "java/util/zip/Deflater",
        editor.insertAtStart(
            "deflate[(]",
            code ->
                callHook(
                    code.loadConstant("the host's zlib to compress"),
                    "refuseCall",
                    "(Ljava/lang/String;)V")));
    if (Runtime.version().feature() != MeteredService.JDK_FEATURE_RELEASE) {
      // The formats are internal. Containment version 3 refuses this JDK.
      return;
    }
    editor.addResource(DATA_DIRECTORY + "currency.data", "java/util/currency.data");
    editor.addResource(DATA_DIRECTORY + "tzdb.dat", DATA_DIRECTORY + "tzdb.dat");
    for (String name : ZONE_DATA_READERS) {
      editor.patchClass(
          name,
          ClassTransform.transformingMethodBodies(
              (code, element) -> {
                code.with(element);
                if (element instanceof InvokeInstruction call
                    && call.owner().name().equalsString("java/io/FileInputStream")) {
                  callHook(code, "replaceZoneData", "(Ljava/io/InputStream;)Ljava/io/InputStream;");
                  editor.recordEdit();
                }
              }));
    }
  }

  /** A {@code Path} reads the locale's charset, the working directory and the type of its file. */
  private void hideFileSystem() throws IOException {
    if (Runtime.version().feature() != MeteredService.JDK_FEATURE_RELEASE) {
      // The classes are internal. Containment version 3 refuses this JDK.
      return;
    }
    editor.patchClass(
        "sun/nio/fs/Util",
        editor.insertAfterCall(
            "<clinit>", "jnuEncoding", code -> code.pop().loadConstant("UTF-8")));
    editor.patchClass(
        "sun/nio/fs/UnixPath",
        editor.insertAfterCall(
            "toAbsolutePath",
            "defaultDirectory",
            code -> callHook(code, "replaceWorkingDirectory", "([B)[B")));
    editor.patchClass(
        "sun/nio/fs/UnixUriUtils",
        editor.insertAfterCall("toUri", "mode", code -> callHook(code, "replaceFileMode", "(I)I")));
  }

  /** A direct buffer appears to start at a boundary of every size. Its real one is of 16 bytes. */
  private void hideAddresses() throws IOException {
    ClassDesc directBuffer = ClassDesc.of("sun.nio.ch.DirectBuffer");
    Consumer<CodeBuilder> subtractStart =
        code -> {
          code.aload(0)
              .checkcast(directBuffer)
              .invokeinterface(
                  directBuffer, "attachment", MethodTypeDesc.of(ConstantDescs.CD_Object));
          callHook(
                  code.aload(0),
                  "selectOwner",
                  "(Ljava/lang/Object;Ljava/nio/Buffer;)Ljava/nio/Buffer;")
              .getfield(ClassDesc.of("java.nio.Buffer"), "address", ConstantDescs.CD_long)
              .loadConstant(-16L)
              .land()
              .lsub();
        };
    editor.patchClass(
        "java/nio/ByteBuffer",
        JdkEditor.transformMethods(
            "alignmentOffset",
            (code, element) -> {
              code.with(element);
              if (element instanceof FieldInstruction access
                  && access.name().equalsString("address")) {
                code.aload(0).instanceOf(directBuffer).ifThen(subtractStart::accept);
                editor.recordEdit();
              }
            }));
  }

  /** Futures catch every error, also a lack of memory that another request has caused. */
  private void reportStoredFailures() throws IOException {
    for (String name : List.of("FutureTask", "CompletableFuture$AltResult")) {
      editor.patchClass(
          "java/util/concurrent/" + name,
          editor.insertAtStart(
              "(setException|<init>)[(]Ljava/lang/Throwable;[)]",
              code -> callHook(code.aload(1), "reportFailure", "(Ljava/lang/Throwable;)V")));
    }
  }

  private static CodeBuilder callHook(CodeBuilder code, String methodName, String descriptor) {
    return JdkEditor.callHook(code, HostHooks.class, methodName, descriptor);
  }
}
