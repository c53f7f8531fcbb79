package io.cordon.manager.jdkhooks;

import java.lang.reflect.Executable;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The methods that the patched classes of the JDK call. They run before the JVM can link a lambda
 * or a string concatenation, and only the class files of this package are copied into the patch.
 */
public final class JdkHooks implements Comparator<Executable> {
  public static final String HASH_FIELD_NAME = "cordon$hash";

  /** A returned string of this length exceeds the step limit too. It decides results. */
  private static final int MAX_BUFFER_LENGTH = 64 << 20;

  /** The size of a buffer of {@link #MAX_BUFFER_LENGTH} characters. It decides results. */
  private static final int MAX_ARRAY_BYTES = 2 * MAX_BUFFER_LENGTH;

  private static volatile @Nullable Runnable oversizeHandler;
  private static volatile @Nullable Runnable arrayHandler;

  private JdkHooks() {}

  /** {@code handler} runs before a buffer exceeds {@link #MAX_BUFFER_LENGTH}, and may throw. */
  public static void setOversizeHandler(Runnable handler) {
    oversizeHandler = handler;
  }

  /** {@code handler} runs before an array exceeds {@link #MAX_ARRAY_BYTES}, and may throw. */
  public static void setArrayHandler(Runnable handler) {
    arrayHandler = handler;
  }

  public static void checkArraySize(int length, int elementBytes) {
    if ((long) length * elementBytes > MAX_ARRAY_BYTES
        && arrayHandler instanceof Runnable handler) {
      handler.run();
    }
  }

  /** A negative {@code length} has overflowed. */
  public static void checkLength(int length) {
    if ((length < 0 || length > MAX_BUFFER_LENGTH) && oversizeHandler instanceof Runnable handler) {
      handler.run();
    }
  }

  /**
   * Returns the growth to prefer. No spare capacity extends beyond the limit, so only the required
   * length decides whether a buffer exceeds it, whatever the JDK's growth policy.
   */
  public static int limitGrowth(int oldLength, int minGrowth, int preferredGrowth) {
    checkLength(oldLength + minGrowth);
    return oldLength < MAX_BUFFER_LENGTH
        ? Math.min(preferredGrowth, MAX_BUFFER_LENGTH - oldLength)
        : preferredGrowth;
  }

  public static int hashEnum(Enum<?> constant) {
    return constant.name().hashCode();
  }

  /** The name of a hidden class or a proxy class depends on the JVM's history. */
  public static int hashClass(Class<?> type) {
    if (type.isArray()) {
      return hashClass(type.getComponentType()) + 1;
    }
    return type.isHidden() || type.getSuperclass() == Proxy.class ? 1 : type.getName().hashCode();
  }

  /** The JVM lists methods in the order of their names' addresses. */
  public static void sortExecutables(Executable[] executables) {
    Arrays.sort(executables, new JdkHooks());
  }

  /** Returns {@code members} without the field or the method that holds an object's hash. */
  public static Member[] hideAddedMember(Member[] members) {
    for (int index = 0; index < members.length; index++) {
      if (isAddedMember(members[index])) {
        Member[] visible = Arrays.copyOf(members, members.length - 1);
        System.arraycopy(members, index + 1, visible, index, visible.length - index);
        return visible;
      }
    }
    return members;
  }

  private static boolean isAddedMember(Member member) {
    return member.isSynthetic()
        && (member instanceof Method method
            ? method.getName().equals("hashCode") && !method.isBridge()
            : member.getName().equals(HASH_FIELD_NAME));
  }

  @Override
  public int compare(Executable first, Executable second) {
    int nameOrder = first.getName().compareTo(second.getName());
    return nameOrder != 0 ? nameOrder : formatTypes(first).compareTo(formatTypes(second));
  }

  private static StringBuilder formatTypes(Executable executable) {
    StringBuilder types = new StringBuilder();
    for (Class<?> type : executable.getParameterTypes()) {
      types.append(type.getName()).append(';');
    }
    return executable instanceof Method method
        ? types.append(method.getReturnType().getName())
        : types;
  }
}
