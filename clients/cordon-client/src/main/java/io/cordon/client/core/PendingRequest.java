package io.cordon.client.core;

import io.cordon.client.Outcome;
import io.cordon.client.RequestObserver;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A request without an outcome, and its attempts. A pass tries each member at most once. */
final class PendingRequest {
  /** The state of the last attempt, which decides how soon the next one follows. */
  enum Progress {
    WAITING,
    /** The host will not answer and did no work; the next member is tried at once. */
    FAILED,
    /** The host is overloaded or unavailable, or limits the rate; see {@link Pushback}. */
    SHED
  }

  /** The sends of one request to one host. */
  static final class Attempt {
    final int host;
    final long firstSendMs;
    long lastSendMs;
    long disconnectCount;
    int pass;
    int expectedReplyCount;
    Admission admission = Admission.ADMISSION_DEFAULT;
    Progress progress = Progress.WAITING;

    /** The host says that no member will ever accept the request. */
    boolean rejected;

    /** A receipt that names a view later than the certified state. */
    @Nullable Receipt deferredReceipt;

    Attempt(int host, long firstSendMs) {
      this.host = host;
      this.firstSendMs = firstSendMs;
    }
  }

  /** The lowest {@code rate_limit} admits another request after this. */
  private static final long MIN_RETRY_AFTER_MS = 1_000;

  final long callId;
  final SignedRequest request;
  final long expiryMs;
  final SendWindow window;
  final Consumer<Outcome> callback;

  /** One entry per host, in the order of their first sends. */
  final List<Attempt> attempts = new ArrayList<>(2);

  RequestObserver observer = RequestObserver.NONE;
  @Nullable Attempt lastAttempt;
  long firstSendLogTimeMs;
  long firstSendHistoryLength;
  int pass;

  /** The shard that had the object when the request was last sent. */
  int shard;

  /** A split has moved the object since the request was first sent. */
  boolean moved;

  /** A host has answered that its view of the object differs from this client's. */
  boolean misrouted;

  /** Selects one of the shard's proposers. */
  int turn;

  /** The usual proposer is slow, and the request is being offered to idle members first. */
  boolean leavesSlowHost;

  boolean completed;
  String lastError = "";

  /** The first attempt went to a host that was already suspected. */
  boolean probesSuspectedHost;

  /** A member has refused the request although it could have queued it. */
  boolean refusedQueueing;

  /** The reason of the latest refusal that was {@link Progress#SHED}. */
  RefusalReason shedReason = RefusalReason.REFUSAL_REASON_UNSPECIFIED;

  PendingRequest(
      long callId,
      SignedRequest request,
      long expiryMs,
      SendWindow window,
      Consumer<Outcome> callback) {
    this.window = window;
    this.callId = callId;
    this.request = request;
    this.expiryMs = expiryMs;
    this.callback = callback;
  }

  int getObject() {
    return request.getRequest().getObject();
  }

  @Nullable Attempt findAttempt(int host) {
    for (Attempt attempt : attempts) {
      if (attempt.host == host) {
        return attempt;
      }
    }
    return null;
  }

  /** Returns the latest attempt that may still get a receipt, or null. */
  @Nullable Attempt findWaitingAttempt() {
    Attempt latest = null;
    for (Attempt attempt : attempts) {
      if (attempt.progress == Progress.WAITING
          && (latest == null || attempt.lastSendMs >= latest.lastSendMs)) {
        latest = attempt;
      }
    }
    return latest;
  }

  /** Returns whether neither the timeout nor a hedge delay of {@code minDelayMs} can be due. */
  boolean isWaitingBriefly(long minDelayMs, long nowMs) {
    return lastAttempt != null
        && lastAttempt.progress == Progress.WAITING
        && nowMs < Math.min(expiryMs, lastAttempt.lastSendMs + minDelayMs);
  }

  /** A request that one queue has shed does not start another. */
  Admission getFailoverAdmission() {
    return refusedQueueing && shedReason == RefusalReason.REFUSAL_REASON_OVERLOADED
        ? Admission.ADMISSION_IF_IDLE
        : Admission.ADMISSION_DEFAULT;
  }

  int countRejections() {
    return (int) attempts.stream().filter(attempt -> attempt.rejected).count();
  }

  boolean isRejectedBy(int host) {
    return findAttempt(host) instanceof Attempt attempt && attempt.rejected;
  }

  boolean isTriedInPass(int host) {
    Attempt attempt = findAttempt(host);
    return attempt != null && attempt.pass == pass;
  }

  /** Starts a pass over the members of {@code newShard}. Earlier sends can still get a receipt. */
  void moveToShard(int newShard) {
    shard = newShard;
    moved = true;
    pass++;
    refusedQueueing = false;
    for (Attempt attempt : attempts) {
      attempt.progress = Progress.FAILED;
      attempt.rejected = false;
    }
  }

  void recordSend(int host, Admission admission, long nowMs, long disconnectCount) {
    Attempt attempt = findAttempt(host);
    if (attempt == null) {
      attempt = new Attempt(host, nowMs);
      attempts.add(attempt);
    }
    attempt.lastSendMs = nowMs;
    attempt.disconnectCount = disconnectCount;
    attempt.pass = pass;
    attempt.admission = admission;
    attempt.expectedReplyCount++;
    attempt.progress = Progress.WAITING;
    lastAttempt = attempt;
  }

  /**
   * Returns the outcome of a timeout or abort: only a request that never left is certainly not
   * executed.
   */
  Outcome createFailure(Outcome.RefusalCause cause, String reason) {
    String detail = lastError.isEmpty() ? reason : reason + ": " + lastError;
    return attempts.isEmpty() ? new Outcome.Refused(cause, detail) : new Outcome.Unknown(detail);
  }

  Outcome createBackoff(RandomGenerator random) {
    Outcome.BackoffCause cause =
        shedReason == RefusalReason.REFUSAL_REASON_RATE_LIMITED
            ? Outcome.BackoffCause.RATE_LIMITED
            : Outcome.BackoffCause.OVERLOADED;
    return createBackoff(cause, "a quorum of members is refusing requests: " + lastError, random);
  }

  static Outcome createBackoff(Outcome.BackoffCause cause, String reason, RandomGenerator random) {
    long retryAfterMs = random.nextLong(MIN_RETRY_AFTER_MS, 3 * MIN_RETRY_AFTER_MS);
    return new Outcome.Unknown(
        reason, /* rejection= */ null, new Outcome.Backoff(cause, retryAfterMs));
  }

  Outcome createRejection() {
    return new Outcome.Unknown(
        countRejections() + " members or learners rejected the request: " + lastError,
        new Outcome.Rejection(firstSendHistoryLength, request.getRequest().getDeadlineMs(), false));
  }
}
