package io.cordon.replica.host;

import io.cordon.protocol.Batches;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.SignedRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Limits the <em>replays</em> of each proposer's host: batches that have no new request. Every
 * batch costs all copies a write, a vote and a header, so otherwise each hostile copy could
 * multiply a shard's load.
 *
 * <p>A request is new unless it has expired, or has in the current view been executed or recently
 * proposed. That is decided on arrival, so it also covers batches that are never ordered. The table
 * forgets at random, which only admits more.
 */
public final class ReplayFilter {
  /** What this host knows of a request in one view. */
  public enum RequestState {
    NEW,
    /** Another copy may execute first. */
    PROPOSED,
    /** It has executed or expired. */
    SETTLED
  }

  public static final int ROUNDS_PER_REPLAY = 4;
  public static final int OWN_BURST_REPLAYS = 16;

  /** Above a proposer's own burst, because it can have missed a batch that this host has seen. */
  public static final int PEER_BURST_REPLAYS = 24;

  private static final int MAX_RESERVED_TOKENS = OWN_BURST_REPLAYS * ROUNDS_PER_REPLAY / 2;
  private static final int INDEX_BITS = 15;
  private static final int EXECUTED = -1;

  private final int localHost;
  private final LocalClusterState clusterState;
  private final Map<Integer, RoundBucket> bucketsByHost = new HashMap<>();
  private final Map<Integer, Long> ownReplayRoundsByShard = new HashMap<>();

  /** Secret, so that no peer can choose the entry that a request evicts. */
  private final long multiplier;

  private final int[] fingerprints = new int[1 << INDEX_BITS];

  /** The low 31 bits of the round of each entry's proposal, or {@link #EXECUTED}. */
  private final int[] rounds = new int[1 << INDEX_BITS];

  /** The low bits of each entry's proposing host. */
  private final short[] hosts = new short[1 << INDEX_BITS];

  ReplayFilter(int localHost, LocalClusterState clusterState, long seed) {
    this.localHost = localHost;
    this.clusterState = clusterState;
    multiplier = seed | 1;
  }

  /**
   * Records a proposal of {@code host}, unless it is a replay that exceeds the host's budget.
   *
   * @param isAddressed whether a session tag shows that a client sent the batch's first request to
   *     {@code host}. Otherwise a fast relay could turn a correct proposer's batches into replays.
   */
  public boolean tryAdmitProposal(
      int host,
      int shard,
      long viewNumber,
      List<SignedRequest> requests,
      BooleanSupplier isAddressed) {
    long round = clusterState.getCommitIndex();
    long[] keys = Batches.listRequestKeys(requests);
    boolean hasNewRequest = false;
    for (int index = 0; index < keys.length; index++) {
      long hash = computeHash(keys[index], viewNumber);
      if (!isExpired(requests.get(index))
          && (!isKnown(hash, round)
              || (index == 0 && isProposedByOther(hash, host) && isAddressed.getAsBoolean()))) {
        hosts[getIndex(hash)] = (short) host;
        hasNewRequest = true;
        putEntry(hash, (int) round & Integer.MAX_VALUE);
      }
    }
    return hasNewRequest || tryChargeReplay(host, shard, round);
  }

  /**
   * {@code keys} is the result of {@link Batches#listRequestKeys} for a batch that was ordered in
   * {@code viewNumber}.
   */
  public void recordExecuted(long viewNumber, long[] keys) {
    for (long key : keys) {
      putEntry(computeHash(key, viewNumber), EXECUTED);
    }
  }

  public RequestState getRequestState(long viewNumber, SignedRequest request) {
    if (isExpired(request)) {
      return RequestState.SETTLED;
    }
    long hash = computeHash(Batches.listRequestKeys(List.of(request))[0], viewNumber);
    if (!isKnown(hash, clusterState.getCommitIndex())) {
      return RequestState.NEW;
    }
    return rounds[getIndex(hash)] == EXECUTED ? RequestState.SETTLED : RequestState.PROPOSED;
  }

  private boolean isExpired(SignedRequest request) {
    return request.getRequest().getDeadlineMs() < clusterState.getLogTimeMs();
  }

  private boolean tryChargeReplay(int host, int shard, long round) {
    int burstCount = host == localHost ? OWN_BURST_REPLAYS : PEER_BURST_REPLAYS;
    RoundBucket bucket =
        bucketsByHost.computeIfAbsent(host, _ -> new RoundBucket(burstCount * ROUNDS_PER_REPLAY));
    int reservedCount = host == localHost ? countReservedTokens(shard, round) : 0;
    if (bucket.getTokenCount(round) < ROUNDS_PER_REPLAY + reservedCount) {
      return false;
    }
    bucket.takeTokens(ROUNDS_PER_REPLAY, round);
    if (host == localHost) {
      ownReplayRoundsByShard.put(shard, round);
    }
    return true;
  }

  /**
   * The more recent a shard's last replay, the more of this host's tokens it leaves to the other
   * shards. So they take turns, and a flooded shard delays no repeat to an idle one.
   */
  private int countReservedTokens(int shard, long round) {
    return ownReplayRoundsByShard.get(shard) instanceof Long lastRound
        ? Math.clamp(
            MAX_RESERVED_TOKENS - (round - lastRound) / ROUNDS_PER_REPLAY, 0, MAX_RESERVED_TOKENS)
        : 0;
  }

  /** A request of a stalled batch is new again, or a hostile proposer could block its hedges. */
  private boolean isKnown(long hash, long round) {
    int index = getIndex(hash);
    return fingerprints[index] == getFingerprint(hash)
        && (rounds[index] == EXECUTED
            || ((round - rounds[index]) & Integer.MAX_VALUE) < FeedMonitor.MIN_STALL_ROUNDS);
  }

  private boolean isProposedByOther(long hash, int host) {
    return rounds[getIndex(hash)] != EXECUTED && hosts[getIndex(hash)] != (short) host;
  }

  private void putEntry(long hash, int round) {
    fingerprints[getIndex(hash)] = getFingerprint(hash);
    rounds[getIndex(hash)] = round;
  }

  private long computeHash(long key, long viewNumber) {
    return (key + viewNumber) * multiplier;
  }

  private static int getIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - INDEX_BITS));
  }

  private static int getFingerprint(long hash) {
    return (int) (hash >>> (Integer.SIZE - INDEX_BITS));
  }
}
