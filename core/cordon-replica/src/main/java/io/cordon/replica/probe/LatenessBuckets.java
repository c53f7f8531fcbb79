package io.cordon.replica.probe;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One leaky bucket of lateness for each shard and domain, so that a new replica id or another host
 * does not empty it.
 */
final class LatenessBuckets {

  private record Key(int shard, int domain) {}

  private record Level(long latenessMs, long timeMs) {}

  private final Map<Key, Level> levels = new HashMap<>();
  private final Map<Key, Long> accusedReplicaIds = new HashMap<>();
  private final long capacityMs;
  private final int leakDivisor;

  /** A bucket leaks 1 ms in each {@code leakDivisor} ms without lateness. */
  LatenessBuckets(long capacityMs, int leakDivisor) {
    this.capacityMs = capacityMs;
    this.leakDivisor = leakDivisor;
  }

  /**
   * Adds the {@code lateMs} up to {@code activeTimeMs}, and returns whether the bucket is full. It
   * leaks in active time, because the {@link ProbeClock} stands still between probes.
   */
  boolean addLateness(int shard, int domain, long lateMs, long activeTimeMs) {
    Key key = new Key(shard, domain);
    long latenessMs = lateMs;
    if (levels.get(key) instanceof Level level) {
      latenessMs +=
          Math.max(0, level.latenessMs() - (activeTimeMs - lateMs - level.timeMs()) / leakDivisor);
    }
    levels.put(key, new Level(Math.min(latenessMs, capacityMs), activeTimeMs));
    return latenessMs >= capacityMs;
  }

  void emptyBucket(int shard, int domain) {
    levels.remove(new Key(shard, domain));
  }

  /** Returns the bucket's level when it was last added to. */
  long getLatenessMs(int shard, int domain) {
    return levels.get(new Key(shard, domain)) instanceof Level level ? level.latenessMs() : 0;
  }

  /** Fills the bucket of {@code member}, which then leaks only while its domain is in the group. */
  void fillBucket(int shard, Member member, long activeTimeMs) {
    Key key = new Key(shard, member.getDomain());
    levels.put(key, new Level(capacityMs, activeTimeMs));
    accusedReplicaIds.put(key, member.getReplicaId());
  }

  /** Refills the buckets of the domains that have left their group after {@link #fillBucket}. */
  void refillAbsentDomains(LocalClusterState clusterState) {
    for (Key key : List.copyOf(accusedReplicaIds.keySet())) {
      Member member =
          clusterState.getGroup(key.shard()).getView().getMembersList().stream()
              .filter(other -> other.getDomain() == key.domain())
              .findFirst()
              .orElse(null);
      if (member == null) {
        levels.put(key, new Level(capacityMs, clusterState.getActiveTimeMs()));
      } else if (!Objects.equals(accusedReplicaIds.get(key), member.getReplicaId())) {
        accusedReplicaIds.remove(key);
      }
    }
  }
}
