package io.cordon.protocol.runtime;

/**
 * Halts a host whose history contradicts a certified one. No fault within the threat model causes
 * it. The host's data may hold writes that the other history lacks, and its next signature could be
 * evidence against it, so it stops until an operator has chosen one history.
 */
public final class HistoryConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public HistoryConflictException(String reason) {
    super(reason);
  }
}
