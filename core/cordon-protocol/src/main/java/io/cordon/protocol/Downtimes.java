package io.cordon.protocol;

import io.cordon.protocol.proto.Downtime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Long intervals of log time without a commit or with unconfirmed time, in which no request is
 * ordered.
 */
public final class Downtimes {
  public static final long MIN_DURATION_MS = Duration.ofMinutes(10).toMillis();
  private static final int MAX_COUNT = 16;

  private Downtimes() {}

  /**
   * Returns at most {@code MAX_COUNT} downtimes. The oldest one is added to the start of the next,
   * so that many short downtimes do not make a long one count as uptime.
   */
  public static List<Downtime> appendDowntime(List<Downtime> downtimes, long startMs, long endMs) {
    List<Downtime> appended = new ArrayList<>(downtimes);
    appended.add(Downtime.newBuilder().setStartMs(startMs).setEndMs(endMs).build());
    if (appended.size() > MAX_COUNT) {
      Downtime oldest = appended.removeFirst();
      Downtime.Builder next = appended.getFirst().toBuilder();
      appended.set(0, next.setStartMs(next.getStartMs() - getDurationMs(oldest)).build());
    }
    return appended;
  }

  /**
   * Returns the list after a commit that steps from {@code previousMs} to {@code logTimeMs}. While
   * log time is unconfirmed, the last downtime is open: it ends at {@link Long#MAX_VALUE}.
   */
  public static List<Downtime> advanceTime(
      List<Downtime> downtimes, long previousMs, long logTimeMs, boolean isUnconfirmed) {
    boolean isOpen = !downtimes.isEmpty() && downtimes.getLast().getEndMs() == Long.MAX_VALUE;
    if (isUnconfirmed) {
      return isOpen ? downtimes : appendDowntime(downtimes, previousMs, Long.MAX_VALUE);
    }
    List<Downtime> closed =
        isOpen ? List.copyOf(downtimes.subList(0, downtimes.size() - 1)) : downtimes;
    long startMs = isOpen ? downtimes.getLast().getStartMs() : previousMs;
    return logTimeMs - startMs >= MIN_DURATION_MS
        ? appendDowntime(closed, startMs, logTimeMs)
        : closed;
  }

  /** Returns the log time that precedes {@code logTimeMs} by {@code uptimeMs} without downtimes. */
  public static long subtractUptime(long logTimeMs, long uptimeMs, List<Downtime> downtimes) {
    long timeMs = logTimeMs - uptimeMs;
    for (Downtime downtime : downtimes.reversed()) {
      if (timeMs < downtime.getEndMs()) {
        timeMs -= Math.min(downtime.getEndMs(), logTimeMs) - downtime.getStartMs();
      }
    }
    return timeMs;
  }

  private static long getDurationMs(Downtime downtime) {
    return downtime.getEndMs() - downtime.getStartMs();
  }
}
