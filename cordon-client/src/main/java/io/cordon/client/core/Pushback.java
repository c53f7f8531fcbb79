package io.cordon.client.core;

import io.cordon.protocol.LruCache;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.View;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Which hosts have recently refused each object's requests as overloaded or unavailable, and each
 * client's as rate-limited. One host may be hostile, so only q members together stop a failover.
 */
final class Pushback {
  private static final long MEMORY_MS = 2_000;
  private static final long UNAVAILABLE_MEMORY_MS = 300;
  private static final int MAX_KEYS = 1 << 14;
  private static final int SAMPLED_REFUSALS = 64;
  private static final int MIN_DOMINANT_REFUSALS = SAMPLED_REFUSALS / 4;

  /** {@code index} is that of the client for a rate limit, and otherwise of the object. */
  private record Key(RefusalReason reason, int index) {
    Key(RefusalReason reason, Request request) {
      this(
          reason,
          reason == RefusalReason.REFUSAL_REASON_RATE_LIMITED
              ? request.getClient()
              : request.getObject());
    }
  }

  private final LruCache<Key, Map<Integer, Long>> refusalTimesMs = new LruCache<>(MAX_KEYS);
  private final Map<Integer, Long> shedTimesMsByObject = new HashMap<>();
  private final int[] refusedClients = new int[SAMPLED_REFUSALS];
  private int nextSampleIndex;
  private long dominatedAtMs = Long.MIN_VALUE / 2;

  Pushback() {
    Arrays.fill(refusedClients, -1);
  }

  void recordRefusal(RefusalReason reason, Request request, int host, long nowMs) {
    Key key = new Key(reason, request);
    Map<Integer, Long> timesByHost = refusalTimesMs.get(key);
    if (timesByHost == null) {
      timesByHost = new HashMap<>();
      refusalTimesMs.put(key, timesByHost);
    }
    timesByHost.put(host, nowMs);
  }

  /** Records the first refusal of a request of {@code client} by an overloaded proposer. */
  void sampleClient(int client, long nowMs) {
    refusedClients[nextSampleIndex] = client;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLED_REFUSALS;
    if (isDominantClient(client)) {
      dominatedAtMs = nowMs;
    }
  }

  /** Records that a request to {@code object} has ended because of an overload. */
  void recordShedRequest(int object, long nowMs) {
    shedTimesMsByObject.put(object, nowMs);
  }

  boolean isShedding(int object, long nowMs) {
    return shedTimesMsByObject.get(object) instanceof Long timeMs && nowMs - timeMs <= MEMORY_MS;
  }

  boolean isRefusing(RefusalReason reason, Request request, int host, long nowMs) {
    Map<Integer, Long> timesByHost = refusalTimesMs.get(new Key(reason, request));
    return timesByHost != null
        && timesByHost.get(host) instanceof Long timeMs
        && nowMs - timeMs
            <= (reason == RefusalReason.REFUSAL_REASON_UNAVAILABLE
                ? UNAVAILABLE_MEMORY_MS
                : MEMORY_MS);
  }

  boolean isQuorumRefusing(RefusalReason reason, Request request, View view, long nowMs) {
    return refusalTimesMs.get(new Key(reason, request)) != null
        && view.getMembersList().stream()
                .filter(member -> isRefusing(reason, request, member.getHost(), nowMs))
                .count()
            >= Views.getQuorum(view);
  }

  boolean hasDominantClient(long nowMs) {
    return nowMs - dominatedAtMs <= MEMORY_MS;
  }

  /** Returns whether {@code client} has so many refusals that it would use up the retry budget. */
  boolean isDominantClient(int client) {
    int refusalCount = 0;
    for (int refusedClient : refusedClients) {
      refusalCount += refusedClient == client ? 1 : 0;
    }
    return refusalCount >= MIN_DOMINANT_REFUSALS;
  }
}
