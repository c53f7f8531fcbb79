package io.cordon.testkit.files;

/** Wrong usage or input. The command prints the message and exits with code 2. */
public final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InputException(String message) {
    super(message);
  }

  public static void requireAtLeast(String option, double value, long minimum) {
    if (!(value >= minimum) || Double.isInfinite(value)) {
      throw new InputException(option + " must be at least " + minimum + ", got " + value);
    }
  }
}
