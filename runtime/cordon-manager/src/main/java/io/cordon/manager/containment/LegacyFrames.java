package io.cordon.manager.containment;

import io.cordon.manager.jdkhooks.TraceHooks;
import java.lang.StackWalker.StackFrame;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives Cordon's frames the methods and line numbers of release 0.4.0, whose jars could store them.
 * It decides the results of replays. See journal/bugs/replay-of-stack-traces.md.
 */
public final class LegacyFrames implements TraceHooks.Translator {
  /** The JVM's default limit on the length of a trace. */
  static final int MAX_FRAME_COUNT = 1024;

  /** The JVM must record this many frames, because the translation omits some. */
  public static final int RECORDED_FRAME_COUNT = MAX_FRAME_COUNT + 8;

  private static final String PACKAGE_PREFIX = "io.cordon.manager.";

  /**
   * The columns are today's method, a method that must be above it on the stack, and the method and
   * line number in 0.4.0. The first matching row applies. A row without a line number omits the
   * frame. Unchanged classes need no rows, nor does a failure that always rejects its request.
   */
  private static final String RULE_TABLE =
      """
      CallHandler.answerCall                     |                      |                     | 83
      CallHandler.answerCalls                    |                      |                     | 70
      CallHandler.lambda$readExecution$0         |                      |                     | 137
      CallMeter.meterCall                        |                      |                     | 84
      CallMeter.refuseCall                       |                      |                     | 211
      CallMeter.refuseOutsideInitializer         |                      |                     | 216
      InstancePool.createFirstInstance           | takeSnapshot         |                     | 88
      InstancePool.createFirstInstance           | isolateCall          |                     | 86
      InstancePool.createFirstInstance           |                      |                     | 82
      InstancePool.lambda$createFurtherInstance$0| takeSnapshot         | createFirstInstance | 88
      InstancePool.lambda$createFurtherInstance$0| isolateCall          | createFirstInstance | 86
      InstancePool.lambda$createFurtherInstance$0|                      | createFirstInstance | 82
      InstancePool.createInstance                |                      |                     | 95
      InstancePool.lambda$runInitializers$0      |                      |                     |
      InstancePool.lambda$runWithInstance$0      |                      | lambda$runCall$0    | 53
      InstancePool.runCall                       |                      |                     | 53
      InstancePool.runWithInstance               |                      |                     |
      JdkCaches$RetainingMap.put                 |                      |                     | 65
      MeteredService.callJar                     | callJar              |                     |
      MeteredService.callJar                     |                      |                     | 138
      MeteredService.executeAttempts             |                      |                     | 124
      MeteredService.executeRequest              | executeUnderVersion0 |                     | 76
      MeteredService.executeRequest              | executeAttempts      |                     | 80
      MeteredService.executeRequest              |                      |                     | 81
      MeteredService.executeUnderVersion0        |                      |                     | 89
      MeteredService.lambda$callJar$0            |                      |                     | 139
      MeteredService.lambda$callJar$1            |                      |                     | 139
      MeteredService.lambda$executeAttempts$0    |                      |                     | 124
      MeteredService.lambda$executeRequest$0     |                      |                     | 74
      MeteredService.lambda$executeRequest$1     |                      |                     | 80
      ReflectiveCalls.checkDefaultConstructor    |                      |                     | 55
      ReflectiveCalls.checkMethod                |                      |                     | 35
      ReflectiveCalls.checkOperands              |                      |                     | 88
      ReflectiveCalls.checkTarget                |                      |                     | 43
      ReplayInstances.runCall                    |                      |                     |
      ServiceInstance.<init>                     |                      |                     | 37
      ServiceInstance.callAndRestore             |                      |                     | 73
      ServiceInstance.createService              |                      |                     | 129
      ServiceInstance.initializeClass            | initializeClass      |                     | 135
      ServiceInstance.initializeClass            |                      |                     | 137
      ServiceInstance.isolateCall                |                      |                     | 149
      ServiceInstance.lambda$meterAttempt$0      |                      |                     | 99
      ServiceInstance.lambda$new$0               |                      |                     | 37
      ServiceInstance.lambda$runInitializer$0    |                      |                     | 111
      ServiceInstance.lambda$takeSnapshot$0      |                      |                     | 53
      ServiceInstance.meterAttempt               |                      |                     | 95
      ServiceInstance.meterCall                  |                      |                     | 88
      ServiceInstance.runInitializer             |                      |                     | 111
      ServiceInstance.runObserved                |                      |                     |
      ServiceInstance.takeSnapshot               |                      |                     | 53
      ServiceThreads$Task.run                    |                      |                     | 44
      """;

  private record Rule(String method, String innerMethod, String oldMethod, String oldLine) {}

  private final Map<String, List<Rule>> rulesByMethod =
      RULE_TABLE.lines().map(LegacyFrames::parseRule).collect(Collectors.groupingBy(Rule::method));

  // A new element would print its class loader's name, which the JVM's elements omit.
  private final VarHandle methodNameField =
      JdkInternals.findVarHandle(StackTraceElement.class, "methodName", String.class);
  private final VarHandle lineNumberField =
      JdkInternals.findVarHandle(StackTraceElement.class, "lineNumber", int.class);
  private final Class<?> methodFrameClass = Class.forName("java.lang.StackFrameInfo");
  private final VarHandle frameNameField =
      JdkInternals.findVarHandle(methodFrameClass, "name", String.class);

  private LegacyFrames() throws ClassNotFoundException {}

  /** Translates every stack that this JVM reads from now on. */
  public static void installTranslator() throws ClassNotFoundException {
    TraceHooks.setTranslator(new LegacyFrames());
    // A class whose initializer overflowed a jar's stack would stay unusable.
    var _ = new Exception().getStackTrace();
    StackWalker.getInstance().forEach(_ -> {});
    StackWalker.getInstance(StackWalker.Option.DROP_METHOD_INFO).forEach(_ -> {});
  }

  @Override
  public StackTraceElement[] translateTrace(StackTraceElement[] frames) {
    Set<String> innerMethods = new HashSet<>();
    int count = 0;
    for (int index = 0; index < frames.length && count < MAX_FRAME_COUNT; index++) {
      if (translateFrame(frames[index], innerMethods)) {
        frames[count++] = frames[index];
      }
    }
    return Arrays.copyOf(frames, count);
  }

  @Override
  public Stream<StackFrame> translateWalk(Stream<StackFrame> frames) {
    Set<String> innerMethods = new HashSet<>();
    ClassFrameFilter classFrameFilter = new ClassFrameFilter();
    return frames.filter(
        frame -> {
          if (!frame.getClassName().startsWith(PACKAGE_PREFIX)) {
            return true;
          }
          if (!methodFrameClass.isInstance(frame)) {
            return classFrameFilter.acceptClass(frame.getClassName());
          }
          // The frame caches this element, and reads its line number from it.
          StackTraceElement element = frame.toStackTraceElement();
          boolean isVisible = translateFrame(element, innerMethods);
          frameNameField.set(frame, element.getMethodName());
          return isVisible;
        });
  }

  /**
   * Filters Cordon's frames in one walk with {@code DROP_METHOD_INFO}. No rule can match a frame
   * without a method, so it compares their classes with those of a second, translated walk.
   */
  private static final class ClassFrameFilter {
    private @Nullable Deque<String> remainingClassNames;

    boolean acceptClass(String className) {
      if (remainingClassNames == null) {
        remainingClassNames = StackWalker.getInstance().walk(ClassFrameFilter::listOuterClassNames);
      }
      if (className.equals(remainingClassNames.peek())) {
        remainingClassNames.remove();
        return true;
      }
      // The second walk omits hidden classes, whose names contain a slash.
      return className.contains("/");
    }

    /** Skips the frames above the first walk, which include this filter's. */
    private static Deque<String> listOuterClassNames(Stream<StackFrame> frames) {
      return frames
          .map(StackFrame::getClassName)
          .dropWhile(name -> !name.equals(StackWalker.class.getName()))
          .filter(name -> name.startsWith(PACKAGE_PREFIX))
          .collect(Collectors.toCollection(ArrayDeque::new));
    }
  }

  /** Modifies {@code frame}, and returns false if release 0.4.0 had no such frame. */
  private boolean translateFrame(StackTraceElement frame, Set<String> innerMethods) {
    String className = frame.getClassName();
    if (frame.getClassLoaderName() == null || !className.startsWith(PACKAGE_PREFIX)) {
      return true;
    }
    String methodName = frame.getMethodName();
    String method = className.substring(className.lastIndexOf('.') + 1) + "." + methodName;
    boolean isVisible = true;
    for (Rule rule : rulesByMethod.getOrDefault(method, List.of())) {
      if (rule.innerMethod().isEmpty() || innerMethods.contains(rule.innerMethod())) {
        isVisible = !rule.oldLine().isEmpty();
        if (isVisible) {
          lineNumberField.set(frame, Integer.parseInt(rule.oldLine()));
        }
        if (!rule.oldMethod().isEmpty()) {
          methodNameField.set(frame, rule.oldMethod());
        }
        break;
      }
    }
    innerMethods.add(methodName);
    return isVisible;
  }

  private static Rule parseRule(String row) {
    String[] cells = row.split(" *[|] *", -1);
    return new Rule(cells[0], cells[1], cells[2], cells[3]);
  }
}
