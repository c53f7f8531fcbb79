package io.cordon.replica.transfer;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Member;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.TransferPacer;
import io.cordon.replica.store.BatchStore.StoredBatch;

/**
 * Decides what this host serves. A correct replica needs each entry, batch and chunk about once, so
 * the first copy is free, and repeats are charged to a small budget of the requester's domain.
 */
public final class TransferQuotas {
  static final int REPEAT_BYTES_PER_SECOND = 64 << 10;
  static final int REPEAT_BURST_BYTES = 1 << 20;

  /** For a group without a quorum, whose sources no other candidate can replace. */
  private static final int QUORUM_REPEAT_BYTES_PER_SECOND = 2 << 20;

  /** In chunks a second. A chunk costs a one-core source 3 ms: a tenth of the idle time. */
  private static final double RATE_PER_IDLE_PROCESSOR = 30;

  private static final long MS_PER_SECOND = 1_000;
  private static final long LEARNER_BURST_MS = 200;

  /** A download can start again from a newer checkpoint. */
  private static final int FREE_STATE_COPIES = 2;

  private static final int FREE_EXTRA_CHUNKS = 4;

  private static final int MAX_TRACKED_REQUESTERS = 4096;

  private record Requester(int host, int shard) {}

  private final ReplicaContext context;
  private final Quota repeatLimiter = new Quota(REPEAT_BYTES_PER_SECOND, REPEAT_BURST_BYTES);
  private final Quota quorumRepeatLimiter =
      new Quota(QUORUM_REPEAT_BYTES_PER_SECOND, QUORUM_REPEAT_BYTES_PER_SECOND);
  private final LruCache<Requester, Long> servedHeights = new LruCache<>(MAX_TRACKED_REQUESTERS);
  private final LruCache<Long, Integer> chunkCountsByReplica =
      new LruCache<>(MAX_TRACKED_REQUESTERS);

  private final SharedChunkRate learnerRate = new SharedChunkRate(LEARNER_BURST_MS);

  public TransferQuotas(ReplicaContext context) {
    this.context = context;
  }

  /** Returns the height above which entries are free, and records that {@code height} is served. */
  public long advanceServedHeight(int host, int shard, long height) {
    Requester requester = new Requester(host, shard);
    long servedHeight = servedHeights.get(requester) instanceof Long known ? known : 0;
    servedHeights.put(requester, Math.max(servedHeight, height));
    return servedHeight;
  }

  /** Returns whether the domain of {@code host} gets {@code batch} for the first time. */
  public boolean markServed(int host, StoredBatch batch) {
    long mask = 1L << (context.getNewestRoster().getDomainOf(host) % Long.SIZE);
    boolean first = (batch.servedDomainMask & mask) == 0;
    batch.servedDomainMask |= mask;
    return first;
  }

  public boolean tryChargeRepeat(int host, long byteCount) {
    return repeatLimiter.tryAcquire(context.getNewestRoster(), host, byteCount, context.getNowMs());
  }

  /**
   * A restart discards the last received chunks. A group with a quorum can wait for another
   * candidate; one that {@code lacksQuorum} gets its repeats at a higher rate.
   */
  public boolean tryAdmitChunk(
      Member requester, boolean isPaced, boolean lacksQuorum, ObjectState state) {
    Roster roster = context.getNewestRoster();
    int host = requester.getHost();
    long byteCount = Math.min(StateChunk.SPAN_BYTES, state.getByteCount());
    int servedCount =
        chunkCountsByReplica.get(requester.getReplicaId()) instanceof Integer count ? count : 0;
    if (servedCount >= FREE_STATE_COPIES * state.getChunkCount() + FREE_EXTRA_CHUNKS) {
      return lacksQuorum
          ? quorumRepeatLimiter.tryAcquire(roster, host, byteCount, context.getNowMs())
          : tryChargeRepeat(host, byteCount);
    }

    if (isPaced && !tryChargeLearner(roster.getDomainOf(host), byteCount)) {
      return false;
    }
    chunkCountsByReplica.put(requester.getReplicaId(), servedCount + 1);
    return true;
  }

  private boolean tryChargeLearner(int domain, long byteCount) {
    double rate =
        Math.clamp(
            RATE_PER_IDLE_PROCESSOR * context.load.getSpareProcessorCount(),
            TransferPacer.MIN_BACKGROUND_RATE,
            TransferPacer.MAX_BACKGROUND_RATE);
    long costMs = (long) (MS_PER_SECOND * byteCount / (rate * StateChunk.SPAN_BYTES));
    if (!learnerRate.requestTurn(domain, costMs, context.getNowMs())) {
      return false;
    }
    learnerRate.chargeChunk(domain, costMs, context.getNowMs());
    return true;
  }
}
