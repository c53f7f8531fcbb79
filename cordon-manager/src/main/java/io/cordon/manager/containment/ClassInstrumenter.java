package io.cordon.manager.containment;

import io.cordon.api.Service;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the calls of {@link CallMeter} into the classes of one jar, and replaces {@link Math}
 * with {@link StrictMath}.
 */
public final class ClassInstrumenter {
  private static final ClassDesc METER = ClassDesc.of(CallMeter.class.getName());
  private static final MethodTypeDesc TAKES_INT =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_int);
  private static final MethodTypeDesc TAKES_STRING =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String);

  private static final ClassDesc STRICT_MATH = ClassDesc.of(StrictMath.class.getName());

  /** The functions of {@link Math} whose results vary with the processor and the compiler. */
  private static final Pattern APPROXIMATE_FUNCTIONS =
      Pattern.compile("a?(sin|cos|tan)h?|atan2|exp(m1)?|log(10|1p)?|cbrt|pow|hypot");

  private final ClassFile classFile;

  /** {@code resources} gives the jar's entry of a name, or null. */
  public ClassInstrumenter(Function<String, @Nullable InputStream> resources) {
    // Stack maps need superclasses. A class that the jar lacks must fail only when it is reached.
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing(
                type -> resources.apply(getInternalName(type) + ".class"))
            .orElse(ClassHierarchyResolver.ofClassLoading(Service.class.getClassLoader()))
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object));
    classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
  }

  public byte[] instrumentClass(byte[] bytes) {
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethods(
            (method, element) -> {
              if (element instanceof CodeModel code) {
                method.withCode(builder -> instrumentCode(builder, code));
              } else {
                method.with(element);
              }
            }));
  }

  private static void instrumentCode(CodeBuilder builder, CodeModel code) {
    MethodModel method = code.parent().orElseThrow();
    boolean initializer = method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    if (initializer) {
      builder.invokestatic(METER, "enterInitializer", ConstantDescs.MTD_void);
    } else {
      countStep(builder);
    }
    Set<Label> earlierLabels = new HashSet<>();
    for (CodeElement element : code) {
      switch (element) {
        case LabelTarget target -> earlierLabels.add(target.label());
        case BranchInstruction branch when earlierLabels.contains(branch.target()) ->
            countStep(builder);
        case TableSwitchInstruction _, LookupSwitchInstruction _ -> countStep(builder);
        case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
            builder.dup().invokestatic(METER, "countSteps", TAKES_INT);
        case ReturnInstruction _ when initializer ->
            builder.invokestatic(METER, "exitInitializer", ConstantDescs.MTD_void);
        case InvokeInstruction call ->
            refuseIfForbidden(
                builder,
                call.owner().asInternalName(),
                call.name().stringValue(),
                call.type().stringValue());
        case InvokeDynamicInstruction call -> checkMethodReferences(builder, call);
        default -> {}
      }
      if (element instanceof InvokeInstruction call && isPlatformMath(call)) {
        builder.invokestatic(STRICT_MATH, call.name().stringValue(), call.typeSymbol());
      } else {
        builder.with(element);
      }
    }
  }

  private static boolean isPlatformMath(InvokeInstruction call) {
    return call.owner().name().equalsString("java/lang/Math")
        && APPROXIMATE_FUNCTIONS.matcher(call.name().stringValue()).matches();
  }

  private static void countStep(CodeBuilder builder) {
    builder.iconst_1().invokestatic(METER, "countSteps", TAKES_INT);
  }

  private static void checkMethodReferences(CodeBuilder builder, InvokeDynamicInstruction call) {
    for (ConstantDesc argument : call.bootstrapArgs()) {
      if (argument instanceof DirectMethodHandleDesc handle) {
        refuseIfForbidden(
            builder,
            getInternalName(handle.owner()),
            handle.methodName(),
            handle.lookupDescriptor());
      }
    }
  }

  private static void refuseIfForbidden(
      CodeBuilder builder, String owner, String name, String descriptor) {
    if (ForbiddenCalls.isForbidden(owner, name, descriptor)) {
      builder
          .loadConstant(owner.replace('/', '.') + "." + name)
          .invokestatic(METER, "refuseCall", TAKES_STRING);
    }
  }

  private static String getInternalName(ClassDesc type) {
    String descriptor = type.descriptorString();
    return descriptor.substring(1, descriptor.length() - 1);
  }
}
