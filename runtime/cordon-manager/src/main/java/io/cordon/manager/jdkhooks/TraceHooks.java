package io.cordon.manager.jdkhooks;

import java.lang.StackWalker.StackFrame;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods through which a replay of a release up to 0.4.0 reads a stack. */
public final class TraceHooks {
  /** Each method receives the new frames of one stack, innermost first, and may modify them. */
  public interface Translator {
    StackTraceElement[] translateTrace(StackTraceElement[] frames);

    Stream<StackFrame> translateWalk(Stream<StackFrame> frames);
  }

  private static volatile @Nullable Translator translator;

  private TraceHooks() {}

  public static void setTranslator(Translator newTranslator) {
    translator = newTranslator;
  }

  public static StackTraceElement[] translateTrace(StackTraceElement[] frames) {
    return translator instanceof Translator current ? current.translateTrace(frames) : frames;
  }

  public static Stream<StackFrame> translateWalk(Stream<StackFrame> frames) {
    return translator instanceof Translator current ? current.translateWalk(frames) : frames;
  }
}
