package io.cordon.manager.containment;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;

/** Emits the code that counts what a call of the JDK allocates as steps. */
final class SizeInstrumenter {
  private static final ClassDesc SIZED_CALL = ClassDesc.of(SizedCall.class.getName());
  private static final Set<ClassDesc> COUNTED_RESULT_TYPES =
      Set.of(
          ConstantDescs.CD_String,
          ClassDesc.of("java.math.BigInteger"),
          ClassDesc.of("java.math.BigDecimal"),
          ConstantDescs.CD_byte.arrayType(),
          ConstantDescs.CD_char.arrayType());

  private SizeInstrumenter() {}

  /**
   * Precedes {@code call}, and leaves its arguments on the operand stack. No method of {@link
   * SizedCall} has a parameter of two slots.
   */
  static void countArguments(
      CodeBuilder builder, InvokeInstruction call, SizedCall sizedCall, int firstFreeSlot) {
    List<TypeKind> kinds = call.typeSymbol().parameterList().stream().map(TypeKind::from).toList();
    for (int i = kinds.size() - 1; i >= 0; i--) {
      builder.storeLocal(kinds.get(i), firstFreeSlot + i);
    }
    if (call.opcode() == Opcode.INVOKESTATIC || call.name().equalsString(ConstantDescs.INIT_NAME)) {
      builder.aconst_null();
    } else {
      builder.dup();
    }
    builder.getstatic(SIZED_CALL, sizedCall.name(), SIZED_CALL).swap();
    for (int i = 0; i < 2; i++) {
      if (i < kinds.size() && kinds.get(i) == TypeKind.REFERENCE) {
        builder.aload(firstFreeSlot + i);
      } else {
        builder.aconst_null();
      }
    }
    for (int index : List.of(kinds.indexOf(TypeKind.INT), kinds.lastIndexOf(TypeKind.INT))) {
      if (index >= 0) {
        builder.iload(firstFreeSlot + index);
      } else {
        builder.iconst_0();
      }
    }
    builder.invokevirtual(
        SIZED_CALL,
        "countElements",
        MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;Ljava/lang/Object;Ljava/lang/Object;II)V"));
    for (int i = 0; i < kinds.size(); i++) {
      builder.loadLocal(kinds.get(i), firstFreeSlot + i);
    }
  }

  /** Follows any call of the JDK that may have created its result. */
  static void countResult(CodeBuilder builder, ClassDesc resultType) {
    if (COUNTED_RESULT_TYPES.contains(resultType)) {
      builder
          .dup()
          .invokestatic(
              CallInstrumenter.JDK_CALLS,
              "countResult",
              MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)V"));
    }
  }
}
