package io.cordon.client.core;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientOptions;
import io.cordon.client.Outcome;
import io.cordon.client.Outcome.RefusalCause;
import io.cordon.client.ReceiptVerifier;
import io.cordon.client.Refusals;
import io.cordon.client.RequestObserver;
import io.cordon.client.VerifiedState;
import io.cordon.client.core.PendingRequest.Attempt;
import io.cordon.client.core.PendingRequest.Progress;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ReceiptReplies;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes signed requests to an outcome: chooses proposers, hedges, retries and verifies receipts.
 * Every attempt carries the same signed request, which replicas execute at most once. Only a
 * verified receipt, or the fact that nothing was sent, gives an outcome other than unknown.
 *
 * <p>It is deterministic. All methods run on the event loop of its {@link ClientEnvironment}.
 */
public final class ClientCore {
  /** A view that lost its quorum this recently is probably being repaired, so requests wait. */
  static final long QUORUM_REPAIR_WAIT_MS = 3_000;

  private static final long SWEEP_INTERVAL_MS = 10;

  /** A sweep visits every pending request, so many of them are swept less often. */
  private static final int SWEPT_REQUESTS_PER_MS = 50;

  private static final long MAX_SWEEP_INTERVAL_MS = 40;

  /** Exceeds the largest result with a signature of every member. */
  private static final int MAX_RECEIPT_BYTES = 64 << 10;

  private final ClusterIdentity cluster;
  private final ClientOptions options;
  private final ClientEnvironment environment;
  private final ClientSession session;
  private final HostHealth health = new HostHealth();
  private final HedgePolicy hedging;
  private final ProposerSelector proposers;
  private final Pushback pushback;
  private final RetryPolicy retries;
  private final StateTracker tracker;
  private final ReceiptChecker checker;
  private final ReceiptAuditor auditor;
  private final RequestTagger tagger;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private long lastCallId = -1;
  private long lastFailureSweepMs = Long.MIN_VALUE / 2;
  private boolean sweepScheduled;
  private boolean hasUnsweptFailure;

  /** Creates a core for a simulation: its session keys come from the environment's generator. */
  public ClientCore(ClusterIdentity cluster, ClientOptions options, ClientEnvironment environment) {
    this(
        cluster,
        options,
        environment,
        new ReceiptVerifier(cluster),
        new ClientSession(cluster, environment.getRandom()));
  }

  /** Creates a core that shares {@code session} and the cache of {@code verifier} with others. */
  public ClientCore(
      ClusterIdentity cluster,
      ClientOptions options,
      ClientEnvironment environment,
      ReceiptVerifier verifier,
      ClientSession session) {
    this.cluster = cluster;
    this.options = options;
    this.environment = environment;
    hedging = new HedgePolicy(environment.getMonotonicTimeMs());
    pushback = new Pushback(environment.getMonotonicTimeMs());
    tracker = new StateTracker(cluster, environment, health, () -> sweepRequests(0));
    proposers = new ProposerSelector(health, tracker::listFreeLearners);
    retries =
        new RetryPolicy(
            health,
            hedging,
            proposers,
            pushback,
            new LearnerFallback(proposers, health, hedging, tracker, environment));
    this.session = session;
    tagger = new RequestTagger(session, environment);
    auditor =
        new ReceiptAuditor(
            environment,
            tracker::getRoster,
            tracker::getState,
            () -> tracker.findStaleReason() == null,
            tracker::hasExclusionAlarm);
    checker = new ReceiptChecker(environment, verifier, tracker, auditor);
  }

  /** Starts following the certified state. It is the first event. */
  public void start() {
    tracker.start();
  }

  /** Returns the session id that a request must name to get tags. */
  public ByteString getSessionId() {
    return session.getId();
  }

  /** Returns the newest certified state, or null before the first. */
  public @Nullable VerifiedState getState() {
    return tracker.getState();
  }

  /** Returns null if a certified state within the view window gives every shard a quorum. */
  public @Nullable String findNotReadyReason() {
    return tracker.findNotReadyReason();
  }

  /** Calls {@code callback} exactly once, possibly before returning. */
  public void submitRequest(SignedRequest request, long timeoutMs, Consumer<Outcome> callback) {
    submitRequest(request, timeoutMs, RequestObserver.NONE, callback);
  }

  public void submitRequest(
      SignedRequest request, long timeoutMs, RequestObserver observer, Consumer<Outcome> callback) {
    String error = RequestLimits.findError(cluster, request.getRequest());
    if (error != null) {
      callback.accept(new Outcome.Refused(RefusalCause.INVALID_REQUEST, error));
      return;
    }
    if (pendingRequests.size() >= options.maxPendingRequests()) {
      callback.accept(
          new Outcome.Refused(
              RefusalCause.CLIENT_UNAVAILABLE,
              "the client has " + pendingRequests.size() + " pending requests, its limit"));
      return;
    }
    long nowMs = environment.getMonotonicTimeMs();
    int shard = tracker.getShardMap().getShardOf(request.getRequest().getObject());
    SendWindow window =
        pushback.selectWindow(
            shard, tracker.getShardMap().getObjects(shard).getObjectCount(), request.getRequest());
    if (!window.tryAcquireCredit(nowMs)) {
      callback.accept(
          PendingRequest.createBackoff(
              Outcome.BackoffCause.OVERLOADED,
              "a quorum of members is refusing requests as OVERLOADED",
              environment.getRandom()));
      return;
    }
    lastCallId += 2;
    PendingRequest pending =
        new PendingRequest(lastCallId, request, nowMs + timeoutMs, window, callback);
    pending.observer = observer;
    pendingRequests.put(pending.callId, pending);
    advanceRequest(pending, nowMs);
    scheduleSweep();
  }

  /** Handles untrusted bytes from {@code host} that should encode a {@code ManagerMessage}. */
  public void onMessage(int host, ByteString message) {
    try {
      onMessage(host, Messages.parseMessage(ManagerMessage.parser(), message));
    } catch (InvalidMessageException e) {
      onConnectionFailure(host);
    }
  }

  public void onMessage(int host, ManagerMessage message) {
    proposers.recordReports(host, message, environment.getMonotonicTimeMs());
    ReceiptReplies.splitReplies(message, reply -> onReply(host, reply));
  }

  private void onReply(int host, ManagerMessage message) {
    if (message.getRefusal().getBacklogMs() > 0) {
      // It also counts if the request has timed out in that backlog.
      pushback.recordBacklog(
          host, message.getRefusal().getBacklogMs(), environment.getMonotonicTimeMs());
    }
    PendingRequest pending = pendingRequests.get(message.getCallId());
    if (pending == null) {
      auditor.onResult(host, message.getAuditResult());
      tracker.onReply(host, message);
      return;
    }
    // One reply per send bounds the verification work that a host can cause.
    Attempt attempt = pending.findAttempt(host);
    if (attempt == null || attempt.expectedReplyCount == 0) {
      return;
    }
    attempt.expectedReplyCount--;
    pending.observer.onReply(getHostName(host));
    health.recordReply(host, environment.getMonotonicTimeMs());
    int receiptBytes = message.getReceipt().getSerializedSize();
    if (receiptBytes > MAX_RECEIPT_BYTES) {
      health.recordFailure(host, attempt.lastSendMs, environment.getMonotonicTimeMs());
      failAttempt(
          pending,
          attempt,
          Progress.FAILED,
          "receipt has %d bytes, limit %d".formatted(receiptBytes, MAX_RECEIPT_BYTES));
    } else if (message.getReceipt().getResult().getStatus()
        == ResultStatus.RESULT_STATUS_WRONG_SHARD) {
      // It is never an outcome, so it needs no verification.
      recordMisrouting(pending);
      failAttempt(pending, attempt, Progress.FAILED, "the object has moved to another shard");
    } else if (message.hasReceipt()) {
      verifyReceipt(pending, attempt, message.getReceipt());
    } else {
      onRefusal(pending, attempt, message);
    }
  }

  /** Reports that calls in flight to {@code host} may have been lost. */
  public void onConnectionFailure(int host) {
    long nowMs = environment.getMonotonicTimeMs();
    health.recordDisconnect(host, nowMs);
    tracker.onConnectionFailure(host);
    hasUnsweptFailure = true;
    if (nowMs - lastFailureSweepMs >= SWEEP_INTERVAL_MS) {
      lastFailureSweepMs = nowMs;
      sweepRequests(0);
    }
  }

  public ReceiptAuditor getAuditor() {
    return auditor;
  }

  /** Ends every pending request. */
  public void abortRequests(String reason) {
    for (PendingRequest pending : new ArrayList<>(pendingRequests.values())) {
      completeRequest(pending, pending.createFailure(RefusalCause.CLIENT_UNAVAILABLE, reason));
    }
  }

  private void scheduleSweep() {
    if (sweepScheduled || pendingRequests.isEmpty()) {
      return;
    }
    sweepScheduled = true;
    environment.schedule(
        Math.clamp(
            pendingRequests.size() / SWEPT_REQUESTS_PER_MS,
            SWEEP_INTERVAL_MS,
            MAX_SWEEP_INTERVAL_MS),
        () -> {
          sweepScheduled = false;
          sweepRequests(hasUnsweptFailure ? 0 : hedging.getUnprovenHedgeDelayMs());
          scheduleSweep();
        });
  }

  /** Skips the requests that have waited for their last attempt for less than {@code minWaitMs}. */
  private void sweepRequests(long minWaitMs) {
    long nowMs = environment.getMonotonicTimeMs();
    hasUnsweptFailure = false;
    pendingRequests.values().stream()
        .filter(pending -> !pending.isWaitingBriefly(minWaitMs, nowMs))
        .toList()
        .forEach(pending -> advanceRequest(pending, nowMs));
  }

  private void advanceRequest(PendingRequest pending, long nowMs) {
    try {
      advanceAttempts(pending, nowMs);
    } catch (RuntimeException e) {
      completeRequest(
          pending, pending.createFailure(RefusalCause.CLIENT_UNAVAILABLE, e.toString()));
      environment.reportFailure(e);
    }
  }

  private void advanceAttempts(PendingRequest pending, long nowMs) {
    if (pending.completed) {
      return;
    }
    Attempt lastAttempt = pending.lastAttempt;
    if (nowMs >= pending.expiryMs) {
      String reason =
          lastAttempt == null ? "not sent before the timeout" : "no receipt before the timeout";
      completeRequest(pending, pending.createFailure(RefusalCause.CLUSTER_UNAVAILABLE, reason));
    } else if (lastAttempt == null) {
      sendFirstAttempt(pending, nowMs);
    } else {
      for (Attempt attempt : pending.attempts) {
        if (attempt.deferredReceipt != null) {
          verifyReceipt(pending, attempt, attempt.deferredReceipt);
        }
      }
      sendNextAttempt(pending, lastAttempt, nowMs);
    }
  }

  private void sendFirstAttempt(PendingRequest pending, long nowMs) {
    String notReadyReason = tracker.findStaleReason();
    if (notReadyReason != null) {
      pending.lastError = notReadyReason;
      tracker.requestMissingInputs();
      return;
    }
    VerifiedState state = getCurrentState();
    View view = state.getViewOfObject(pending.getObject());
    if (!Views.hasQuorum(view)) {
      pending.lastError =
          "the certified view of the object's shard has fewer members than its quorum";
      tracker.requestRefresh();
      if (state.getLogTimeMs() - view.getStartTimeMs() >= QUORUM_REPAIR_WAIT_MS) {
        completeRequest(
            pending, pending.createFailure(RefusalCause.CLUSTER_UNAVAILABLE, "not sent"));
      }
      return;
    }
    pending.lastError = "";
    pending.shard = view.getShard();
    pending.firstSendLogTimeMs = tracker.getLogTimeMs();
    pending.firstSendHistoryLength = state.getStatement().getSummary().getHistoryLength();
    sendRequest(pending, retries.planFirstSend(pending, view, nowMs), nowMs);
    proposers.takeHostToQuery(view, pending.turn, nowMs).ifPresent(auditor::sendEmptyAudit);
  }

  private void sendNextAttempt(PendingRequest pending, Attempt last, long nowMs) {
    for (Attempt attempt : pending.attempts) {
      if (attempt.progress == Progress.WAITING
          && attempt.disconnectCount != health.getDisconnectCount(attempt.host)) {
        attempt.progress = Progress.FAILED;
        pending.lastError = getHostName(attempt.host) + ": connection failed";
      }
    }
    View view = getCurrentState().getViewOfObject(pending.getObject());
    if (view.getMembersCount() == 0
        || (view.getShard() != pending.shard && !Views.hasQuorum(view))) {
      tracker.requestRefresh();
    } else if (view.getShard() != pending.shard) {
      pending.moveToShard(view.getShard());
      sendRequest(pending, retries.planFirstSend(pending, view, nowMs), nowMs);
    } else if (retries.planNextSend(pending, last, view, nowMs) instanceof RetryPolicy.Send send) {
      if (pending.isTriedInPass(send.host())) {
        pending.pass++;
        tracker.requestRefresh();
      }
      sendRequest(pending, send, nowMs);
    } else if (retries.isRefusedByQuorum(pending, view, nowMs)) {
      if (pending.shedReason == RefusalReason.REFUSAL_REASON_OVERLOADED) {
        pending.window.recordShedRequest(nowMs);
      }
      completeRequest(pending, pending.createBackoff(environment.getRandom()));
    }
  }

  private void sendRequest(PendingRequest pending, RetryPolicy.Send send, long nowMs) {
    int host = send.host();

    pending.recordSend(host, send.admission(), nowMs, health.getDisconnectCount(host));
    health.recordRequest(host, nowMs);
    pending.observer.onSent(getHostName(host));
    ClientMessage message =
        ClientMessage.newBuilder()
            .setCallId(pending.callId)
            .setRequest(pending.request)
            .setAdmission(send.admission())
            .setSendTimeMs(nowMs)
            .setAcceptsFurtherReceipts(true)
            .setTimeoutMs(Math.clamp(pending.expiryMs - nowMs, 1, Integer.MAX_VALUE))
            .setTags(
                tagger.createTags(
                    pending.request.getRequest(),
                    host,
                    getCurrentState(),
                    tracker.getLearners(pending.shard),
                    nowMs))
            .build();
    environment.send(host, tracker.getRoster().getHost(host), message.toByteString());
  }

  private void onRefusal(PendingRequest pending, Attempt attempt, ManagerMessage message) {
    Progress progress = Progress.FAILED;
    switch (message.getRefusal().getReason()) {
      case REFUSAL_REASON_OVERLOADED, REFUSAL_REASON_RATE_LIMITED, REFUSAL_REASON_UNAVAILABLE -> {
        // An earlier send to the same host may still get its receipt.
        progress =
            attempt.expectedReplyCount > 0 && attempt.admission == Admission.ADMISSION_IF_IDLE
                ? Progress.WAITING
                : Progress.SHED;
        pending.refusedQueueing |=
            message.getRefusal().getReason() != RefusalReason.REFUSAL_REASON_UNAVAILABLE
                && attempt.admission != Admission.ADMISSION_IF_IDLE;
        pending.shedReason = message.getRefusal().getReason();
        pushback.recordRefusal(
            pending.shedReason, pending, attempt.host, environment.getMonotonicTimeMs());
      }
      case REFUSAL_REASON_NOT_MEMBER, REFUSAL_REASON_NO_QUORUM -> recordMisrouting(pending);
      case REFUSAL_REASON_INVALID, REFUSAL_REASON_NOT_AUTHENTIC, REFUSAL_REASON_FORBIDDEN ->
          attempt.rejected = true;
      default -> {}
    }
    failAttempt(pending, attempt, progress, Refusals.describeReply(message));
  }

  private void recordMisrouting(PendingRequest pending) {
    pending.misrouted = true;
    tracker.requestRefresh();
  }

  private void failAttempt(
      PendingRequest pending, Attempt attempt, Progress progress, String error) {
    attempt.progress = progress;
    pending.lastError = getHostName(attempt.host) + ": " + error;
    View view = getCurrentState().getView(pending.shard);
    if (attempt.rejected && retries.isRejected(pending, view, environment.getMonotonicTimeMs())) {
      completeRequest(pending, pending.createRejection());
    }
    advanceRequest(pending, environment.getMonotonicTimeMs());
  }

  private void verifyReceipt(PendingRequest pending, Attempt attempt, Receipt receipt) {
    VerifiedState state = getCurrentState();
    if (state.precedesHeader(receipt.getHeader())) {
      // The view may be invented, so hedging continues while the receipt waits.
      attempt.deferredReceipt = receipt;
      pending.lastError = "a receipt names a view that is not certified";
      tracker.requestRefresh();
      return;
    }
    attempt.deferredReceipt = null;
    checker.checkReceipt(
        pending,
        attempt.host,
        receipt,
        state,
        verified -> onVerifiedReceipt(pending, attempt, verified, state),
        error -> {
          health.recordFailure(attempt.host, attempt.lastSendMs, environment.getMonotonicTimeMs());
          failAttempt(pending, attempt, Progress.FAILED, error);
        });
  }

  private void onVerifiedReceipt(
      PendingRequest pending, Attempt attempt, Receipt receipt, VerifiedState state) {
    if (pending.completed) {
      return;
    }
    Outcome outcome = ReceiptOutcomes.findOutcome(pending.request, receipt, state);
    if (outcome == null) {
      ResultStatus status = receipt.getResult().getStatus();
      attempt.rejected =
          status == ResultStatus.RESULT_STATUS_NOT_AUTHENTIC
              || status == ResultStatus.RESULT_STATUS_DEADLINE_TOO_FAR;
      failAttempt(pending, attempt, Progress.FAILED, "the ordered copy had " + status);
      return;
    }
    pending.moved |= receipt.getHeader().getShard() != pending.shard;
    retries.recordReceipt(
        pending,
        attempt,
        receipt,
        state.getView(receipt.getHeader().getShard()),
        environment.getMonotonicTimeMs());
    auditor.addReceipt(state, pending, receipt);
    pending.observer.onReceiptVerified(getHostName(attempt.host));
    completeRequest(pending, outcome);
  }

  private void completeRequest(PendingRequest pending, Outcome outcome) {
    if (!pending.completed) {
      pending.completed = true;
      pending.window.recordOutcome(outcome instanceof Outcome.Certified);
      pendingRequests.remove(pending.callId);
      pending.callback.accept(outcome);
    }
  }

  private VerifiedState getCurrentState() {
    return Objects.requireNonNull(tracker.getState(), "a request was sent without a state");
  }

  private String getHostName(int host) {
    return tracker.getRoster().getHost(host).getName();
  }
}
