package io.cordon.manager.containment;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;

/** Applies the rules for direct calls to the JDK methods that a jar calls through reflection. */
public final class ReflectiveCalls {
  private ReflectiveCalls() {}

  /** Precedes {@link Method#invoke}, and returns the method to invoke. */
  public static Method checkMethod(Method method) throws NoSuchMethodException {
    checkTarget(method);
    return isPlatformMath(method) ? findStrictMethod(method) : method;
  }

  /** Precedes {@link Constructor#newInstance}. */
  public static void checkTarget(Executable target) {
    if (isForbidden(target)) {
      CallMeter.refuseCall(target.toString());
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
    if (isForbidden(target)) {
      return MethodHandles.foldArguments(
          handle,
          lookup
              .unreflect(CallMeter.class.getMethod("refuseCall", String.class))
              .bindTo(target.toString()));
    }
    return isPlatformMath(target) ? lookup.unreflect(findStrictMethod(target)) : handle;
  }

  private static boolean isForbidden(Executable target) {
    if (!target.getDeclaringClass().getName().startsWith("java.")) {
      return false;
    }
    String name = target instanceof Method ? target.getName() : "<init>";
    Class<?> returnType = target instanceof Method method ? method.getReturnType() : void.class;
    return CallInstrumenter.isForbidden(
        getInternalName(target.getDeclaringClass())
            + "."
            + name
            + MethodType.methodType(returnType, target.getParameterTypes()).descriptorString(),
        1);
  }

  private static boolean isPlatformMath(Executable target) {
    return CallInstrumenter.isPlatformMath(
        getInternalName(target.getDeclaringClass()), target.getName());
  }

  private static Method findStrictMethod(Executable target) throws NoSuchMethodException {
    return StrictMath.class.getMethod(target.getName(), target.getParameterTypes());
  }

  private static String getInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
