package io.cordon.replica.probe;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the objects of one host whose stalled batches go to other domains' witnesses. While the
 * host's own witness obtains the answers in time, others only repeat its work. Doing that for many
 * objects would use up the processor time and the budgets that blocked objects need.
 */
public final class RequesterBudget {
  private static final long URGENCY_LIFETIME_MS = 500;

  /**
   * A host's objects share the rate of this many. A slow member stalls a whole copyset, and probes
   * for each of its objects would keep that member saturated. See journal/slow-hosts.md.
   */
  private static final double FULL_RATE_OBJECTS = 2;

  /** The objects in which the local witness has found a member late since its last delivery. */
  private final BitSet lateObjects = new BitSet();

  /** The domains that any object of the host has asked in the tick {@link #askedTick}. */
  private final BitSet askedDomains = new BitSet();

  /**
   * By object and domain, until when the local witness's last finding of a silent member counts.
   */
  private final Map<Integer, Map<Integer, Long>> silenceEndTimesMs = new HashMap<>();

  /** The objects that have asked in {@link #sharedTick}, and their number in the tick before. */
  private final BitSet sharingObjects = new BitSet();

  private int sharingCount;
  private long sharedTick;
  private long askedTick;
  private int urgentObject;
  private long urgentEndMs = Long.MIN_VALUE;
  private int timelyObject;
  private long timelyObjectRound = -1;

  /** Records that the local witness gets nothing from the late member of {@code domain}. */
  void recordSilence(int object, int domain, long nowMs) {
    silenceEndTimesMs
        .computeIfAbsent(object, _ -> new HashMap<>())
        .put(domain, nowMs + URGENCY_LIFETIME_MS);
  }

  /** Returns the domains in which the member of {@code object} is silent. */
  Set<Integer> getSilentDomains(int object, long nowMs) {
    Map<Integer, Long> endTimesMs = silenceEndTimesMs.get(object);
    if (endTimesMs == null) {
      return Set.of();
    }
    endTimesMs.values().removeIf(endMs -> nowMs >= endMs);
    return Set.copyOf(endTimesMs.keySet());
  }

  /**
   * Returns whether {@code object} may ask at the full rate on a busy host too. One object with a
   * silent member suffices, because complaints add up over a host's members.
   */
  boolean tryAcquireUrgency(int object, long nowMs) {
    if (getSilentDomains(object, nowMs).isEmpty()
        || (object != urgentObject && nowMs < urgentEndMs)) {
      return false;
    }
    urgentObject = object;
    urgentEndMs = nowMs + URGENCY_LIFETIME_MS;
    return true;
  }

  /**
   * Records that {@code object} asks other domains in {@code tick}, and returns the share of the
   * full rate that it may use.
   */
  double acquireRateShare(int object, long tick) {
    if (tick != sharedTick) {
      sharingCount = tick == sharedTick + 1 ? sharingObjects.cardinality() : 0;
      sharingObjects.clear();
      sharedTick = tick;
    }
    sharingObjects.set(object);
    return Math.min(1, FULL_RATE_OBJECTS / Math.max(sharingCount, sharingObjects.cardinality()));
  }

  void setLate(int object, boolean late) {
    lateObjects.set(object, late);
  }

  /**
   * Returns the first of {@code domains} that another object has asked in this tick, so that both
   * requests share a frame, and otherwise the first one.
   */
  int selectDomain(List<Integer> domains, long tick) {
    if (tick != askedTick) {
      askedTick = tick;
      askedDomains.clear();
    }
    int domain = domains.stream().filter(askedDomains::get).findFirst().orElse(domains.getFirst());
    askedDomains.set(domain);
    return domain;
  }

  /** Admits each late object, and on a host with idle processor time one other in each round. */
  boolean admitsObject(int object, long round, boolean idle) {
    if (lateObjects.get(object)) {
      return true;
    }
    if (timelyObjectRound != round) {
      timelyObjectRound = round;
      timelyObject = object;
    }
    return idle && object == timelyObject;
  }
}
