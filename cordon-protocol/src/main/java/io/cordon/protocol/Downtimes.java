package io.cordon.protocol;

import io.cordon.protocol.proto.Downtime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Long intervals of log time without a commit, in which no consumer can read changes. */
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

  /** Returns the log time that precedes {@code logTimeMs} by {@code uptimeMs} without downtimes. */
  public static long subtractUptime(long logTimeMs, long uptimeMs, List<Downtime> downtimes) {
    long timeMs = logTimeMs - uptimeMs;
    for (Downtime downtime : downtimes.reversed()) {
      if (timeMs < downtime.getEndMs()) {
        timeMs -= getDurationMs(downtime);
      }
    }
    return timeMs;
  }

  private static long getDurationMs(Downtime downtime) {
    return downtime.getEndMs() - downtime.getStartMs();
  }
}
