package io.cordon.protocol;

import com.google.errorprone.annotations.FormatMethod;

/** Internal consistency checks that are always on. A failed check crashes the host. */
public final class Invariants {
  private Invariants() {}

  @FormatMethod
  public static void checkInvariant(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new IllegalStateException(String.format(format, arguments));
    }
  }
}
