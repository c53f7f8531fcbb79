package io.cordon.manager.containment;

import static io.cordon.manager.containment.ClassInstrumenter.callMeter;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Reports the entry, the exits and the exception handlers of one method to {@link CallMeter}. A
 * frame keeps its depth in an added local variable, from which a handler restores the meter's.
 */
final class FrameInstrumenter {
  private record Handler(Label target, ClassDesc catchType) {}

  private final CodeBuilder builder;
  private final MethodModel method;
  private final boolean isInitializer;
  private final boolean tracksFrames;
  private final boolean usesMonitors;
  private final int depthSlot;
  private final Label bodyStart;
  private final Map<Handler, Label> prologuesByHandler = new LinkedHashMap<>();

  FrameInstrumenter(CodeBuilder builder, CodeAttribute code, int containmentVersion) {
    this.builder = builder;
    method = code.parent().orElseThrow();
    isInitializer = method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    tracksFrames = containmentVersion > 0;
    usesMonitors = code.elementStream().anyMatch(MonitorInstruction.class::isInstance);
    depthSlot = code.maxLocals();
    bodyStart = builder.newLabel();
  }

  int getFirstFreeSlot() {
    return depthSlot + 1;
  }

  void emitEntry() {
    if (isInitializer) {
      callMeter(builder, "enterInitializer", "()V");
      builder.iconst_0().istore(depthSlot);
    } else if (tracksFrames) {
      callMeter(builder, "enterMethod", "()I");
      builder.istore(depthSlot);
    } else {
      ClassInstrumenter.countStep(builder);
    }
    builder.labelBinding(bodyStart);
  }

  void emitExit() {
    if (isInitializer) {
      callMeter(builder, "exitInitializer", "()V");
    } else if (tracksFrames) {
      callMeter(builder.iload(depthSlot), "exitMethod", "(I)V");
    }
  }

  /** Returns {@code entry} with its handler's prologue as the target. */
  ExceptionCatch redirectHandler(ExceptionCatch entry) {
    // The JVM compiles no method that can throw before it releases a monitor.
    if (!tracksFrames || (usesMonitors && entry.catchType().isEmpty())) {
      return entry;
    }
    Handler handler =
        new Handler(
            entry.handler(),
            entry.catchType().map(ClassEntry::asSymbol).orElse(ConstantDescs.CD_Throwable));
    Label prologue = prologuesByHandler.computeIfAbsent(handler, _ -> builder.newLabel());
    return ExceptionCatch.of(prologue, entry.tryStart(), entry.tryEnd(), entry.catchType());
  }

  /** Follows the method's last instruction. */
  void emitHandlers() {
    prologuesByHandler.forEach(
        (handler, prologue) -> {
          builder.labelBinding(prologue).iload(depthSlot);
          callMeter(builder, "enterHandler", "(Ljava/lang/Throwable;I)Ljava/lang/Throwable;");
          builder.checkcast(handler.catchType()).goto_(handler.target());
        });
    if (isInitializer && tracksFrames) {
      Label bodyEnd = builder.newBoundLabel();
      String className = method.parent().orElseThrow().thisClass().asInternalName();
      builder.loadConstant(className.replace('/', '.'));
      callMeter(
          builder,
          "failInitializer",
          "(Ljava/lang/Throwable;Ljava/lang/String;)Ljava/lang/Throwable;");
      builder.athrow().exceptionCatchAll(bodyStart, bodyEnd, bodyEnd);
    }
  }
}
