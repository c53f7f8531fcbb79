package io.cordon.manager.containment;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a jar's calls of {@code getStackTrace} and {@code printStackTrace} the outer frames of
 * release 0.3.0 under containment version 1, and of 0.2.0 under version 0. Their process has no
 * patch of the JDK, so the jar's classes call the public methods. See
 * journal/bugs/replay-of-stack-traces.md.
 */
public final class LegacyTraceCalls {
  private static final String PACKAGE_PREFIX = "io.cordon.manager.containment.";
  private static final String REQUEST_ENTRY =
      PACKAGE_PREFIX + "MeteredService.lambda$executeRequest$0";
  private static final ClassDesc OWNER = ClassDesc.of(LegacyTraceCalls.class.getName());
  private static final MethodTypeDesc TAKES_OBJECT =
      MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V");
  private static final Set<String> THREAD_OWNERS =
      Set.of("java/lang/Thread", "java/lang/management/ThreadInfo");

  private LegacyTraceCalls() {}

  /** Only a jar that reads traces initializes this class. */
  private static final class OldFrames {
    static final VarHandle TRACE_FIELD =
        JdkInternals.findVarHandle(Throwable.class, "stackTrace", StackTraceElement[].class);
    static final VarHandle CAUSE_FIELD =
        JdkInternals.findVarHandle(Throwable.class, "cause", Throwable.class);
    static final MethodHandle TRACE_READER = findTraceReader();

    /** The frames that replace a method of today and all its callers. */
    static final Map<String, List<StackTraceElement>> FRAMES_BY_ENTRY =
        Map.of(
            REQUEST_ENTRY,
            createFrames(
                "lambda$executeAttempts$0:85", "executeAttempts:85 lambda$executeWithRetry$0:38"),
            PACKAGE_PREFIX + "ServiceInstance.createService",
            createFrames("createInstance:109 lambda$new$0:24", "lambda$callJar$0:113"));

    static final Map<String, List<StackTraceElement>> VERSION_0_FRAMES_BY_ENTRY =
        Map.of(REQUEST_ENTRY, createVersion0Frames());

    static @Nullable List<StackTraceElement> findFrames(StackTraceElement entry) {
      return (CallMeter.getContainmentVersion() == 0 ? VERSION_0_FRAMES_BY_ENTRY : FRAMES_BY_ENTRY)
          .get(entry.getClassName() + "." + entry.getMethodName());
    }
  }

  /** Runs {@code emitCall}, and emits the translation if {@code call} reads a trace. */
  static void wrapCall(CodeBuilder builder, InvokeInstruction call, Runnable emitCall) {
    String method =
        call.opcode() == Opcode.INVOKESTATIC
            ? ""
            : call.name().stringValue() + call.type().stringValue();
    if (method.contains("StackTrace(")) {
      // An initializer that ran in a handler of a stack overflow could fail, and never runs again.
      var _ = OldFrames.FRAMES_BY_ENTRY;
    }
    if (method.equals("printStackTrace(Ljava/io/PrintWriter;)V")
        || method.equals("printStackTrace(Ljava/io/PrintStream;)V")) {
      builder.dup2().pop().invokestatic(OWNER, "translateThrowable", TAKES_OBJECT);
    }
    boolean returnsTrace = method.equals("getStackTrace()[Ljava/lang/StackTraceElement;");
    boolean isThreadCall = THREAD_OWNERS.contains(call.owner().asInternalName());
    if (returnsTrace && !isThreadCall) {
      // An override can return null, and a NullPointerException names the call that returned it.
      builder.dup().invokestatic(OWNER, "translateOwnTrace", TAKES_OBJECT);
    }
    emitCall.run();
    if (returnsTrace && isThreadCall) {
      ClassDesc type = call.typeSymbol().returnType();
      builder.invokestatic(OWNER, "translateTrace", MethodTypeDesc.of(type, type));
    }
  }

  /** Returns {@code frames} itself if it has none of today's frames. */
  public static StackTraceElement @Nullable [] translateTrace(
      @Nullable StackTraceElement @Nullable [] frames) {
    for (int index = 0; frames != null && index < frames.length; index++) {
      if (frames[index] instanceof StackTraceElement frame
          && frame.getClassName().startsWith(PACKAGE_PREFIX)
          && OldFrames.findFrames(frame) instanceof List<StackTraceElement> oldFrames) {
        int count = Math.min(index + oldFrames.size(), LegacyFrames.MAX_FRAME_COUNT);
        StackTraceElement[] translated = Arrays.copyOf(frames, Math.max(index, count));
        for (int target = index; target < count; target++) {
          translated[target] = oldFrames.get(target - index);
        }
        return translated;
      }
    }
    return frames;
  }

  /** Translates the stored trace of {@code receiver}, if it is a {@link Throwable}. */
  public static void translateOwnTrace(@Nullable Object receiver) throws Throwable {
    if (receiver instanceof Throwable thrown) {
      StackTraceElement[] frames = (StackTraceElement[]) OldFrames.TRACE_READER.invoke(thrown);
      if (frames.length > 0) {
        OldFrames.TRACE_FIELD.set(thrown, translateTrace(frames));
      }
    }
  }

  /** Translates all that {@code receiver} prints. It runs no code of the jar, which takes steps. */
  public static void translateThrowable(@Nullable Object receiver) throws Throwable {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Throwable> pending = new ArrayDeque<>();
    if (receiver instanceof Throwable root) {
      pending.add(root);
    }
    while (pending.poll() instanceof Throwable thrown) {
      if (!visited.add(thrown)) {
        continue;
      }
      translateOwnTrace(thrown);
      Collections.addAll(pending, thrown.getSuppressed());
      boolean isJarClass = thrown.getClass().getClassLoader() instanceof JarClassLoader;
      if ((isJarClass ? OldFrames.CAUSE_FIELD.get(thrown) : thrown.getCause())
          instanceof Throwable cause) {
        pending.add(cause);
      }
    }
  }

  /** The arguments list the frames of {@code MeteredService} above and below the metered call. */
  private static List<StackTraceElement> createFrames(String innerMethods, String outerMethods) {
    List<StackTraceElement> sample = sampleJdkFrames();
    List<StackTraceElement> frames = new ArrayList<>();
    addFrames(
        frames,
        PACKAGE_PREFIX + "MeteredService",
        innerMethods + " isolateCall:140 lambda$meterAttempt$0:119");
    sample.stream().filter(frame -> frame.getClassName().contains("Scoped")).forEach(frames::add);
    addFrames(frames, PACKAGE_PREFIX + "CallMeter", "meterCall:76");
    addFrames(frames, PACKAGE_PREFIX + "MeteredService", "meterAttempt:118 " + outerMethods);
    addFrames(frames, PACKAGE_PREFIX + "ServiceThreads$Task", "run:49");
    sample.stream().filter(frame -> frame.getClassName().contains("Thread")).forEach(frames::add);
    return frames;
  }

  /** Release 0.2.0 called a jar on the manager's worker thread. */
  private static List<StackTraceElement> createVersion0Frames() {
    List<StackTraceElement> sample = sampleJdkFrames();
    List<StackTraceElement> frames = new ArrayList<>();
    addFrames(frames, PACKAGE_PREFIX + "MeteredService", "lambda$execute$0:24");
    sample.stream().filter(frame -> frame.getClassName().contains("Scoped")).forEach(frames::add);
    addFrames(frames, PACKAGE_PREFIX + "CallMeter", "meterCall:41");
    addFrames(frames, PACKAGE_PREFIX + "MeteredService", "execute:24");
    addFrames(frames, "io.cordon.execution.ServiceCall", "invokeService:76");
    String executor = "io.cordon.execution.BatchExecutor";
    addFrames(frames, executor + "$BatchRun", "executeOnce:160 executeRequest:129");
    addFrames(frames, executor, "executeBatch:68");
    String pipeline = "io.cordon.replica.execution.ExecutionPipeline";
    addFrames(frames, pipeline + "$Step", "executeBatch:53");
    addFrames(frames, pipeline + "$Task", "executeSteps:68");
    addFrames(frames, pipeline, "lambda$startTask$1:244");
    addFrames(frames, "io.cordon.manager.WorkerPool", "lambda$submitTask$0:40");
    sample.stream().filter(frame -> frame.getClassName().contains("Thread")).forEach(frames::add);
    return frames;
  }

  /** Returns the trace of a scoped call in a thread pool, with this JDK's line numbers. */
  private static List<StackTraceElement> sampleJdkFrames() {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      return CompletableFuture.supplyAsync(
              () ->
                  ScopedValue.where(ScopedValue.newInstance(), true)
                      .call(() -> List.of(new Exception().getStackTrace())),
              executor)
          .join();
    }
  }

  private static void addFrames(List<StackTraceElement> frames, String className, String methods) {
    for (String method : methods.split(" ", -1)) {
      String[] fields = method.split(":", -1);
      StackTraceElement frame =
          new StackTraceElement(
              "app",
              null,
              null,
              className,
              fields[0],
              className.replaceAll(".*[.]|[$].*", "") + ".java",
              Integer.parseInt(fields[1]));
      // This bit marks a built-in class loader, whose name the element does not print.
      JdkInternals.findVarHandle(StackTraceElement.class, "format", byte.class)
          .set(frame, (byte) 1);
      frames.add(frame);
    }
  }

  /** A jar can override {@code getStackTrace}, which {@code printStackTrace} does not call. */
  private static MethodHandle findTraceReader() {
    try {
      return JdkInternals.LOOKUP.findVirtual(
          Throwable.class, "getOurStackTrace", MethodType.methodType(StackTraceElement[].class));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("Throwable lacks the method getOurStackTrace", e);
    }
  }
}
