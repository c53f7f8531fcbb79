package io.cordon.manager.containment;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The JDK methods that can allocate far more than the size of their arguments, or that copy them.
 * Their elements are counted as steps before the call, whether it is direct or uses a reference,
 * reflection or a handle.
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
  BIT_SET_RESIZE("java/util/BitSet.(set|flip)[(].*"),
  ARGUMENT_COPY(
      2,
      "java/util/[\\w/]+[.](<init>|copyOf|addAll|putAll|of)[(](I|Ljava/util/Collection;)?"
          + "(Ljava/util/\\w*(Collection|Map|Set|Queue);|\\[Ljava/lang/Object;)[)](?!Ljava/util/stream/).*"),
  RECEIVER_COPY(2, "(java/util/(?!stream/)[\\w/]+|\\[[^BC].*)[.](clone|toArray)[(].*"),
  TEXT_COPY(2, "java/lang/String(Builder|Buffer).<init>[(]L.*"),
  TEXT_JOIN(2, "java/lang/String.join[(].*");

  /** A node of a map has about 40 bytes, so the step limit then precedes the allocation limit. */
  private static final int STEPS_PER_COLLECTION_ELEMENT = 4;

  private final int minContainmentVersion;
  private final Pattern methods;

  SizedCall(String methodPattern) {
    this(1, methodPattern);
  }

  SizedCall(int minContainmentVersion, String methodPattern) {
    this.minContainmentVersion = minContainmentVersion;
    methods = Pattern.compile(methodPattern);
  }

  /** {@code method} is the owner's internal name, a dot, the method's name and its descriptor. */
  static @Nullable SizedCall findByMethod(String method, int containmentVersion) {
    return Arrays.stream(values())
        .filter(
            call -> call.isCountedIn(containmentVersion) && call.methods.matcher(method).matches())
        .findFirst()
        .orElse(null);
  }

  boolean isCountedIn(int containmentVersion) {
    return containmentVersion >= minContainmentVersion;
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
        receiver,
        arguments.length > 0 ? arguments[0] : null,
        arguments.length > 1 ? arguments[1] : null,
        firstInt,
        lastInt);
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
          case ARGUMENT_COPY -> computeCopySteps(second != null ? second : first);
          case RECEIVER_COPY -> computeCopySteps(receiver);
          case TEXT_COPY -> JdkCalls.computeBlockSteps(getLength(first));
          case TEXT_JOIN -> computeResizeSteps(computeJoinedLength(first, second));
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

  /** The JDK iterates over a collection of the jar through its methods, which count themselves. */
  private static long computeCopySteps(@Nullable Object source) {
    if (source != null && source.getClass().isArray()) {
      return Array.getLength(source);
    }
    long elementCount =
        switch (source) {
          case Collection<?> collection when isJdkInstance(collection) -> collection.size();
          case Map<?, ?> map when isJdkInstance(map) -> map.size();
          case null, default -> 0;
        };
    return elementCount * STEPS_PER_COLLECTION_ELEMENT;
  }

  private static long computeJoinedLength(@Nullable Object delimiter, @Nullable Object elements) {
    Collection<?> texts =
        switch (elements) {
          case Object[] array -> Arrays.asList(array);
          case Collection<?> collection when isJdkInstance(collection) -> collection;
          case null, default -> List.of();
        };
    long length = (texts.size() - 1L) * getLength(delimiter);
    for (Object text : texts) {
      length += getLength(text);
    }
    return length;
  }

  private static boolean isJdkInstance(Object value) {
    return value.getClass().getClassLoader() == null;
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
