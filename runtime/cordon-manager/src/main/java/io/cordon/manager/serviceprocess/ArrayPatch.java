package io.cordon.manager.serviceprocess;

import io.cordon.manager.jdkhooks.JdkHooks;
import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ConstantDescs;
import java.util.regex.Pattern;

/**
 * Limits the size of each array that the JDK's general-purpose packages allocate. The size follows
 * from the call's arguments, so it is the same on every host, unlike the free heap.
 */
final class ArrayPatch {
  private static final Pattern CLASS_NAMES =
      Pattern.compile(
          "java/((io|lang|math|nio|text)/|util/((concurrent(/atomic)?|stream|zip)/)?)[^/]*");

  private static final String INTRINSIC_ANNOTATION =
      "Ljdk/internal/vm/annotation/IntrinsicCandidate;";

  private ArrayPatch() {}

  static void applyPatch(JdkEditor editor) throws IOException {
    editor.patchMatchingClasses(
        CLASS_NAMES,
        ArrayPatch::needsCheck,
        ClassTransform.transformingMethodBodies(ArrayPatch::needsCheck, ArrayPatch::insertCheck));
  }

  /** An initializer runs in another request on each host, and optimized code skips an intrinsic. */
  private static boolean needsCheck(MethodModel method) {
    return !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
        && hasVariableAllocation(method)
        && method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
            .flatMap(attribute -> attribute.annotations().stream())
            .noneMatch(annotation -> annotation.className().equalsString(INTRINSIC_ANNOTATION));
  }

  private static boolean hasVariableAllocation(MethodModel method) {
    if (!(method.code().orElse(null) instanceof CodeAttribute code) || !mayAllocateArray(code)) {
      return false;
    }
    boolean followsConstant = false;
    for (CodeElement element : code) {
      if (getElementBytes(element) > 0 && !followsConstant) {
        return true;
      }
      followsConstant = element instanceof ConstantInstruction;
    }
    return false;
  }

  /** Decoding the instructions of every method would delay the start of the process. */
  private static boolean mayAllocateArray(CodeAttribute code) {
    for (byte value : code.codeArray()) {
      if (value == (byte) Opcode.NEWARRAY.bytecode()
          || value == (byte) Opcode.ANEWARRAY.bytecode()) {
        return true;
      }
    }
    return false;
  }

  private static void insertCheck(CodeBuilder code, CodeElement element) {
    int elementBytes = getElementBytes(element);
    if (elementBytes > 0) {
      JdkEditor.callHook(
          code.dup().loadConstant(elementBytes), JdkHooks.class, "checkArraySize", "(II)V");
    }
    code.with(element);
  }

  /** Returns 0 unless {@code element} allocates an array. */
  private static int getElementBytes(CodeElement element) {
    return switch (element) {
      case NewReferenceArrayInstruction _ -> Integer.BYTES;
      case NewPrimitiveArrayInstruction array ->
          switch (array.typeKind()) {
            case LONG, DOUBLE -> Long.BYTES;
            case INT, FLOAT -> Integer.BYTES;
            case CHAR, SHORT -> Short.BYTES;
            default -> Byte.BYTES;
          };
      default -> 0;
    };
  }
}
