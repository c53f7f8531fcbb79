package io.cordon.client;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the requests of one event loop signed by workers. A request after a pause is signed at once.
 * Others are taken together, because waking a thread or writing to a socket costs as much as a
 * signature. It is thread-safe.
 */
final class SigningQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(SigningQueue.class);
  private static final long DRAIN_INTERVAL_MS = 2;
  private static final long EXPIRY_SCAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_TASK_REQUESTS = 64;

  /** The same workers verify receipts, which must not wait behind a backlog of new requests. */
  static final int MAX_TASKS_PER_WORKER = 4;

  /** A shorter backlog is never refused, so that a pause of the process fails no request. */
  static final int MAX_UNREFUSED_BACKLOG = 4_096;

  private static final long MAX_BACKLOG_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** During an overload, as many requests are in flight as got a receipt in this time. */
  private static final double WINDOW_DURATION_NS = 1.5e9;

  private static final int MIN_WINDOW_REQUESTS = 1_024;

  private static final Outcome OVERLOADED =
      new Outcome.Refused(
          Outcome.RefusalCause.CLIENT_UNAVAILABLE,
          "requests are submitted faster than the client can complete them");

  /** {@code expiryNs} is on the scale of {@link System#nanoTime}. */
  record Submission(
      ClientKey key,
      Request.Builder request,
      long expiryNs,
      RequestObserver observer,
      Consumer<Outcome> callback) {
    Submission(ClientKey key, Request.Builder request, long expiryNs, Consumer<Outcome> callback) {
      this(key, request, expiryNs, RequestObserver.NONE, callback);
    }

    Submission withCallback(Consumer<Outcome> newCallback) {
      return new Submission(key, request, expiryNs, observer, newCallback);
    }
  }

  private final ScheduledExecutorService loop;
  private final LongSupplier clockNs;
  private final List<? extends Executor> workers;
  private final LogTimeEstimator logTime;
  private final Supplier<@Nullable String> notReadyReason;
  private final BiConsumer<Submission, SignedRequest> receiver;
  private final Queue<Submission> submissions = new LinkedBlockingQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private volatile boolean closed;
  private int nextWorker;
  private int taskCount;
  private int inFlightCount;

  /** Receipts, decayed with the time constant {@link #WINDOW_DURATION_NS}. */
  private double receiptCount;

  private long decayedAtNs;
  private long scannedAtNs;

  /**
   * When the backlog began to exceed half of {@link #MAX_UNREFUSED_BACKLOG}, or null if it does
   * not.
   */
  private @Nullable Long backlogStartNs;

  /**
   * The callbacks run on {@code loop}. A submission that cannot reach {@code receiver} is refused.
   */
  SigningQueue(
      ScheduledExecutorService loop,
      LongSupplier clockNs,
      List<? extends Executor> workers,
      LogTimeEstimator logTime,
      Supplier<@Nullable String> notReadyReason,
      BiConsumer<Submission, SignedRequest> receiver) {
    this.logTime = logTime;
    this.notReadyReason = notReadyReason;
    this.loop = loop;
    this.clockNs = clockNs;
    decayedAtNs = clockNs.getAsLong();
    scannedAtNs = decayedAtNs;
    this.workers = workers;
    this.receiver = receiver;
  }

  void addSubmission(Submission submission) {
    submissions.add(submission);
    if (closed) {
      close();
    } else {
      scheduleDrain(0);
    }
  }

  /** Refuses the waiting submissions and all later ones. It precedes the loop's shutdown. */
  void close() {
    closed = true;
    while (submissions.poll() instanceof Submission submission) {
      submission.callback().accept(CordonClient.CLOSED);
    }
  }

  private void scheduleDrain(long delayMs) {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      try {
        var _ = loop.schedule(this::drainSubmissions, delayMs, TimeUnit.MILLISECONDS);
      } catch (RejectedExecutionException e) {
        close();
      }
    }
  }

  private void drainSubmissions() {
    drainScheduled.set(false);
    if (submissions.isEmpty()) {
      return;
    }
    scheduleDrain(DRAIN_INTERVAL_MS);
    if (!logTime.isConfirmed() && notReadyReason.get() instanceof String reason) {
      refuseExpiredSubmissions(reason);
      return;
    }
    refuseBacklog();
    startTasks();
    if (!submissions.isEmpty() && clockNs.getAsLong() - scannedAtNs >= EXPIRY_SCAN_INTERVAL_NS) {
      scannedAtNs = clockNs.getAsLong();
      refuseExpiredSubmissions("earlier requests of this client are still pending");
    }
  }

  /**
   * Refuses the oldest submissions, so that those that are sent have most of their timeout left.
   */
  private void refuseBacklog() {
    if (submissions.size() <= MAX_UNREFUSED_BACKLOG / 2) {
      backlogStartNs = null;
    } else if (backlogStartNs == null) {
      backlogStartNs = clockNs.getAsLong();
    } else if (isOverloaded()) {
      for (int count = submissions.size() - MAX_UNREFUSED_BACKLOG;
          count > 0 && submissions.poll() instanceof Submission oldest;
          count--) {
        oldest.callback().accept(OVERLOADED);
      }
    }
  }

  /** Only the loop may call it. */
  boolean isOverloaded() {
    return backlogStartNs != null
        && clockNs.getAsLong() - backlogStartNs >= MAX_BACKLOG_DURATION_NS;
  }

  /** Each request in flight costs the loop time, so more of them would lower its throughput. */
  private boolean isWindowFull() {
    long nowNs = clockNs.getAsLong();
    receiptCount *= Math.exp((decayedAtNs - nowNs) / WINDOW_DURATION_NS);
    decayedAtNs = nowNs;
    return isOverloaded() && inFlightCount >= Math.max(MIN_WINDOW_REQUESTS, receiptCount);
  }

  /** The returned submission ignores every outcome after the first. */
  private Submission trackOutcome(Submission submission) {
    AtomicBoolean completed = new AtomicBoolean();
    return submission.withCallback(
        outcome -> {
          if (completed.getAndSet(true)) {
            return;
          }
          inFlightCount--;
          receiptCount += outcome instanceof Outcome.Certified ? 1 : 0;
          submission.callback().accept(outcome);
        });
  }

  private void startTasks() {
    while (taskCount < MAX_TASKS_PER_WORKER * workers.size()
        && !submissions.isEmpty()
        && !isWindowFull()) {
      List<Submission> group = new ArrayList<>();
      while (group.size() < MAX_TASK_REQUESTS && submissions.poll() instanceof Submission next) {
        long remainingMs = TimeUnit.NANOSECONDS.toMillis(next.expiryNs() - clockNs.getAsLong());
        next.request().setDeadlineMs(logTime.computeDeadlineMs(remainingMs));
        group.add(next);
      }
      startSigning(group);
    }
  }

  /**
   * A request waits here for the window, and for log time, because its signature covers the
   * deadline.
   */
  private void refuseExpiredSubmissions(String reason) {
    long nowNs = clockNs.getAsLong();
    for (Submission submission : submissions) {
      if (nowNs - submission.expiryNs() >= 0 && submissions.remove(submission)) {
        submission
            .callback()
            .accept(
                new Outcome.Refused(
                    Outcome.RefusalCause.CLUSTER_UNAVAILABLE,
                    "not sent before the timeout; last error: " + reason));
      }
    }
  }

  private void startSigning(List<Submission> group) {
    taskCount++;
    inFlightCount += group.size();
    nextWorker = (nextWorker + 1) % workers.size();
    executeOrRefuse(workers.get(nextWorker), () -> signRequests(group), group);
  }

  private void signRequests(List<Submission> group) {
    List<Runnable> deliveries = group.stream().map(this::signRequest).toList();
    Runnable delivery =
        () -> {
          deliveries.forEach(Runnable::run);
          taskCount--;
          if (submissions.size() >= MAX_TASK_REQUESTS && logTime.isConfirmed()) {
            startTasks();
          }
        };
    executeOrRefuse(loop, delivery, group);
  }

  /** Returns the task that continues the request on the loop. A failure ends only that request. */
  private Runnable signRequest(Submission submission) {
    Submission tracked = trackOutcome(submission);
    try {
      SignedRequest signed = submission.key().signRequest(submission.request());
      return () -> deliverRequest(tracked, signed);
    } catch (RuntimeException e) {
      LOGGER.error("cannot sign a request", e);
      Outcome refusal =
          new Outcome.Refused(Outcome.RefusalCause.CLIENT_UNAVAILABLE, "signing failed: " + e);
      return () -> tracked.callback().accept(refusal);
    }
  }

  private void deliverRequest(Submission submission, SignedRequest request) {
    try {
      receiver.accept(submission, request);
    } catch (RuntimeException e) {
      LOGGER.error("cannot submit a signed request", e);
      submission.callback().accept(new Outcome.Unknown("submission failed: " + e));
    }
  }

  private static void executeOrRefuse(Executor executor, Runnable task, List<Submission> group) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      group.forEach(submission -> submission.callback().accept(CordonClient.CLOSED));
    }
  }
}
