package io.cordon.simulator.checks;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A broken promise. It is an error, so that no handler in the code under test catches it. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Invariant invariant;

  @FormatMethod
  public InvariantViolation(Invariant invariant, String format, @Nullable Object... arguments) {
    super(String.format(format, arguments));
    this.invariant = invariant;
  }

  public Invariant getInvariant() {
    return invariant;
  }
}
