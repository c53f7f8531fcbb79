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

  /** Counts a call through reflection or a handle. */
  void countBoxedArguments(@Nullable Object receiver, @Nullable Object[] arguments) {
    int firstInt = 0;
    int lastInt = 0;
    boolean hasInt = false;
    for (Object argument : arguments) {
      // Reflection widens the smaller integral types.
      switch (argument) {
        case Integer _, Short _, Byte _ -> lastInt = ((Number) argument).intValue();
        case Character character -> lastInt = character;
        case null, default -> {
          continue;
        }
      }
      firstInt = hasInt ? firstInt : lastInt;
      hasInt = true;
    }
    countElements(
        receiver, arguments[0], arguments.length > 1 ? arguments[1] : null, firstInt, lastInt);
  }

  /**
   * Takes no array or boxed argument, which would count toward the service's allocation limit.
   *
   * @param receiver null for a static method or a constructor
   * @param first the first argument, if it is a reference
   * @param second the second argument, if it is a reference
   * @param firstInt the first int argument, or 0
   * @param lastInt the last int argument, or 0
   */
  public void countElements(
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object second,
      int firstInt,
      int lastInt) {
    long size = lastInt;
    long elementCount =
        switch (this) {
          case ALLOCATION -> second instanceof int[] lengths ? multiplyDimensions(lengths) : size;
          case ELEMENT_REPETITION -> firstInt;
          case RANGE_COPY -> size - firstInt;
          case TEXT_REPETITION -> size * getLength(receiver instanceof String ? receiver : first);
          case TEXT_REPLACEMENT -> computeGrowth(receiver, first, second);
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

  private static long multiplyDimensions(int[] lengths) {
    double product = 1;
    for (int index = 0; index < lengths.length && lengths[index] > 0; index++) {
      product *= lengths[index];
    }
    return (long) product;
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
    if (pattern.isEmpty()) {
      return (text.length() + 1L) * growthPerMatch;
    }
    long matchCount = 0;
    for (int index = text.indexOf(pattern);
        index >= 0;
        index = text.indexOf(pattern, index + pattern.length())) {
      matchCount++;
    }
    return matchCount * growthPerMatch;
  }
}
