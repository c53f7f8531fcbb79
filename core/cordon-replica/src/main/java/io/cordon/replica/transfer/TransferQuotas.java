package io.cordon.replica.transfer;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.DomainLimiter;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.BatchStore.StoredBatch;

/**
 * Decides what this host serves. A correct replica needs each entry, batch and chunk about once, so
 * the first copy is free, and repeats are charged to a small budget of the requester's domain.
 */
public final class TransferQuotas {
  static final int REPEAT_BYTES_PER_SECOND = 64 << 10;
  static final int REPEAT_BURST_BYTES = 1 << 20;

  /** For spares and members, whose transfer fills no vacancy. They use several sources at once. */
  private static final int BACKGROUND_BYTES_PER_SECOND = 2 << 20;

  /**
   * A busy host serves all such transfers together one chunk in this time. Twenty such sources
   * replace a host's 2 GB in a minute.
   */
  private static final long BUSY_CHUNK_INTERVAL_MS = 250;

  // A host serves all learners together 15, 5 or 1 MB/s, so that they leave its processor to
  // requests.
  private static final long IDLE_LEARNER_INTERVAL_MS = 33;
  private static final long BUSY_LEARNER_INTERVAL_MS = 100;
  private static final long SATURATED_LEARNER_INTERVAL_MS = 500;
  private static final long LEARNER_BURST_MS = 200;

  /** A download can start again from a newer checkpoint. */
  private static final int FREE_STATE_COPIES = 2;

  private static final int FREE_EXTRA_CHUNKS = 4;

  private static final int MAX_TRACKED_REQUESTERS = 4096;

  /** What waits for a transfer. */
  public enum Purpose {
    VACANCY,
    URGENT_LEARNER,
    BACKGROUND
  }

  private record Requester(int host, int shard) {}

  private final ReplicaContext context;
  private final DomainLimiter repeatLimiter =
      new DomainLimiter(REPEAT_BYTES_PER_SECOND, REPEAT_BURST_BYTES);
  private final DomainLimiter backgroundLimiter =
      new DomainLimiter(BACKGROUND_BYTES_PER_SECOND, BACKGROUND_BYTES_PER_SECOND);
  private final LruCache<Requester, Long> servedHeights = new LruCache<>(MAX_TRACKED_REQUESTERS);
  private final LruCache<Long, Integer> chunkCountsByReplica =
      new LruCache<>(MAX_TRACKED_REQUESTERS);

  private final SharedChunkRate busyRate = new SharedChunkRate(/* burstMs= */ 0);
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
   * candidate; one that {@code lacksQuorum} gets its repeats at the background rate.
   */
  public boolean tryAdmitChunk(
      Member requester, Purpose purpose, boolean lacksQuorum, ObjectState state) {
    Roster roster = context.getNewestRoster();
    int host = requester.getHost();
    long byteCount = Math.min(StateChunk.SPAN_BYTES, state.getByteCount());
    int servedCount =
        chunkCountsByReplica.get(requester.getReplicaId()) instanceof Integer count ? count : 0;
    if (servedCount >= FREE_STATE_COPIES * state.getChunkCount() + FREE_EXTRA_CHUNKS) {
      return lacksQuorum
          ? backgroundLimiter.tryAcquire(roster, host, byteCount, context.getNowMs())
          : tryChargeRepeat(host, byteCount);
    }

    if (purpose != Purpose.VACANCY && !tryChargeLearner(roster, host, purpose, byteCount)) {
      return false;
    }
    chunkCountsByReplica.put(requester.getReplicaId(), servedCount + 1);
    return true;
  }

  private long getLearnerIntervalMs() {
    if (context.load.isSaturated()) {
      return SATURATED_LEARNER_INTERVAL_MS;
    }
    return context.load.isBusy() ? BUSY_LEARNER_INTERVAL_MS : IDLE_LEARNER_INTERVAL_MS;
  }

  private boolean tryChargeLearner(Roster roster, int host, Purpose purpose, long byteCount) {
    long nowMs = context.getNowMs();
    int domain = roster.getDomainOf(host);
    boolean background = purpose == Purpose.BACKGROUND;
    boolean hasBusyRate = background && context.load.isBusy();
    long learnerCostMs = getLearnerIntervalMs() * byteCount / StateChunk.SPAN_BYTES;
    long busyCostMs = BUSY_CHUNK_INTERVAL_MS * byteCount / StateChunk.SPAN_BYTES;
    // Both turns are requested at once, so that their waits overlap.
    boolean hasLearnerTurn = learnerRate.requestTurn(domain, learnerCostMs, nowMs);
    boolean hasBusyTurn = !hasBusyRate || busyRate.requestTurn(domain, busyCostMs, nowMs);
    if (!hasLearnerTurn
        || !hasBusyTurn
        || (background && !backgroundLimiter.tryAcquire(roster, host, byteCount, nowMs))) {
      return false;
    }
    learnerRate.chargeChunk(domain, learnerCostMs, nowMs);
    if (hasBusyRate) {
      busyRate.chargeChunk(domain, busyCostMs, nowMs);
    }
    return true;
  }
}
