package io.cordon.api;

/**
 * Ends a request that used more than its budget. The request is rejected and its writes are
 * discarded on every replica, so a service should let this exception propagate.
 */
public final class BudgetExceededException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Omits the stack trace, because clients can cause this exception at will. */
  public BudgetExceededException(String message) {
    super(message, null, false, false);
  }
}
