package io.cordon.consensus.paxos;

import io.cordon.consensus.proto.Promise;
import io.cordon.consensus.proto.Proposal;
import io.cordon.protocol.Quorums;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the promises for one ballot. */
public final class Election {
  /**
   * A promise is unusable this long after the Prepare that it answers. A restarted standby, which
   * may have forgotten a promise, waits as long before it can be admitted.
   */
  static final int MAX_PROMISE_AGE_MS = 1_000;

  /** It doubles with each failed election, because an election takes two syncs in sequence. */
  private static final long MIN_TIMEOUT_MS = 1_000;

  /** Time for further standbys to answer before a majority settles for a cold start. */
  private static final int COLD_START_DELAY_MS = 100;

  /**
   * The outcome of a won election.
   *
   * @param latest the latest accepted proposal among the promises
   * @param holder the standby that reported it
   * @param warm a majority is recovered, so {@code latest} covers every block that was signed
   * @param disksIntact a majority has not lost its disk
   */
  public record Result(
      long ballot,
      Proposal latest,
      int holder,
      boolean warm,
      boolean disksIntact,
      List<Long> incarnations) {}

  private final long ballot;
  private final int standbyCount;
  private final long startMs;
  private final long timeoutMs;
  private final Map<Integer, Promise> promises = new TreeMap<>();
  private long majorityTimeMs;

  public Election(long ballot, int standbyCount, int failedElectionCount, long nowMs) {
    this.ballot = ballot;
    this.standbyCount = standbyCount;
    this.startMs = nowMs;
    this.timeoutMs = MIN_TIMEOUT_MS << failedElectionCount;
  }

  public long getAgeMs(long nowMs) {
    return nowMs - startMs;
  }

  /** A standby whose promise is discarded gets another Prepare, and answers it without a sync. */
  public void discardExpiredPromises(long nowMs) {
    promises
        .values()
        .removeIf(promise -> getAgeMs(nowMs) - promise.getElectionAgeMs() >= MAX_PROMISE_AGE_MS);
  }

  public void addPromise(int host, Promise promise, long nowMs) {
    if (promise.getBallot() == ballot
        && promises.put(host, promise) == null
        && promises.size() == Quorums.getMajority(standbyCount)) {
      majorityTimeMs = nowMs;
    }
  }

  public boolean hasPromise(int host) {
    return promises.containsKey(host);
  }

  /** Returns whether one more promise would complete a majority. */
  public boolean isNearMajority() {
    return promises.size() + 1 >= Quorums.getMajority(standbyCount);
  }

  /** A lone standby has no competitor, so a slow disk need not restart its election. */
  public boolean isExpired(long nowMs) {
    return standbyCount > 1 && nowMs - startMs >= timeoutMs;
  }

  public @Nullable Result tryFinish(long nowMs) {
    discardExpiredPromises(nowMs);
    int majority = Quorums.getMajority(standbyCount);
    if (promises.size() < majority || isExpired(nowMs)) {
      return null;
    }
    boolean warm = promises.values().stream().filter(Promise::getRecovered).count() >= majority;
    if (!warm && promises.size() < standbyCount && nowMs - majorityTimeMs < COLD_START_DELAY_MS) {
      return null;
    }
    Map.Entry<Integer, Promise> latest =
        promises.entrySet().stream()
            .reduce(
                (best, next) ->
                    Acceptor.isLater(next.getValue().getAccepted(), best.getValue().getAccepted())
                        ? next
                        : best)
            .orElseThrow();
    return new Result(
        ballot,
        latest.getValue().getAccepted(),
        latest.getKey(),
        warm,
        promises.values().stream().filter(promise -> !promise.getDiskLost()).count() >= majority,
        promises.values().stream().map(Promise::getIncarnation).toList());
  }

  public long getBallot() {
    return ballot;
  }
}
