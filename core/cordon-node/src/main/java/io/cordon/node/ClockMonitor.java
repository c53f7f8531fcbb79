package io.cordon.node;

import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.runtime.Environment;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the host's wall clock with log time, and reports a difference. A feed that lags looks
 * like a clock that is ahead, so the monitor then measures the lag with a query to the validator.
 */
final class ClockMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ClockMonitor.class);
  private static final long CHECK_INTERVAL_MS = 1_000;
  private static final int MAX_PENDING_SAMPLE_COUNT = 64;

  /** The monitor's queries have the sequences below this one, which no other core uses. */
  private static final long END_QUERY_SEQUENCE = Long.MIN_VALUE / 2;

  /** {@code activeTimeMs} is that of the last update when the sample was taken. */
  private record Sample(long offsetMs, long activeTimeMs) {}

  private final Environment environment;
  private final LocalClusterState clusterState;
  private final Consumer<OrderQuery> querySender;
  private final TreeMap<Long, Sample> pendingSamplesBySequence = new TreeMap<>();
  private long nextSequence = Long.MIN_VALUE;
  private long lastLogTimeMs;
  private long lastSampleMs;
  private long offsetMs;
  private boolean wasAdvancing;

  ClockMonitor(
      Environment environment, LocalClusterState clusterState, Consumer<OrderQuery> querySender) {
    this.querySender = querySender;
    this.environment = environment;
    this.clusterState = clusterState;
  }

  void start() {
    environment
        .getMetrics()
        .registerGauge(
            "clock_offset_seconds", "The wall clock minus log time.", () -> offsetMs / 1_000);
    environment.scheduleRepeating(CHECK_INTERVAL_MS, this::measureOffset);
  }

  /** Returns the wall clock minus log time when the log last ran. */
  long getOffsetMs() {
    return offsetMs;
  }

  static boolean isReplyToMonitor(OrderStatus status) {
    return status.getSequence() < END_QUERY_SEQUENCE;
  }

  /** The validator answered after the sample was taken, so the reply's own delay has no effect. */
  void onOrderStatus(OrderStatus status) {
    if (pendingSamplesBySequence.remove(status.getSequence()) instanceof Sample sample) {
      long lagMs = status.getActiveTimeMs() - sample.activeTimeMs();
      reportOffset(sample.offsetMs() - Math.clamp(lagMs, 0, sample.offsetMs()));
    }
  }

  /** Two samples agree only if log time ran at its normal rate, not in a stall or a catch-up. */
  private void measureOffset() {
    long sampleMs = environment.getWallTimeMs() - clusterState.getLogTimeMs();
    boolean advancing = clusterState.getLogTimeMs() > lastLogTimeMs;
    // The first commits after a stall advance log time only to the start of the stall.
    if (advancing && wasAdvancing && Math.abs(sampleMs - lastSampleMs) < CHECK_INTERVAL_MS / 2) {
      if (sampleMs > Limits.CLOCK_WARNING_OFFSET_MS) {
        queryFeedLag(sampleMs);
      } else {
        pendingSamplesBySequence.clear();
        reportOffset(sampleMs);
      }
    }
    lastLogTimeMs = clusterState.getLogTimeMs();
    lastSampleMs = sampleMs;
    wasAdvancing = advancing;
  }

  private void queryFeedLag(long sampleMs) {
    if (pendingSamplesBySequence.size() == MAX_PENDING_SAMPLE_COUNT) {
      pendingSamplesBySequence.pollFirstEntry();
    }
    long sequence = nextSequence++;
    pendingSamplesBySequence.put(sequence, new Sample(sampleMs, clusterState.getActiveTimeMs()));
    querySender.accept(OrderQuery.newBuilder().setSequence(sequence).build());
  }

  private void reportOffset(long newOffsetMs) {
    if (isExcessive(newOffsetMs) && !isExcessive(offsetMs)) {
      LOG.atWarn()
          .addKeyValue("offset_ms", newOffsetMs)
          .log("the wall clock differs from log time");
    } else if (!isExcessive(newOffsetMs) && isExcessive(offsetMs)) {
      LOG.info("the wall clock agrees with log time again");
    }
    offsetMs = newOffsetMs;
  }

  private static boolean isExcessive(long offsetMs) {
    return Math.abs(offsetMs) > Limits.CLOCK_WARNING_OFFSET_MS;
  }
}
