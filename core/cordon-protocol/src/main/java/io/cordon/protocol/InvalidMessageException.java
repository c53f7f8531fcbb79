package io.cordon.protocol;

import com.google.errorprone.annotations.FormatMethod;

/** Untrusted input failed validation. It has no stack trace, so that rejecting a flood is cheap. */
public final class InvalidMessageException extends Exception {
  private static final long serialVersionUID = 1;

  @FormatMethod
  public InvalidMessageException(String format, Object... arguments) {
    super(String.format(format, arguments), null, false, false);
  }
}
