package io.cordon.manager.containment;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Calendar;
import java.util.Map;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What instrumented classes call instead of, or after, some methods of the JDK. Common libraries
 * read the clock or the environment in class initializers, so those get constants.
 */
public final class JdkCalls {
  /** The step limit is then 64 Mi elements, which precedes the allocation limit. */
  private static final int STEPS_PER_BLOCK = 128;

  private static final int ELEMENTS_PER_BLOCK = 1024;

  private JdkCalls() {}

  public static long readClock() {
    CallMeter.refuseOutsideInitializer("the clocks of java.lang.System");
    return 0;
  }

  public static Map<String, String> readEnvironment() {
    CallMeter.refuseOutsideInitializer("java.lang.System.getenv");
    return Map.of();
  }

  public static @Nullable String readEnvironment(String name) {
    return readEnvironment().get(name);
  }

  public static int countProcessors(Runtime unusedRuntime) {
    CallMeter.refuseOutsideInitializer("java.lang.Runtime.availableProcessors");
    return 1;
  }

  /** Libraries select a stripe of a cache by this id. */
  public static long getThreadId(Thread unusedThread) {
    return 1;
  }

  /** Follows the creation of a calendar with the current time. */
  public static void resetCalendar(Calendar calendar) {
    CallMeter.refuseOutsideInitializer("java.util.Calendar with the current time");
    calendar.setTimeInMillis(0);
  }

  /**
   * Follows a call that returned a string, an array or a number. Only whole blocks count, because
   * the length of a short string, such as the name of a proxy class, can differ between hosts.
   */
  public static void countResult(@Nullable Object result) {
    int length =
        switch (result) {
          case String text -> text.length();
          case byte[] bytes -> bytes.length;
          case char[] characters -> characters.length;
          case BigInteger number when isCountedNumber(number) -> number.bitLength() / Byte.SIZE;
          case BigDecimal number when isCountedNumber(number) ->
              number.unscaledValue().bitLength() / Byte.SIZE;
          case null, default -> 0;
        };
    if (length >= ELEMENTS_PER_BLOCK) {
      CallMeter.countSteps(computeBlockSteps(length));
    }
  }

  private static boolean isCountedNumber(Number number) {
    return number.getClass().getClassLoader() == null && CallMeter.getContainmentVersion() > 1;
  }

  static int computeBlockSteps(int length) {
    return length / ELEMENTS_PER_BLOCK * STEPS_PER_BLOCK;
  }

  /** Counts a step for each element, because a pipeline can run without any code of the jar. */
  public static @Nullable BaseStream<?, ?> meterStream(@Nullable BaseStream<?, ?> source) {
    if (source == null || source.getClass().getClassLoader() != null) {
      return source;
    }
    if (source.isParallel()) {
      CallMeter.refuseCall("a parallel stream");
    }
    return switch (source) {
      case Stream<?> stream -> stream.peek(_ -> CallMeter.countSteps(1));
      case IntStream stream -> stream.peek(_ -> CallMeter.countSteps(1));
      case LongStream stream -> stream.peek(_ -> CallMeter.countSteps(1));
      case DoubleStream stream -> stream.peek(_ -> CallMeter.countSteps(1));
      default -> source;
    };
  }

  /** Wraps the argument of {@code flatMap}. */
  public static <T> Function<T, @Nullable BaseStream<?, ?>> meterMapper(
      Function<T, BaseStream<?, ?>> mapper) {
    return element -> countNestedStream(mapper.apply(element));
  }

  public static IntFunction<@Nullable BaseStream<?, ?>> meterMapper(
      IntFunction<BaseStream<?, ?>> mapper) {
    return element -> countNestedStream(mapper.apply(element));
  }

  public static LongFunction<@Nullable BaseStream<?, ?>> meterMapper(
      LongFunction<BaseStream<?, ?>> mapper) {
    return element -> countNestedStream(mapper.apply(element));
  }

  public static DoubleFunction<@Nullable BaseStream<?, ?>> meterMapper(
      DoubleFunction<BaseStream<?, ?>> mapper) {
    return element -> countNestedStream(mapper.apply(element));
  }

  /**
   * The JDK consumes {@code stream} after its mapper has returned, so it is a frame until it is
   * closed.
   */
  private static @Nullable BaseStream<?, ?> countNestedStream(@Nullable BaseStream<?, ?> stream) {
    if (stream == null) {
      return null;
    }
    int frameDepth = CallMeter.enterMethod();
    return stream.onClose(() -> CallMeter.exitMethod(frameDepth));
  }
}
