package io.cordon.client;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the requests of one event loop signed by workers. A request after a pause is signed at once.
 * Others are taken together, because waking a thread or writing to a socket costs as much as a
 * signature. It is thread-safe.
 */
final class SigningQueue {
  private static final long DRAIN_INTERVAL_MS = 2;
  private static final int MAX_TASK_REQUESTS = 64;

  /** {@code expiryNs} is on the scale of {@link System#nanoTime}. */
  record Submission(
      ClientKey key, Request.Builder request, long expiryNs, Consumer<Outcome> callback) {}

  private final ScheduledExecutorService loop;
  private final List<? extends Executor> workers;
  private final LogTimeEstimator logTime;
  private final Supplier<@Nullable String> notReadyReason;
  private final BiConsumer<Submission, SignedRequest> receiver;
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private volatile boolean closed;
  private int nextWorker;

  /**
   * The callbacks run on {@code loop}. A submission that cannot reach {@code receiver} is refused.
   */
  SigningQueue(
      ScheduledExecutorService loop,
      List<? extends Executor> workers,
      LogTimeEstimator logTime,
      Supplier<@Nullable String> notReadyReason,
      BiConsumer<Submission, SignedRequest> receiver) {
    this.logTime = logTime;
    this.notReadyReason = notReadyReason;
    this.loop = loop;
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
    List<Submission> group;
    do {
      group = new ArrayList<>();
      while (group.size() < MAX_TASK_REQUESTS && submissions.poll() instanceof Submission next) {
        long remainingMs = TimeUnit.NANOSECONDS.toMillis(next.expiryNs() - System.nanoTime());
        next.request().setDeadlineMs(logTime.getLogTimeMs() + remainingMs);
        group.add(next);
      }
      startSigning(group);
    } while (group.size() == MAX_TASK_REQUESTS);
  }

  /** The signature covers the deadline, so a request waits here until log time is known. */
  private void refuseExpiredSubmissions(String reason) {
    long nowNs = System.nanoTime();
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
    nextWorker = (nextWorker + 1) % workers.size();
    executeOrRefuse(workers.get(nextWorker), () -> signRequests(group), group);
  }

  private void signRequests(List<Submission> group) {
    List<SignedRequest> signed = group.stream().map(s -> s.key().signRequest(s.request())).toList();
    Runnable delivery =
        () -> {
          for (int i = 0; i < group.size(); i++) {
            receiver.accept(group.get(i), signed.get(i));
          }
        };
    executeOrRefuse(loop, delivery, group);
  }

  private static void executeOrRefuse(Executor executor, Runnable task, List<Submission> group) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      group.forEach(submission -> submission.callback().accept(CordonClient.CLOSED));
    }
  }
}
