package io.cordon.execution;

/** An operation on a state that was decoded from a proof needs a part that the proof omits. */
public final class MissingStateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MissingStateException() {
    super("the state proof omits a part that execution touches", null, false, false);
  }
}
