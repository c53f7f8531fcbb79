package io.cordon.manager.serviceprocess;

import io.cordon.manager.jdkhooks.ServiceThread;
import java.io.IOException;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.util.regex.Pattern;

/**
 * Gives the timed waits of {@code java.util.concurrent} a virtual clock. It decides results: a wait
 * returns its remaining time, and can call the jar once for each reading. See
 * journal/bugs/host-reaches-jar.md.
 */
final class TimedWaitPatch {
  private TimedWaitPatch() {}

  static void applyPatch(JdkEditor editor) throws IOException {
    editor.patchMatchingClasses(
        Pattern.compile("java/util/concurrent/.*"),
        TimedWaitPatch::readsClock,
        ClassTransform.transformingMethodBodies(
            TimedWaitPatch::readsClock,
            (code, element) -> {
              if (isClockCall(element)) {
                JdkEditor.callHook(code, ServiceThread.class, "readMonotonicClock", "()J");
              } else {
                code.with(element);
              }
            }));
    advanceClock(editor, "parkNanos[(]J[)]", /* timeoutSlot= */ 0);
    advanceClock(editor, "parkNanos[(]Ljava/lang/Object;J[)]", /* timeoutSlot= */ 1);
  }

  private static void advanceClock(JdkEditor editor, String methodPattern, int timeoutSlot)
      throws IOException {
    editor.patchClass(
        "java/util/concurrent/locks/LockSupport",
        editor.insertAtStart(
            methodPattern,
            code ->
                JdkEditor.callHook(
                    code.lload(timeoutSlot),
                    ServiceThread.class,
                    "advanceMonotonicClock",
                    "(J)V")));
  }

  /** A class's initializer runs in a different request on each host, so it must not count. */
  private static boolean readsClock(MethodModel method) {
    return !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
        && method.code().stream()
            .anyMatch(code -> code.elementStream().anyMatch(TimedWaitPatch::isClockCall));
  }

  private static boolean isClockCall(CodeElement element) {
    return element instanceof InvokeInstruction call
        && call.owner().name().equalsString("java/lang/System")
        && call.name().equalsString("nanoTime");
  }
}
