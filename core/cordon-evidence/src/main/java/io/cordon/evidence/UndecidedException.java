package io.cordon.evidence;

/**
 * The verifier lacks something, such as an epoch or a service version. The evidence may be valid.
 */
public final class UndecidedException extends Exception {
  private static final long serialVersionUID = 1;

  UndecidedException(String reason) {
    super(reason, null, false, false);
  }
}
