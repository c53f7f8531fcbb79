package io.cordon.testkit.load;

import io.cordon.client.Outcome;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** Sends untimed requests with bounded concurrency, and repeats each until it is certified. */
final class ClosedLoop {
  private static final int DEFAULT_MAX_OUTSTANDING = 512;
  private static final int MAX_BURST_MS = 20;
  private static final long RETRY_DELAY_MS = 100;

  private final RequestSender sender;
  private final HistoryWriter history;
  private final HistoryWriter.Phase phase;
  private final long stallTimeoutMs;
  private int maxOutstanding = DEFAULT_MAX_OUTSTANDING;
  private final Semaphore permits = new Semaphore(maxOutstanding);
  private double sendIntervalMs;
  private long deadlineNs = Long.MAX_VALUE;
  private final Queue<PreparedRequest> failed = new ConcurrentLinkedQueue<>();
  private volatile long progressNs = HistoryClock.getTimeNs();
  private volatile String lastFailure = "";

  /** The loop stops when nothing has been certified for {@code stallTimeoutMs}. */
  ClosedLoop(
      RequestSender sender, HistoryWriter history, HistoryWriter.Phase phase, long stallTimeoutMs) {
    this.sender = sender;
    this.history = history;
    this.phase = phase;
    this.stallTimeoutMs = stallTimeoutMs;
  }

  /** Sends at most {@code rate} requests a second, and keeps that rate up to a latency of 1 s. */
  void setRate(double rate) {
    sendIntervalMs = 1000 / rate;
    int addedCount = Math.max(0, (int) rate - maxOutstanding);
    permits.release(addedCount);
    maxOutstanding += addedCount;
  }

  /** Sends no request later than {@code timeoutMs} from now. */
  void setTimeoutMs(double timeoutMs) {
    deadlineNs = HistoryClock.addMillis(HistoryClock.getTimeNs(), timeoutMs);
  }

  /** Returns the requests that were not certified. */
  List<PreparedRequest> sendAll(List<PreparedRequest> requests) throws InterruptedException {
    List<PreparedRequest> remaining = requests;
    long sendNs = HistoryClock.getTimeNs();
    while (!remaining.isEmpty() && !isStalled()) {
      for (PreparedRequest request : remaining) {
        permits.acquire();
        if (!isStalled()) {
          sendNs =
              Math.max(
                  HistoryClock.addMillis(sendNs, sendIntervalMs),
                  HistoryClock.addMillis(HistoryClock.getTimeNs(), -MAX_BURST_MS));
          HistoryClock.sleepUntil(sendNs);
        }
        sendRequest(request);
      }
      permits.acquire(maxOutstanding);
      permits.release(maxOutstanding);
      remaining = List.copyOf(failed);
      failed.clear();
      if (!remaining.isEmpty()) {
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
    return remaining;
  }

  String getLastFailure() {
    return lastFailure;
  }

  private boolean isStalled() {
    return HistoryClock.getTimeNs()
        > Math.min(deadlineNs, HistoryClock.addMillis(progressNs, (double) stallTimeoutMs));
  }

  private void sendRequest(PreparedRequest request) {
    if (isStalled()) {
      failed.add(request);
      permits.release();
      return;
    }
    long invokeNs = HistoryClock.getTimeNs();
    var _ =
        sender
            .sendRequest(
                request.line().pharmacy(),
                request.object(),
                request.payload(),
                LoadRunner.TIMEOUT_MS)
            .thenAccept(outcome -> recordOutcome(request, invokeNs, outcome));
  }

  private void recordOutcome(PreparedRequest request, long invokeNs, Outcome outcome) {
    if (outcome instanceof Outcome.Certified) {
      progressNs = HistoryClock.getTimeNs();
    } else {
      lastFailure = outcome.toString();
      failed.add(request);
    }
    // Refused attempts had no effect, and a stalled loop would fill the history with them.
    if (!(outcome instanceof Outcome.Refused)) {
      history.recordRequest(request.line(), phase, invokeNs, outcome);
    }
    permits.release();
  }
}
