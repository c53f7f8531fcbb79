package io.cordon.manager.serviceprocess;

import static java.lang.constant.ConstantDescs.CD_char;
import static java.lang.constant.ConstantDescs.CD_int;

import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.jdkhooks.BackportHooks;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives earlier builds of JDK 25 the corrections of 25.0.3 to number formats and calendars. It
 * decides results. See journal/bugs/jdk-builds-differ.md.
 */
final class BackportPatch {
  private static final int REFERENCE_UPDATE = 3;

  /** The local variable of the parameter {@code fixedPoint} of {@code DigitList.set}. */
  private static final int FIXED_POINT_SLOT = 6;

  private BackportPatch() {}

  static void applyPatch(JdkEditor editor) throws IOException {
    if (Runtime.version().feature() != MeteredService.JDK_FEATURE_RELEASE
        || Runtime.version().update() >= REFERENCE_UPDATE) {
      return;
    }
    ClassDesc digitList = ClassDesc.of("java.text.DigitList");
    insertAfterFirst(
        editor,
        "java/text/DigitList",
        "set[(]ZLjava/lang/String;ZZIZ[)]",
        element -> element instanceof LoadInstruction load && load.slot() == FIXED_POINT_SLOT,
        code -> {
          code.aload(0).dup().getfield(digitList, "digits", CD_char.arrayType());
          code.aload(0).getfield(digitList, "count", CD_int);
          JdkEditor.callHook(code, BackportHooks.class, "countSignificantDigits", "([CI)I")
              .putfield(digitList, "count", CD_int);
        });
    insertAfterFirst(
        editor,
        "java/util/GregorianCalendar",
        "roll[(]II[)]",
        element ->
            element instanceof InvokeInstruction call && call.name().equalsString("getHours"),
        code ->
            JdkEditor.callHook(
                code.iload(1).iload(2), BackportHooks.class, "filterEndHour", "(III)I"));
  }

  private static void insertAfterFirst(
      JdkEditor editor,
      String className,
      String methodPattern,
      Predicate<CodeElement> isTarget,
      Consumer<CodeBuilder> insertion)
      throws IOException {
    AtomicBoolean isInserted = new AtomicBoolean();
    editor.patchClass(
        className,
        JdkEditor.transformMethods(
            methodPattern,
            (code, element) -> {
              code.with(element);
              if (isTarget.test(element) && !isInserted.getAndSet(true)) {
                insertion.accept(code);
                editor.recordEdit();
              }
            }));
  }
}
