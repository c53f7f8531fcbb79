package io.cordon.manager.containment;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Applies the rules for direct calls to the JDK methods that a jar calls through reflection. */
public final class ReflectiveCalls {
  private record Rules(
      boolean isForbiddenInVersion1,
      boolean isForbiddenInVersion2,
      boolean isForbiddenInVersion3,
      boolean isPlatformMath,
      @Nullable SizedCall sizedCall) {
    static final Rules NONE = new Rules(false, false, false, false, null);
  }

  /** Matching a name allocates kilobytes. Only the JDK's methods are keys, which bounds this. */
  private static final Map<Executable, Rules> RULES_BY_TARGET = new ConcurrentHashMap<>();

  private static final Object[] NO_ARGUMENTS = {};

  private ReflectiveCalls() {}

  /** Precedes {@link Method#invoke}, and returns the method to invoke. */
  public static Method checkMethod(
      Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments)
      throws NoSuchMethodException {
    checkTarget(method, receiver, arguments);
    return isPlatformMath(method) ? findStrictMethod(method) : method;
  }

  /** Precedes {@link Constructor#newInstance}. */
  public static void checkTarget(
      Executable target, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
    if (isForbidden(target)) {
      CallMeter.refuseCall(target.toString());
    }
    @Nullable Object[] values = arguments == null ? NO_ARGUMENTS : arguments;
    if (values.length == target.getParameterCount()
        && findSizedCall(target) instanceof SizedCall sizedCall) {
      sizedCall.countBoxedArguments(receiver, values);
    }
  }

  /** Precedes {@code Class.newInstance}. */
  public static void checkDefaultConstructor(Class<?> type) {
    if (CallInstrumenter.isForbidden(getInternalName(type) + ".<init>()V", 1)) {
      CallMeter.refuseCall("the constructor of " + type.getName());
    }
  }

  /**
   * Follows a lookup. Libraries look up methods that they never call, so only a call is refused.
   */
  public static MethodHandle checkHandle(MethodHandle handle) throws ReflectiveOperationException {
    Executable target;
    try {
      target = MethodHandles.reflectAs(Executable.class, handle);
    } catch (IllegalArgumentException _) {
      // The handle is an invoker, such as that of MethodHandle.invoke, and names no method.
      return handle;
    }
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    if (isForbidden(target) || findSizedCall(target) != null) {
      MethodHandle check =
          lookup
              .unreflect(
                  ReflectiveCalls.class.getDeclaredMethod(
                      "checkOperands", Executable.class, Object[].class))
              .bindTo(target)
              .asCollector(Object[].class, handle.type().parameterCount())
              .asType(handle.type().changeReturnType(void.class));
      return MethodHandles.foldArguments(handle, check).withVarargs(handle.isVarargsCollector());
    }
    return isPlatformMath(target) ? lookup.unreflect(findStrictMethod(target)) : handle;
  }

  /** Precedes the call of a handle. {@code operands} starts with the receiver, if there is one. */
  static void checkOperands(Executable target, Object[] operands) {
    int receiverCount = operands.length - target.getParameterCount();
    checkTarget(
        target,
        receiverCount == 0 ? null : operands[0],
        Arrays.copyOfRange(operands, receiverCount, operands.length));
  }

  private static boolean isForbidden(Executable target) {
    Rules rules = getRules(target);
    return switch (CallMeter.getContainmentVersion()) {
      case 0, 1 -> rules.isForbiddenInVersion1();
      case 2 -> rules.isForbiddenInVersion2();
      default -> rules.isForbiddenInVersion3();
    };
  }

  private static @Nullable SizedCall findSizedCall(Executable target) {
    return getRules(target).sizedCall() instanceof SizedCall call
            && call.isCountedIn(CallMeter.getContainmentVersion())
        ? call
        : null;
  }

  private static Rules getRules(Executable target) {
    return target.getDeclaringClass().getName().startsWith("java.")
        ? RULES_BY_TARGET.computeIfAbsent(target, ReflectiveCalls::matchRules)
        : Rules.NONE;
  }

  private static Rules matchRules(Executable target) {
    String method = describeJdkMethod(target);
    return new Rules(
        CallInstrumenter.isForbidden(method, 1),
        CallInstrumenter.isForbidden(method, 2),
        CallInstrumenter.isForbidden(method, 3),
        CallInstrumenter.isPlatformMath(
            getInternalName(target.getDeclaringClass()), target.getName()),
        SizedCall.findByMethod(method, /* containmentVersion= */ Integer.MAX_VALUE));
  }

  private static String describeJdkMethod(Executable target) {
    String name = target instanceof Method ? target.getName() : "<init>";
    Class<?> returnType = target instanceof Method method ? method.getReturnType() : void.class;
    return getInternalName(target.getDeclaringClass())
        + "."
        + name
        + MethodType.methodType(returnType, target.getParameterTypes()).descriptorString();
  }

  private static boolean isPlatformMath(Executable target) {
    return getRules(target).isPlatformMath();
  }

  private static Method findStrictMethod(Executable target) throws NoSuchMethodException {
    return StrictMath.class.getMethod(target.getName(), target.getParameterTypes());
  }

  private static String getInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
