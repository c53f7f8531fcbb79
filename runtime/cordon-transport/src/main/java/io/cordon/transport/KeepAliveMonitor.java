package io.cordon.transport;

/**
 * Detects that nothing reaches the peer's process although a kernel acknowledges, as behind a TCP
 * relay that has stopped forwarding.
 *
 * <p>An end that has not answered its input at two checks in a row sends a keep-alive. An end that
 * has sent a message therefore expects some bytes. Connections that are idle, or busy in both
 * directions, carry no keep-alive. Checks are counted in place of time, so that a local pause
 * closes no connection.
 */
final class KeepAliveMonitor {
  static final long CHECK_INTERVAL_MS = 3_000;

  /** A keep-alive takes at most two intervals, which leaves 12 s for a pause of the peer. */
  static final int MAX_SILENT_CHECKS = 7;

  enum Action {
    NONE,
    SEND_KEEP_ALIVE,
    CLOSE
  }

  private boolean expectsInput;
  private boolean owesOutput;
  private int owingCheckCount;
  private int silentCheckCount;

  void onMessageQueued() {
    expectsInput = true;
  }

  void onBytesWritten() {
    owesOutput = false;
    owingCheckCount = 0;
  }

  void onBytesRead() {
    expectsInput = false;
    silentCheckCount = 0;
  }

  /** A part of a message has arrived. A keep-alive is no message, so none answers another. */
  void onMessageProgress() {
    owesOutput = true;
  }

  boolean needsCheck() {
    return expectsInput || owesOutput;
  }

  /**
   * Runs once an interval while {@link #needsCheck}.
   *
   * @param hasPendingInput whether input waits for the scheduler. A saturated host then reads no
   *     more, so it neither sees the peer's keep-alives nor its further messages.
   */
  Action checkConnection(boolean hasPendingInput, boolean hasQueuedOutput) {
    if (hasPendingInput) {
      silentCheckCount = 0;
      owesOutput = true;
    }
    expectsInput |= hasQueuedOutput;
    boolean isKeepAliveDue = owesOutput && ++owingCheckCount > 1 && !hasQueuedOutput;
    if (expectsInput && ++silentCheckCount >= MAX_SILENT_CHECKS) {
      return Action.CLOSE;
    }
    return isKeepAliveDue ? Action.SEND_KEEP_ALIVE : Action.NONE;
  }
}
