package io.cordon.client.core;

import io.cordon.protocol.LruCache;
import io.cordon.protocol.RecentSources;
import io.cordon.protocol.RequestPriority;
import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.View;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Which hosts have recently refused each shard's requests as overloaded or unavailable, and each
 * client's as rate-limited. One host may be hostile, so only q members together stop a failover.
 */
final class Pushback {
  private static final long MEMORY_MS = 2_000;
  private static final long UNAVAILABLE_MEMORY_MS = 300;
  private static final long SHEDDING_MEMORY_MS = 10_000;
  private static final long MAX_BACKLOG_MS = 3_000;
  private static final int MAX_KEYS = 1 << 14;

  /** Hosts refuse this many requests cheaply, and may have room for them again. */
  private static final int SPARE_CREDITS_PER_SECOND = 100;

  /** {@code index} is that of the client for a rate limit, and otherwise of the shard. */
  private record Key(RefusalReason reason, int index) {
    Key(RefusalReason reason, PendingRequest pending) {
      this(
          reason,
          reason == RefusalReason.REFUSAL_REASON_RATE_LIMITED
              ? pending.request.getRequest().getClient()
              : pending.shard);
    }
  }

  private record Windows(
      RecentSources clients, RecentSources objects, List<SendWindow> byPriority) {}

  private record Backlog(long reportTimeMs, long endTimeMs) {}

  private final LruCache<Key, Map<Integer, Long>> refusalTimesMs = new LruCache<>(MAX_KEYS);

  private final Map<Integer, Windows> windowsByShard = new HashMap<>();
  private final Map<Integer, Backlog> backlogsByHost = new HashMap<>();
  private final TokenBucket spareCredits;
  private long lastBacklogEndMs = Long.MIN_VALUE;

  Pushback(long nowMs) {
    spareCredits = new TokenBucket(SPARE_CREDITS_PER_SECOND, SPARE_CREDITS_PER_SECOND, nowMs);
  }

  /** Records a new request to a shard of {@code objectCount} objects. */
  SendWindow selectWindow(int shard, int objectCount, Request request) {
    Windows windows =
        windowsByShard.computeIfAbsent(
            shard,
            _ ->
                new Windows(
                    new RecentSources(),
                    new RecentSources(),
                    Arrays.stream(RequestPriority.values())
                        .map(_ -> new SendWindow(spareCredits))
                        .toList()));
    RequestPriority priority =
        windows.clients().recordRequest(request.getClient())
            ? RequestPriority.DOMINANT_CLIENT
            : RequestPriority.classifyObject(windows.objects(), request.getObject(), objectCount);
    return windows.byPriority().get(priority.ordinal());
  }

  void recordRefusal(RefusalReason reason, PendingRequest pending, int host, long nowMs) {
    Key key = new Key(reason, pending);
    Map<Integer, Long> timesByHost = refusalTimesMs.get(key);
    if (timesByHost == null) {
      timesByHost = new HashMap<>();
      refusalTimesMs.put(key, timesByHost);
    }
    timesByHost.put(host, nowMs);
  }

  /** A backlog of unread calls delays every shard's requests, and also the next refusal. */
  void recordBacklog(int host, long backlogMs, long nowMs) {
    long endMs = nowMs + MEMORY_MS + Math.min(backlogMs, MAX_BACKLOG_MS);
    backlogsByHost.put(host, new Backlog(nowMs, endMs));
    lastBacklogEndMs = Math.max(lastBacklogEndMs, endMs);
  }

  /**
   * A host with a backlog refuses every second call at once. So the backlog has ended if a call
   * that was sent after the host's last such refusal gets its receipt before another.
   */
  void recordReceipt(int host, long sendTimeMs) {
    if (backlogsByHost.get(host) instanceof Backlog backlog && sendTimeMs > backlog.reportTimeMs) {
      backlogsByHost.remove(host);
    }
  }

  boolean hasBacklog(int host, long nowMs) {
    return nowMs < lastBacklogEndMs
        && backlogsByHost.get(host) instanceof Backlog backlog
        && nowMs < backlog.endTimeMs;
  }

  boolean isShedding(int shard, long nowMs) {
    return windowsByShard.get(shard) instanceof Windows windows
        && windows.byPriority().stream().anyMatch(window -> window.isShedding(nowMs));
  }

  boolean isRefusing(RefusalReason reason, PendingRequest pending, int host, long nowMs) {
    if (reason == RefusalReason.REFUSAL_REASON_OVERLOADED && hasBacklog(host, nowMs)) {
      return true;
    }
    Map<Integer, Long> timesByHost = refusalTimesMs.get(new Key(reason, pending));
    return timesByHost != null
        && timesByHost.get(host) instanceof Long timeMs
        && nowMs - timeMs <= getMemoryMs(reason, pending.shard, nowMs);
  }

  /**
   * Returns a host whose last refusal for overload is old, and counts it as refusing again. Only
   * one request then tests it, however long its reply takes.
   */
  OptionalInt tryAcquireProbe(PendingRequest pending, View view, long nowMs) {
    Map<Integer, Long> timesByHost =
        refusalTimesMs.get(new Key(RefusalReason.REFUSAL_REASON_OVERLOADED, pending));
    for (Member member : view.getMembersList()) {
      if (timesByHost != null
          && nowMs - timesByHost.getOrDefault(member.getHost(), nowMs) > MEMORY_MS) {
        timesByHost.put(member.getHost(), nowMs);
        return OptionalInt.of(member.getHost());
      }
    }
    return OptionalInt.empty();
  }

  void recordIdleHost(PendingRequest pending, int host) {
    Map<Integer, Long> timesByHost =
        refusalTimesMs.get(new Key(RefusalReason.REFUSAL_REASON_OVERLOADED, pending));
    if (timesByHost != null) {
      timesByHost.remove(host);
    }
  }

  private long getMemoryMs(RefusalReason reason, int shard, long nowMs) {
    if (reason == RefusalReason.REFUSAL_REASON_UNAVAILABLE) {
      return UNAVAILABLE_MEMORY_MS;
    }
    return isShedding(shard, nowMs) ? SHEDDING_MEMORY_MS : MEMORY_MS;
  }

  boolean isQuorumRefusing(RefusalReason reason, PendingRequest pending, View view, long nowMs) {
    return (nowMs < lastBacklogEndMs || refusalTimesMs.get(new Key(reason, pending)) != null)
        && view.getMembersList().stream()
                .filter(member -> isRefusing(reason, pending, member.getHost(), nowMs))
                .count()
            >= Views.getQuorum(view);
  }
}
