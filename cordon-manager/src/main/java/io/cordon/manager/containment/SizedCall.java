package io.cordon.manager.containment;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The JDK methods that can allocate far more than the size of their arguments. Their elements are
 * counted as steps before the call, whether it is direct or uses a reference, reflection or a
 * handle.
 */
public enum SizedCall {
  /** The last int argument is the number of elements. */
  ALLOCATION(
      "java/(lang/String(Builder|Buffer).repeat(?=[(]I)|nio/\\w+Buffer.allocate(Direct)?|util/Arrays.copyOf"
          + "|util/\\w+.new\\w*Hash(Map|Set)|lang/reflect/Array.newInstance)[(].*"
          + "|java/(lang/String(Builder|Buffer)|io/(ByteArrayOutputStream|(String|CharArray)Writer)"
          + "|util/(Array(List|Deque)|\\w*Hash(Map|Set|table)|PriorityQueue|Vector)).<init>[(]IF?[)]V"),
  /** The list takes no memory, but one JDK call that copies it would fill the heap. */
  ELEMENT_REPETITION("java/util/Collections.nCopies[(].*"),
  RANGE_COPY("java/util/Arrays.copyOfRange[(].*"),
  TEXT_REPETITION(
      "java/lang/String(.repeat[(]|(Builder|Buffer).repeat[(]Ljava/lang/CharSequence;)I[)].*"),
  TEXT_REPLACEMENT("java/lang/String.replace[(]Ljava/lang/CharSequence;.*"),
  RESIZE(
      "java/(lang/String(Builder|Buffer)|util/(ArrayList|Vector)).(ensureCapacity|setLength|setSize)[(]I[)]V"),
  BIT_SET_ALLOCATION("java/util/BitSet.<init>[(]I[)]V"),
  BIT_SET_RESIZE("java/util/BitSet.(set|flip)[(].*");

  private final Pattern methods;

  SizedCall(String methodPattern) {
    methods = Pattern.compile(methodPattern);
  }

  /** {@code method} is the owner's internal name, a dot, the method's name and its descriptor. */
  static @Nullable SizedCall findByMethod(String method) {
    return Arrays.stream(values())
        .filter(call -> call.methods.matcher(method).matches())
        .findFirst()
        .orElse(null);
  }

  /** {@code receiver} is null for a static method or a constructor. */
  public void countElements(@Nullable Object receiver, @Nullable Object[] arguments) {
    long size = getLastInt(arguments, arguments.length);
    long elementCount =
        switch (this) {
          case ALLOCATION -> size;
          case ELEMENT_REPETITION -> getLastInt(arguments, 1);
          case RANGE_COPY -> size - getLastInt(arguments, 2);
          case TEXT_REPETITION -> size * getLength(arguments.length == 1 ? receiver : arguments[0]);
          case TEXT_REPLACEMENT -> computeGrowth(receiver, arguments[0], arguments[1]);
          case RESIZE -> computeResizeSteps(size);
          case BIT_SET_ALLOCATION -> size / Long.SIZE;
          case BIT_SET_RESIZE -> computeResizeSteps(size / Long.SIZE);
        };
    CallMeter.countSteps(Math.clamp(elementCount, 0, Integer.MAX_VALUE));
  }

  /**
   * A resize usually allocates nothing, and loops repeat it with a growing {@code size}. So only a
   * size that exceeds the limit by itself is counted.
   */
  private static long computeResizeSteps(long size) {
    return size > CallMeter.MAX_STEPS ? size : 0;
  }

  /** Reflection widens the smaller integral types. An int array has the lengths of dimensions. */
  private static long getLastInt(@Nullable Object[] arguments, int endIndex) {
    for (int index = endIndex - 1; index >= 0; index--) {
      switch (arguments[index]) {
        case Number number when !(number instanceof Float) -> {
          return number.intValue();
        }
        case Character character -> {
          return character;
        }
        case int[] lengths -> {
          return (long)
              Arrays.stream(lengths)
                  .takeWhile(length -> length > 0)
                  .asDoubleStream()
                  .reduce(1, (product, length) -> product * length);
        }
        case null, default -> {}
      }
    }
    return 0;
  }

  /** A string builder repeats a null {@code text} as "null". */
  private static int getLength(@Nullable Object text) {
    return (text instanceof CharSequence characters ? characters : "null").length();
  }

  private static long computeGrowth(
      @Nullable Object receiver, @Nullable Object target, @Nullable Object replacement) {
    long growthPerMatch = getLength(replacement) - getLength(target);
    if (growthPerMatch <= 0 || target == null || !(receiver instanceof String text)) {
      return 0;
    }
    String pattern = target.toString();
    long matchCount =
        pattern.isEmpty()
            ? text.length() + 1L
            : (text.length() - text.replace(pattern, "").length()) / pattern.length();
    return matchCount * growthPerMatch;
  }
}
