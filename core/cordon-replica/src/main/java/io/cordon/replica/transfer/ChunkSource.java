package io.cordon.replica.transfer;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One source of a {@link StateDownload}. After a timeout it gets no request until it has answered
 * that request or a later pin. Its connection delivers in order, so a chunk that only waits for a
 * slow link is never requested from it again.
 */
final class ChunkSource {
  static final int MAX_WINDOW = 4;

  private static final long NEVER_MS = Long.MIN_VALUE / 2;
  private static final long MIN_REQUEST_TIMEOUT_MS = 1_000;
  private static final long MAX_REQUEST_TIMEOUT_MS = 8_000;
  private static final long REFUSAL_BACKOFF_MS = 20;
  private static final int MAX_REFUSAL_FACTOR = 25;
  private static final long LOSS_BACKOFF_MS = 2_000;
  private static final int MAX_LOSS_FACTOR = 15;

  final int host;
  final Map<Integer, Long> requestTimesMs = new HashMap<>();

  int window = 1;
  int verifyingCount;
  long latencyMs;
  long requestedAtMs = NEVER_MS;
  long pinnedAtMs = NEVER_MS;
  long answeredAtMs;
  boolean corrupt;
  boolean lacksState;

  /**
   * Whether its last request was refused or timed out. It then cannot reserve one of the last
   * chunks.
   */
  boolean failing;

  /** When each request that has timed out was sent. Its reply may still be queued. */
  private final Map<Integer, Long> expiredRequestTimesMs = new HashMap<>();

  private int pinSequence;
  private int pinSequenceAtExpiry;
  private int refusalCount;
  private int lossCount;
  private long retryAtMs = NEVER_MS;

  ChunkSource(int host, long nowMs) {
    this.host = host;
    answeredAtMs = nowMs;
  }

  boolean canTakeRequest(long nowMs) {
    return !corrupt
        && nowMs >= retryAtMs
        && expiredRequestTimesMs.isEmpty()
        && requestTimesMs.size() + verifyingCount < window;
  }

  void expireRequests(long nowMs) {
    long timeoutMs =
        Math.clamp(MAX_WINDOW * latencyMs, MIN_REQUEST_TIMEOUT_MS, MAX_REQUEST_TIMEOUT_MS);
    for (Map.Entry<Integer, Long> request : new HashMap<>(requestTimesMs).entrySet()) {
      if (nowMs - request.getValue() > timeoutMs) {
        requestTimesMs.remove(request.getKey());
        expiredRequestTimesMs.put(request.getKey(), request.getValue());
        pinSequenceAtExpiry = pinSequence;
        pinnedAtMs = NEVER_MS;
        window = 1;
        failing = true;
      }
    }
  }

  /** Returns when chunk {@code index} was requested, or null if no reply is expected. */
  @Nullable Long removeRequest(int index) {
    Long expiredTimeMs = expiredRequestTimesMs.remove(index);
    return requestTimesMs.remove(index) instanceof Long timeMs ? timeMs : expiredTimeMs;
  }

  long countRequestsSince(long timeMs) {
    return Stream.concat(requestTimesMs.values().stream(), expiredRequestTimesMs.values().stream())
        .filter(requestTimeMs -> requestTimeMs >= timeMs)
        .count();
  }

  int createPinSequence() {
    return ++pinSequence;
  }

  /** The expired requests before that pin are lost. Only a first loss has no backoff. */
  void recordPinReply(int sequence, long nowMs) {
    if (sequence > pinSequenceAtExpiry && !expiredRequestTimesMs.isEmpty()) {
      expiredRequestTimesMs.clear();
      retryAtMs = nowMs + LOSS_BACKOFF_MS * lossCount;
      lossCount = Math.min(2 * lossCount + 1, MAX_LOSS_FACTOR);
    }
  }

  void recordRefusal(long nowMs) {
    window = 1;
    failing = true;
    refusalCount = Math.min(refusalCount + 1, MAX_REFUSAL_FACTOR);
    retryAtMs = nowMs + REFUSAL_BACKOFF_MS * refusalCount;
  }

  void recordReply(long elapsedMs) {
    // The limit keeps the hedge delay within MAX_REQUEST_TIMEOUT_MS.
    latencyMs = Math.clamp(elapsedMs, 1, MAX_REQUEST_TIMEOUT_MS / 2);
    failing = false;
  }

  void recordValidChunk(int newWindow) {
    window = newWindow;
    refusalCount = 0;
    lossCount = 0;
    retryAtMs = NEVER_MS;
  }
}
