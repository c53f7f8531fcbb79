package io.cordon.manager.containment;

import io.cordon.api.Service;
import io.cordon.execution.RuleSet;
import java.io.ByteArrayInputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Inserts the calls of {@link CallMeter} into the classes of one jar. The inserted code decides
 * results, so the rules of a released containment version never change.
 */
public final class ClassInstrumenter {
  /** The classes of the manager that instrumented code refers to. */
  public static final Set<String> RUNTIME_CLASS_NAMES =
      Set.of(
          CallMeter.class.getName(),
          JdkCaches.class.getName(),
          JdkCaches.RetainingMap.class.getName(),
          JdkCalls.class.getName(),
          LegacyTraceCalls.class.getName(),
          ReflectiveCalls.class.getName(),
          SizedCall.class.getName());

  private static final ClassDesc METER = ClassDesc.of(CallMeter.class.getName());

  private final ClassFile classFile;
  private final CallInstrumenter calls;
  private final int containmentVersion;
  private final RuleSet ruleSet;

  /**
   * @param entries the jar's entries by name
   */
  public ClassInstrumenter(Map<String, byte[]> entries, int containmentVersion, RuleSet ruleSet) {
    this.ruleSet = ruleSet;
    this.containmentVersion = containmentVersion;
    calls = new CallInstrumenter(entries, containmentVersion);
    // Stack maps need superclasses. A class that the jar lacks must fail only when it is reached.
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing(
                type ->
                    entries.get(getInternalName(type) + ".class") instanceof byte[] bytes
                        ? new ByteArrayInputStream(bytes)
                        : null)
            .orElse(ClassHierarchyResolver.ofClassLoading(Service.class.getClassLoader()))
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object));
    classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
  }

  /** Returns the sorted names of the classes with an initializer or a mutable static field. */
  public static List<String> listStatefulClasses(Map<String, byte[]> entries) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getKey().endsWith(".class") && isStateful(entry.getValue()))
        .map(entry -> entry.getKey().replaceFirst("[.]class$", "").replace('/', '.'))
        .sorted()
        .toList();
  }

  private static boolean isStateful(byte[] bytes) {
    try {
      ClassModel model = ClassFile.of().parse(bytes);
      return model.methods().stream()
              .anyMatch(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
          || model.fields().stream()
              .map(FieldModel::flags)
              .anyMatch(flags -> flags.has(AccessFlag.STATIC) && !flags.has(AccessFlag.FINAL));
    } catch (IllegalArgumentException _) {
      // The class cannot be loaded either.
      return false;
    }
  }

  public byte[] instrumentClass(byte[] bytes) {
    return CallMeter.runUnmetered(() -> transformClass(bytes));
  }

  private byte[] transformClass(byte[] bytes) {
    ClassModel model = classFile.parse(bytes);
    ClassTransform metering =
        ClassTransform.transformingMethods(
            (method, element) -> {
              if (element instanceof CodeAttribute code) {
                method.withCode(builder -> instrumentCode(builder, code));
              } else {
                method.with(element);
              }
            });
    return classFile.transformClass(
        containmentVersion == 0
            ? model
            : ReferenceBridges.addBridges(classFile, model, containmentVersion),
        ruleSet == RuleSet.RELEASE_0_3
            ? metering
            : metering
                .andThen(CacheInstrumenter.createTransform(ruleSet == RuleSet.RELEASE_0_4))
                .andThen(HashInstrumenter.addMembers(model)));
  }

  private void instrumentCode(CodeBuilder builder, CodeAttribute code) {
    MethodModel method = code.parent().orElseThrow();
    ClassModel model = method.parent().orElseThrow();
    String superclass = model.superclass().orElseThrow().asInternalName();
    FrameInstrumenter frame = new FrameInstrumenter(builder, code, containmentVersion);
    frame.emitEntry();
    if (ruleSet != RuleSet.RELEASE_0_3
        && method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
      HashInstrumenter.assignHash(builder, model);
    }
    Set<Label> earlierLabels = new HashSet<>();
    for (CodeElement element : code) {
      switch (element) {
        case LabelTarget target -> earlierLabels.add(target.label());
        case BranchInstruction branch when earlierLabels.contains(branch.target()) ->
            countStep(builder);
        case TableSwitchInstruction _, LookupSwitchInstruction _ -> countStep(builder);
        case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
            callMeter(builder.dup(), "countSteps", "(I)V");
        case NewMultiArrayInstruction array when containmentVersion > 0 ->
            countDimensions(builder, array.dimensions(), frame.getFirstFreeSlot());
        case ReturnInstruction _ -> frame.emitExit();
        default -> {}
      }
      switch (element) {
        case InvokeInstruction call when ruleSet == RuleSet.RELEASE_0_3 -> {
          calls.emitCall(builder, call, superclass, frame.getFirstFreeSlot());
          LegacyTraceCalls.emitTranslation(builder, call);
        }
        case InvokeInstruction call ->
            calls.emitCall(builder, call, superclass, frame.getFirstFreeSlot());
        case InvokeDynamicInstruction call -> calls.emitDynamicCall(builder, call);
        case ExceptionCatch entry -> builder.with(frame.redirectHandler(entry));
        default -> builder.with(element);
      }
    }
    frame.emitHandlers();
  }

  /** Counts the elements for the lengths on the operand stack, and leaves the lengths there. */
  private static void countDimensions(CodeBuilder builder, int dimensionCount, int firstSlot) {
    for (int i = dimensionCount - 1; i >= 0; i--) {
      builder.istore(firstSlot + i);
    }
    builder.iconst_1();
    for (int i = 0; i < dimensionCount; i++) {
      callMeter(builder.iload(firstSlot + i).dup_x1(), "countDimension", "(II)I");
    }
    builder.pop();
  }

  static void countStep(CodeBuilder builder) {
    callMeter(builder.iconst_1(), "countSteps", "(I)V");
  }

  static void callMeter(CodeBuilder builder, String methodName, String descriptor) {
    builder.invokestatic(METER, methodName, MethodTypeDesc.ofDescriptor(descriptor));
  }

  static String getInternalName(ClassDesc type) {
    String descriptor = type.descriptorString();
    return descriptor.substring(1, descriptor.length() - 1);
  }
}
