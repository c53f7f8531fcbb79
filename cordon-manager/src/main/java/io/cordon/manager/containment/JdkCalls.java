package io.cordon.manager.containment;

import java.util.Calendar;
import java.util.Collections;
import java.util.List;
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

  /** Follows the creation of a calendar with the current time. */
  public static void resetCalendar(Calendar calendar) {
    CallMeter.refuseOutsideInitializer("java.util.Calendar with the current time");
    calendar.setTimeInMillis(0);
  }

  /** The list takes no memory, but one JDK call that copies it would fill the heap. */
  public static <T> List<T> createCopies(int copyCount, T element) {
    CallMeter.countSteps(copyCount);
    return Collections.nCopies(copyCount, element);
  }

  /** Precedes {@code repeat}. A string builder repeats a null {@code text} as "null". */
  public static void countRepetition(@Nullable CharSequence text, int repeatCount) {
    CallMeter.countDimension(repeatCount, (text == null ? "null" : text).length());
  }

  /**
   * Precedes a call that usually allocates nothing, and that loops make with a growing {@code
   * size}. So only a size that exceeds the limit by itself is counted.
   */
  public static void checkResize(int size) {
    if (size > CallMeter.MAX_STEPS) {
      CallMeter.countSteps(size);
    }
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
