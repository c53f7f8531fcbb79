package io.cordon.replica;

import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.replica.proto.HostActivity;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Counts the host's replies to requests, since the start and over the last seconds. */
final class RequestStatistics {
  private static final long INTERVAL_MS = 1_000;
  private static final long WINDOW_MS = 10_000;

  /** A request without a reply after this time counts as failed, since its client has given up. */
  private static final long OVERDUE_MS = 5_000;

  /** Anyone can cause the other refusals, so they say nothing about the cluster. */
  private static final Set<RefusalReason> FAILURE_REASONS =
      EnumSet.of(
          RefusalReason.REFUSAL_REASON_NO_QUORUM,
          RefusalReason.REFUSAL_REASON_OVERLOADED,
          RefusalReason.REFUSAL_REASON_RATE_LIMITED,
          RefusalReason.REFUSAL_REASON_UNAVAILABLE);

  private static final class Interval {
    final long startMs;
    final Map<RefusalReason, Long> refusalCounts = new EnumMap<>(RefusalReason.class);
    final DurationHistogram latency = new DurationHistogram();
    long requestCount;
    long failedCount;

    /** Requests that arrived in the interval and have no reply yet. */
    long pendingCount;

    Interval(long startMs) {
      this.startMs = startMs;
    }
  }

  private final Environment environment;
  private final DurationHistogram latency = new DurationHistogram();
  private final LongConsumer failureCounter;
  private final Deque<Interval> intervals = new ArrayDeque<>();

  RequestStatistics(Environment environment) {
    this.environment = environment;
    Metrics metrics = environment.getMetrics();
    metrics.registerHistogram(
        "request_duration_seconds", "Time from a request's arrival to its receipt.", latency);
    failureCounter =
        metrics.registerCounter("failed_requests", "Valid requests that got no result.");
  }

  /** Returns the function that records the reply to a request that arrives now. */
  Consumer<ManagerMessage> startRequest() {
    long arrivalMs = environment.getMonotonicTimeMs();
    Interval arrival = getInterval(arrivalMs);
    arrival.pendingCount++;
    return reply -> {
      arrival.pendingCount--;
      recordReply(reply, arrivalMs);
    };
  }

  RequestSummary createSummary() {
    removeExpiredIntervals();
    Interval total = new Interval(0);
    for (Interval interval : intervals) {
      long ageMs = environment.getMonotonicTimeMs() - interval.startMs - INTERVAL_MS;
      long overdueCount = ageMs >= OVERDUE_MS ? interval.pendingCount : 0;
      total.requestCount += interval.requestCount + overdueCount;
      total.failedCount += interval.failedCount + overdueCount;
      total.latency.addAll(interval.latency);
      interval.refusalCounts.forEach(
          (reason, count) -> total.refusalCounts.merge(reason, count, Long::sum));
    }
    return new RequestSummary(
        WINDOW_MS, total.requestCount, total.failedCount, total.refusalCounts, total.latency);
  }

  /** Returns a report that has only the figures of attempts. */
  HostActivity.Builder createReport() {
    RequestSummary summary = createSummary();
    DurationHistogram durations = summary.latency();
    return HostActivity.newBuilder()
        .setAttemptCount((int) summary.requestCount())
        .setFailedAttemptCount((int) summary.failedCount())
        .setMeanLatencyMs((int) (durations.getSumMs() / Math.max(1, durations.getCount())));
  }

  private Interval getInterval(long nowMs) {
    if (intervals.isEmpty() || nowMs - intervals.getLast().startMs >= INTERVAL_MS) {
      removeExpiredIntervals();
      intervals.addLast(new Interval(nowMs));
    }
    return intervals.getLast();
  }

  private void recordReply(ManagerMessage reply, long arrivalMs) {
    long nowMs = environment.getMonotonicTimeMs();
    Interval interval = getInterval(nowMs);
    interval.requestCount++;
    if (reply.hasReceipt()) {
      interval.latency.addDuration(nowMs - arrivalMs);
      latency.addDuration(nowMs - arrivalMs);
    } else if (reply.hasRefusal()) {
      interval.refusalCounts.merge(reply.getRefusal().getReason(), 1L, Long::sum);
    }
    if (isFailure(reply)) {
      interval.failedCount++;
      failureCounter.accept(1);
    }
  }

  private static boolean isFailure(ManagerMessage reply) {
    ResultStatus status = reply.getReceipt().getResult().getStatus();
    return reply.getOutcomeUnknown()
        || FAILURE_REASONS.contains(reply.getRefusal().getReason())
        || status == ResultStatus.RESULT_STATUS_SERVICE_FAILED
        || status == ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED
        || status == ResultStatus.RESULT_STATUS_DEADLINE_PASSED;
  }

  /** An interval counts while its middle is in the window. */
  private void removeExpiredIntervals() {
    long oldestMs = environment.getMonotonicTimeMs() - WINDOW_MS - INTERVAL_MS / 2;
    intervals.removeIf(interval -> interval.startMs < oldestMs);
  }
}
