package io.cordon.manager.containment;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives Cordon's frames above a jar's, as of a refused call, the classes and line numbers of
 * releases 0.2.0 and 0.3.0. It decides the results of replays.
 */
final class LegacyInnerFrames {
  private static final String PACKAGE_PREFIX = "io.cordon.manager.containment.";
  private static final String OLD_LOADER_CLASS = "io.cordon.manager.ServiceJar$Loader";

  /**
   * Today's lines from {@code firstLine} to {@code lastLine} started at these old ones, or at 0.
   */
  private record LineRange(
      String className, int firstLine, int lastLine, int release03Line, int release02Line) {}

  /** A failure that always rejects its request needs no range. */
  private static final List<LineRange> RANGES =
      List.of(
          new LineRange("CallMeter", 241, 241, 186, 83),
          new LineRange("CallMeter", 265, 265, 191, 0),
          new LineRange("JarClassLoader", 33, 33, 229, 141),
          new LineRange("JdkCalls", 5, 48, 3, 0),
          new LineRange("JdkCalls", 54, 69, 47, 0),
          new LineRange("JdkCalls", 86, Integer.MAX_VALUE, 68, 0),
          new LineRange("ReflectiveCalls", 30, 95, 23, 0));

  private LegacyInnerFrames() {}

  /** Returns null unless {@code className} is one of Cordon's that can call or refuse a jar. */
  static @Nullable StackTraceElement findOldFrame(String className, String methodName, int line) {
    for (LineRange range : RANGES) {
      if (line >= range.firstLine()
          && line <= range.lastLine()
          && className.equals(PACKAGE_PREFIX + range.className())) {
        int oldLine =
            ReplayModes.showsFramesOfRelease02() ? range.release02Line() : range.release03Line();
        return LegacyOuterFrames.createFrame(
            range.className().equals("JarClassLoader") ? OLD_LOADER_CLASS : className,
            methodName,
            oldLine + line - range.firstLine());
      }
    }
    return null;
  }
}
