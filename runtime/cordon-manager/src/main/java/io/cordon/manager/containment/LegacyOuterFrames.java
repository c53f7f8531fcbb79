package io.cordon.manager.containment;

import io.cordon.manager.jdkhooks.TraceHooks;
import java.lang.StackWalker.StackFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Gives every stack that a jar reads the outer frames of release 0.3.0 under containment version 1,
 * and of 0.2.0 or 0.3.0 under version 0. It decides the results of replays. See
 * journal/bugs/replay-of-stack-traces.md.
 */
public final class LegacyOuterFrames implements TraceHooks.Translator {
  private static final String PACKAGE_PREFIX = "io.cordon.manager.containment.";
  private static final String REQUEST_ENTRY =
      PACKAGE_PREFIX + "MeteredService.lambda$executeRequest$0";
  private static final String CONSTRUCTOR_ENTRY = PACKAGE_PREFIX + "ServiceInstance.createService";

  /** The frames that replace a method of today and all its callers. */
  private final Map<String, List<StackTraceElement>> framesByEntry =
      Map.of(
          REQUEST_ENTRY,
          createFrames(
              "lambda$executeAttempts$0:85", "executeAttempts:85 lambda$executeWithRetry$0:38"),
          CONSTRUCTOR_ENTRY,
          createFrames("createInstance:109 lambda$new$0:24", "lambda$callJar$0:113"));

  /** The callers of a constructor varied in 0.2.0, so it has those of 0.3.0. */
  private final Map<String, List<StackTraceElement>> version0FramesByEntry =
      Map.of(
          REQUEST_ENTRY,
          createVersion0Frames(),
          CONSTRUCTOR_ENTRY,
          createVersion0ConstructorFrames());

  private final List<StackTraceElement> release02Frames = createRelease02Frames();

  private LegacyOuterFrames() {}

  /** Translates every stack that this JVM reads from now on. */
  public static void installTranslator() {
    TraceHooks.setTranslator(new LegacyOuterFrames());
    // A class whose initializer overflowed a jar's stack would stay unusable.
    var _ = new Exception().getStackTrace();
    var _ = ReplayModes.showsFramesOfRelease02();
    StackWalker.getInstance().forEach(_ -> {});
  }

  @Override
  public StackTraceElement[] translateTrace(StackTraceElement[] frames) {
    for (int index = 0; index < frames.length; index++) {
      if (frames[index].getClassName().startsWith(PACKAGE_PREFIX)
          && findOldFrames(frames[index].getClassName() + "." + frames[index].getMethodName())
              instanceof List<StackTraceElement> oldFrames) {
        int count = Math.min(index + oldFrames.size(), LegacyFrames.MAX_FRAME_COUNT);
        StackTraceElement[] translated = Arrays.copyOf(frames, Math.max(index, count));
        for (int target = index; target < count; target++) {
          translated[target] = oldFrames.get(target - index);
        }
        return translated;
      }
      StackTraceElement frame = frames[index];
      if (LegacyInnerFrames.findOldFrame(
              frame.getClassName(), frame.getMethodName(), frame.getLineNumber())
          instanceof StackTraceElement oldFrame) {
        frames[index] = oldFrame;
      }
    }
    return frames;
  }

  /** A stream operation such as {@code flatMap} would add its frames to those of the consumer. */
  @Override
  public Stream<StackFrame> translateWalk(Stream<StackFrame> frames) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(
            new TranslatedWalk(frames.iterator()), Spliterator.ORDERED | Spliterator.IMMUTABLE),
        /* parallel= */ false);
  }

  private @Nullable List<StackTraceElement> findOldFrames(String method) {
    if (method.equals(REQUEST_ENTRY) && ReplayModes.showsFramesOfRelease02()) {
      return release02Frames;
    }
    return (CallMeter.getContainmentVersion() == 0 ? version0FramesByEntry : framesByEntry)
        .get(method);
  }

  private final class TranslatedWalk implements Iterator<StackFrame> {
    private Iterator<StackFrame> frames;

    TranslatedWalk(Iterator<StackFrame> frames) {
      this.frames = frames;
    }

    @Override
    public boolean hasNext() {
      return frames.hasNext();
    }

    @Override
    public StackFrame next() {
      StackFrame frame = frames.next();
      if (frame instanceof OldFrame) {
        return frame;
      }
      if (!(findOldFrames(getMethod(frame)) instanceof List<StackTraceElement> oldFrames)) {
        return translateInnerFrame(frame);
      }
      frames = oldFrames.stream().<StackFrame>map(OldFrame::new).toList().iterator();
      return frames.next();
    }

    /** A frame without a method has no line number either. */
    private static StackFrame translateInnerFrame(StackFrame frame) {
      try {
        return frame.getClassName().startsWith(PACKAGE_PREFIX)
                && LegacyInnerFrames.findOldFrame(
                        frame.getClassName(), frame.getMethodName(), frame.getLineNumber())
                    instanceof StackTraceElement oldFrame
            ? new OldFrame(oldFrame)
            : frame;
      } catch (UnsupportedOperationException _) {
        return frame;
      }
    }

    /** With {@code DROP_METHOD_INFO}, the innermost frame of an entry's class is that entry. */
    private static String getMethod(StackFrame frame) {
      String prefix = frame.getClassName() + ".";
      if (!prefix.startsWith(PACKAGE_PREFIX)) {
        return "";
      }
      try {
        return prefix + frame.getMethodName();
      } catch (UnsupportedOperationException _) {
        return Stream.of(REQUEST_ENTRY, CONSTRUCTOR_ENTRY)
            .filter(entry -> entry.startsWith(prefix))
            .findFirst()
            .orElse("");
      }
    }
  }

  /** The method's type and bytecode index are unknown. */
  private record OldFrame(StackTraceElement element) implements StackFrame {
    @Override
    public String getClassName() {
      return element.getClassName();
    }

    @Override
    public String getMethodName() {
      return element.getMethodName();
    }

    @Override
    public Class<?> getDeclaringClass() {
      try {
        return Class.forName(getClassName(), /* initialize= */ false, getClass().getClassLoader());
      } catch (ClassNotFoundException _) {
        return MeteredService.class;
      }
    }

    @Override
    public int getByteCodeIndex() {
      return 0;
    }

    @Override
    public @Nullable String getFileName() {
      return element.getFileName();
    }

    @Override
    public int getLineNumber() {
      return element.getLineNumber();
    }

    @Override
    public boolean isNativeMethod() {
      return element.isNativeMethod();
    }

    @Override
    public StackTraceElement toStackTraceElement() {
      return element;
    }

    @Override
    public String toString() {
      return element.toString();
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

  /** Under containment version 0, release 0.3.0 called a jar on the manager's worker thread. */
  private static List<StackTraceElement> createVersion0Frames() {
    List<StackTraceElement> frames =
        createVersion0Call("lambda$execute$2:48", "execute:48 executeWithRetry:37");
    addFrames(frames, "io.cordon.execution.ServiceCall", "executeService:115 invokeService:76");
    String executor = "io.cordon.execution.BatchExecutor";
    addFrames(frames, executor + "$BatchRun", "executeOnce:179 executeRequest:143");
    addFrames(frames, executor, "executeBatch:72");
    String pipeline = "io.cordon.replica.execution.ExecutionPipeline";
    addFrames(frames, pipeline + "$Step", "executeBatch:57");
    addFrames(frames, pipeline + "$Task", "executeSteps:72");
    addFrames(frames, pipeline, "lambda$startTask$1:298");
    addFrames(frames, "io.cordon.manager.WorkerPool", "lambda$submitTask$0:44");
    sampleJdkFrames().stream()
        .filter(frame -> frame.getClassName().contains("Thread"))
        .forEach(frames::add);
    return frames;
  }

  private static List<StackTraceElement> createVersion0ConstructorFrames() {
    List<StackTraceElement> frames =
        createVersion0Call("createInstance:109 lambda$new$0:24", "<init>:24");
    addFrames(
        frames, "io.cordon.manager.ServiceJar", "createService:156 lambda$startServiceLoad$1:134");
    sampleJdkFrames().stream()
        .filter(frame -> frame.getClassName().matches(".*[.](FutureTask|Thread)"))
        .forEach(frames::add);
    return frames;
  }

  private static List<StackTraceElement> createVersion0Call(
      String innerMethods, String outerMethods) {
    List<StackTraceElement> frames = new ArrayList<>();
    addFrames(frames, PACKAGE_PREFIX + "MeteredService", innerMethods);
    sampleJdkFrames().stream()
        .filter(frame -> frame.getClassName().contains("Scoped"))
        .forEach(frames::add);
    addFrames(frames, PACKAGE_PREFIX + "CallMeter", "meterCall:76");
    addFrames(
        frames,
        PACKAGE_PREFIX + "MeteredService",
        "meterAttempt:118 lambda$callJar$0:113 runAttempts:125 callJar:113 " + outerMethods);
    return frames;
  }

  /** Release 0.2.0 called a jar on the manager's worker thread. */
  private static List<StackTraceElement> createRelease02Frames() {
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
      return executor
          .submit(
              () ->
                  ScopedValue.where(ScopedValue.newInstance(), true)
                      .call(() -> List.of(new Exception().getStackTrace())))
          .get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("cannot sample the JDK's frames", e);
    }
  }

  private static void addFrames(List<StackTraceElement> frames, String className, String methods) {
    for (String method : methods.split(" ", -1)) {
      String[] fields = method.split(":", -1);
      frames.add(createFrame(className, fields[0], Integer.parseInt(fields[1])));
    }
  }

  static StackTraceElement createFrame(String className, String methodName, int line) {
    String fileName = className.replaceAll(".*[.]|[$].*", "") + ".java";
    StackTraceElement frame =
        new StackTraceElement("app", null, null, className, methodName, fileName, line);
    // This bit marks a built-in class loader, whose name the element does not print.
    JdkInternals.findVarHandle(StackTraceElement.class, "format", byte.class).set(frame, (byte) 1);
    return frame;
  }
}
