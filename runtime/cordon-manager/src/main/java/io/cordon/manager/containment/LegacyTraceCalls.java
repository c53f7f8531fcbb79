package io.cordon.manager.containment;

import io.cordon.manager.jdkhooks.TraceHooks;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/** Applies {@link LegacyOuterFrames} to the calls of a jar that bypass the JDK's hooks. */
public final class LegacyTraceCalls {
  private LegacyTraceCalls() {}

  /** The JVM creates the trace of a {@code ThreadInfo} without a method that has a hook. */
  static void emitTranslation(CodeBuilder builder, InvokeInstruction call) {
    if (call.owner().name().equalsString("java/lang/management/ThreadInfo")
        && call.name().equalsString("getStackTrace")) {
      ClassDesc type = call.typeSymbol().returnType();
      builder.invokestatic(
          ClassDesc.of(LegacyTraceCalls.class.getName()),
          "translateThreadInfo",
          MethodTypeDesc.of(type, type));
    }
  }

  public static StackTraceElement[] translateThreadInfo(StackTraceElement[] frames) {
    return TraceHooks.translateTrace(frames);
  }
}
