package io.cordon.manager.containment;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Map;
import java.util.regex.Pattern;

/** Refuses, replaces or meters the calls that a jar makes to the JDK. */
final class CallInstrumenter {
  static final ClassDesc JDK_CALLS = ClassDesc.of(JdkCalls.class.getName());
  private static final ClassDesc REFLECTIVE_CALLS = ClassDesc.of(ReflectiveCalls.class.getName());
  private static final ClassDesc STRICT_MATH = ClassDesc.of(StrictMath.class.getName());
  private static final MethodTypeDesc TAKES_CALENDAR =
      MethodTypeDesc.ofDescriptor("(Ljava/util/Calendar;)V");
  private static final MethodTypeDesc MAPS_STREAM =
      MethodTypeDesc.ofDescriptor("(Ljava/util/stream/BaseStream;)Ljava/util/stream/BaseStream;");

  /** The functions of {@link Math} whose results vary with the processor and the compiler. */
  private static final Pattern APPROXIMATE_FUNCTIONS =
      Pattern.compile("a?(sin|cos|tan)h?|atan2|exp(m1)?|log(10|1p)?|cbrt|pow|hypot");

  private static final Pattern CURRENT_CALENDARS =
      Pattern.compile(
          "java/util/((Gregorian)?Calendar.getInstance|GregorianCalendar.<init>)[(](?!I).*");

  /** The methods that create a stream, or add elements to one. */
  private static final Pattern STREAM_SOURCES =
      Pattern.compile(
          "(?!java/util/stream/\\w*Stream[.](?!of|range|iterate|generate|flatMap|mapMulti|gather))"
              + "java/.*[)]Ljava/util/stream/(Int|Long|Double)?Stream;");

  private static final Pattern FLAT_MAPS =
      Pattern.compile("java/util/stream/\\w*Stream[.]flatMap.*");

  /** The array of a buffer already exists, and loops ask for it repeatedly. */
  private static final Pattern RESULT_CREATORS =
      Pattern.compile("java/(?!nio/\\w+Buffer[.]array[(]).*");

  private static final Pattern HANDLE_LOOKUPS =
      Pattern.compile(
          "java/lang/invoke/MethodHandles[$]Lookup[.](find|unreflect)(Static|Virtual|Special|Constructor)?");

  /** The methods of {@link JdkCalls}, by the method that they replace. */
  private static final Map<String, String> REPLACEMENTS =
      Map.of(
          "java/lang/System.currentTimeMillis()J",
          "readClock",
          "java/lang/System.nanoTime()J",
          "readClock",
          "java/lang/System.getenv(Ljava/lang/String;)Ljava/lang/String;",
          "readEnvironment",
          "java/lang/System.getenv()Ljava/util/Map;",
          "readEnvironment",
          "java/lang/Runtime.availableProcessors()I",
          "countProcessors",
          "java/lang/Thread.getId()J",
          "getThreadId",
          "java/lang/Thread.threadId()J",
          "getThreadId");

  private final MethodOwners owners;
  private final int containmentVersion;

  CallInstrumenter(Map<String, byte[]> entries, int containmentVersion) {
    owners = new MethodOwners(entries);
    this.containmentVersion = containmentVersion;
  }

  /** {@code superclass} is that of the calling class, as an internal name. */
  void emitCall(CodeBuilder builder, InvokeInstruction call, String superclass, int firstFreeSlot) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    String descriptor = call.type().stringValue();
    if (isPlatformMath(owner, name)) {
      builder.invokestatic(STRICT_MATH, name, call.typeSymbol());
    } else if (containmentVersion == 0 || !emitReplacement(builder, call, superclass)) {
      refuseIfForbidden(builder, owner, name, descriptor);
      if (containmentVersion == 0) {
        builder.with(call);
      } else {
        String method = resolveMethod(owner, name, descriptor);
        if (SizedCall.findByMethod(method, containmentVersion) instanceof SizedCall sizedCall) {
          SizeInstrumenter.countArguments(builder, call, sizedCall, firstFreeSlot);
        }
        emitMeteredCall(builder, call, owner + "." + name, method);
      }
    }
  }

  /**
   * {@code target} is the owner and name in {@code call}; {@code method} is the resolved method.
   */
  private static void emitMeteredCall(
      CodeBuilder builder, InvokeInstruction call, String target, String method) {
    if (FLAT_MAPS.matcher(target).matches()) {
      ClassDesc mapperType = call.typeSymbol().parameterType(0);
      builder.invokestatic(JDK_CALLS, "meterMapper", MethodTypeDesc.of(mapperType, mapperType));
    }
    checkReflectiveTarget(builder, target);
    builder.with(call);
    if (STREAM_SOURCES.matcher(method).matches()) {
      builder
          .invokestatic(JDK_CALLS, "meterStream", MAPS_STREAM)
          .checkcast(call.typeSymbol().returnType());
    } else if (HANDLE_LOOKUPS.matcher(target).matches()) {
      callReflectiveCheck(
          builder,
          "checkHandle",
          "(Ljava/lang/invoke/MethodHandle;)Ljava/lang/invoke/MethodHandle;");
    } else if (call.name().equalsString("clone")) {
      SizeInstrumenter.countResult(builder, call.owner().asSymbol());
    } else if (RESULT_CREATORS.matcher(method).matches()) {
      SizeInstrumenter.countResult(builder, call.typeSymbol().returnType());
    }
  }

  /**
   * Reflection checks its caller's access, so the call stays in the jar's class. The check takes
   * copies of its operands.
   */
  private static void checkReflectiveTarget(CodeBuilder builder, String target) {
    switch (target) {
      case "java/lang/reflect/Method.invoke" ->
          callReflectiveCheck(
                  builder.dup2_x1(),
                  "checkMethod",
                  "(Ljava/lang/reflect/Method;Ljava/lang/Object;[Ljava/lang/Object;)Ljava/lang/reflect/Method;")
              .dup_x2()
              .pop();
      case "java/lang/reflect/Constructor.newInstance" ->
          callReflectiveCheck(
              builder.dup2().aconst_null().swap(),
              "checkTarget",
              "(Ljava/lang/reflect/Executable;Ljava/lang/Object;[Ljava/lang/Object;)V");
      case "java/lang/Class.newInstance" ->
          callReflectiveCheck(builder.dup(), "checkDefaultConstructor", "(Ljava/lang/Class;)V");
      default -> {}
    }
  }

  private static CodeBuilder callReflectiveCheck(
      CodeBuilder builder, String name, String descriptor) {
    return builder.invokestatic(REFLECTIVE_CALLS, name, MethodTypeDesc.ofDescriptor(descriptor));
  }

  /** Applies the rules for calls to the method references among the bootstrap arguments. */
  void emitDynamicCall(CodeBuilder builder, InvokeDynamicInstruction call) {
    String bootstrapOwner = ClassInstrumenter.getInternalName(call.bootstrapMethod().owner());
    // The JVM runs a bootstrap method once, and keeps its result where no snapshot restores it.
    if (containmentVersion > 1 && !bootstrapOwner.startsWith("java/")) {
      builder.loadConstant("a bootstrap method of " + bootstrapOwner.replace('/', '.'));
      ClassInstrumenter.callMeter(builder, "refuseCall", "(Ljava/lang/String;)V");
    }
    ConstantDesc[] arguments = call.bootstrapArgs().toArray(ConstantDesc[]::new);
    boolean replaced = false;
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i] instanceof DirectMethodHandleDesc handle) {
        String owner = ClassInstrumenter.getInternalName(handle.owner());
        refuseIfForbidden(builder, owner, handle.methodName(), handle.lookupDescriptor());
        if (containmentVersion > 0 && isPlatformMath(owner, handle.methodName())) {
          arguments[i] =
              MethodHandleDesc.of(
                  handle.kind(), STRICT_MATH, handle.methodName(), handle.lookupDescriptor());
          replaced = true;
        }
      }
    }
    if (replaced) {
      builder.invokedynamic(
          DynamicCallSiteDesc.of(
              call.bootstrapMethod(), call.name().stringValue(), call.typeSymbol(), arguments));
    } else {
      builder.with(call);
    }
    if (containmentVersion > 0) {
      SizeInstrumenter.countResult(builder, call.typeSymbol().returnType());
    }
  }

  /** Returns false, and emits nothing, if {@code call} has no replacement. */
  private boolean emitReplacement(CodeBuilder builder, InvokeInstruction call, String superclass) {
    String owner = call.owner().asInternalName();
    String method = resolveMethod(owner, call.name().stringValue(), call.type().stringValue());
    if (REPLACEMENTS.get(method) instanceof String replacement) {
      builder.invokestatic(
          JDK_CALLS,
          replacement,
          call.opcode() == Opcode.INVOKESTATIC
              ? call.typeSymbol()
              : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
      return true;
    }
    // The constructor of a superclass leaves no calendar on the operand stack.
    if (CURRENT_CALENDARS.matcher(method).matches() && !owner.equals(superclass)) {
      builder.with(call).dup().invokestatic(JDK_CALLS, "resetCalendar", TAKES_CALENDAR);
      return true;
    }
    return false;
  }

  private void refuseIfForbidden(
      CodeBuilder builder, String owner, String name, String descriptor) {
    if (isForbidden(resolveMethod(owner, name, descriptor), containmentVersion)) {
      builder.loadConstant(owner.replace('/', '.') + "." + name);
      ClassInstrumenter.callMeter(builder, "refuseCall", "(Ljava/lang/String;)V");
    }
  }

  private String resolveMethod(String owner, String name, String descriptor) {
    String resolved =
        containmentVersion == 0 ? owner : owners.resolveOwner(owner, name, descriptor);
    return resolved + "." + name + descriptor;
  }

  static boolean isForbidden(String method, int containmentVersion) {
    return ForbiddenCalls.isForbidden(method, containmentVersion)
        || (containmentVersion > 0 && CURRENT_CALENDARS.matcher(method).matches());
  }

  static boolean isPlatformMath(String owner, String name) {
    return owner.equals("java/lang/Math") && APPROXIMATE_FUNCTIONS.matcher(name).matches();
  }
}
