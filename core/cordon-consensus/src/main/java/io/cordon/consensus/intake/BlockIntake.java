package io.cordon.consensus.intake;

import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.dag.BlockLimits;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.Vertex;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Verifies blocks and adds them to the DAG as soon as their parents are there.
 *
 * <p>Every limit here delays a block and none rejects it for good: quotas are per source domain and
 * renew with time or with a commit, so a block that a correct domain's block needs is accepted when
 * that domain sends it.
 */
public final class BlockIntake {
  /** Blocks further above the DAG are dropped; a lagging host fetches ranges instead. */
  static final int MAX_FUTURE_ROUNDS = 16;

  /** A range request is cheaper than a fetch for blocks further above the DAG than this. */
  public static final int MAX_FETCH_LEAD_ROUNDS = 2;

  /**
   * Two blocks in a slot prove equivocation; further ones are taken only if something needs them.
   */
  public static final int MAX_UNSOLICITED_PER_SLOT = 2;

  /** For each source domain: further conflicting blocks, and blocks that evict a suspended one. */
  private static final int EXCESS_BLOCKS_PER_SECOND = 20;

  /**
   * For each source domain, between two commits: only a commit lets the DAG discard conflicting
   * blocks.
   */
  private static final int MAX_SURPLUS_CONFLICT_BYTES = 32 << 20;

  /**
   * The wait for the first renewal of the reserve for conflicting blocks. Each further wait is
   * twice as long, so memory grows with the logarithm of a stall's duration.
   */
  private static final int RESERVE_RENEWAL_MS = 250;

  /** Without a commit for this long, the log may need the blocks of a restricted domain. */
  private static final int STALL_MS = 1_000;

  private static final int EQUIVOCATION_REPORT_INTERVAL_ROUNDS = 50;

  /** Receives what the intake finds. */
  public interface Listener {
    void onBlockAccepted(Block block, BlockSource source);

    void onEquivocation(Block first, Block second);
  }

  private final HostContext context;
  private final Dag dag;
  private final Listener listener;
  private final BlockLimits limits;
  private final SuspendedBlocks suspended = new SuspendedBlocks();
  private final Quota excessLimiter = new Quota(EXCESS_BLOCKS_PER_SECOND, EXCESS_BLOCKS_PER_SECOND);
  private final Map<Integer, Long> surplusBytesByDomain = new HashMap<>();
  private final Map<Integer, Long> reserveBytesByDomain = new HashMap<>();
  private final long[] nextReportRounds;
  private long commitTimeMs;

  public BlockIntake(HostContext context, Dag dag, Listener listener) {
    this.context = context;
    this.dag = dag;
    this.listener = listener;
    this.limits = BlockLimits.computeLimits(context.cluster(), dag.getRoster());
    this.commitTimeMs = context.environment().getMonotonicTimeMs();
    this.nextReportRounds = new long[dag.getRoster().getDomainCount()];
  }

  /** Accepts, suspends or ignores a block of this epoch. */
  public void offerBlock(Block block, BlockSource source) throws InvalidMessageException {
    if (block.getRound() <= dag.getGarbageRound()
        || block.getRound() > dag.getHighestRound() + MAX_FUTURE_ROUNDS
        || dag.findVertex(block.getKey()) != null) {
      return;
    }
    long nowMs = context.environment().getMonotonicTimeMs();
    if (suspended.containsBlock(block.getKey())) {
      suspended.addHolder(List.of(block.getKey()), source.host());
      return;
    }
    block.validateStructure(dag.getRoster());
    limits.validateSize(block);
    boolean solicited =
        source.kind() != BlockSource.Kind.PUSHED || suspended.isMissing(block.getKey());
    if (!source.isTrusted()) {
      if (!hasCapacity(block, source, solicited, nowMs)) {
        return;
      }
      block.verifyAuthenticity(context.cluster(), dag.getRoster());
    }
    if (tryAcceptBlock(block, source)) {
      acceptReleased(suspended.releaseDependents(block.getKey()));
    } else {
      suspendBlock(block, source, solicited, nowMs);
    }
  }

  /** Runs after commits. Accepts the suspended blocks whose missing parents are all garbage. */
  public boolean releaseAboveGarbage() {
    surplusBytesByDomain.clear();
    reserveBytesByDomain.clear();
    commitTimeMs = context.environment().getMonotonicTimeMs();
    List<SuspendedBlocks.Entry> released = suspended.discardGarbage(dag.getGarbageRound());
    acceptReleased(released);
    return !released.isEmpty();
  }

  /** Counts the claim of {@code domain} that it holds the block of an untrusted {@code key}. */
  public void recordHolder(BlockKey key, int host, int domain) {
    Vertex vertex = dag.findVertex(key);
    SuspendedBlocks.MissingBlock missing = suspended.findMissingBlock(key);
    if (missing != null) {
      if (missing.holderDomains.add(domain)) {
        suspended.addHolder(List.of(key), host);
      }
    } else if (vertex != null && domain != context.domain()) {
      vertex.holderDomains.add(domain);
      if (vertex.holderDomains.getSize() + 1 >= dag.getRoster().getQuorum()) {
        vertex.markAvailable();
      }
    }
  }

  public void discardExpired(long nowMs) {
    suspended.liftRestrictions(isStalled(nowMs) ? Long.MAX_VALUE : nowMs);
    suspended.discardExpired(nowMs);
  }

  /**
   * Records that {@code host} does not supply a parent that it alone has referenced. That proves
   * nothing, but a log that commits meanwhile does not depend on the parent.
   */
  public void recordUnservedParent(int host, long nowMs) {
    Roster roster = dag.getRoster();
    if (!isStalled(nowMs)
        && roster.isKnownHost(host)
        && roster.getDomainOf(host) != context.domain()) {
      suspended.restrictDomain(roster.getDomainOf(host), nowMs);
    }
  }

  private boolean isStalled(long nowMs) {
    return nowMs - commitTimeMs >= STALL_MS;
  }

  public BlockLimits getLimits() {
    return limits;
  }

  public SuspendedBlocks getSuspended() {
    return suspended;
  }

  /** Runs before the signature check, so that a flood costs few verifications. */
  private boolean hasCapacity(Block block, BlockSource source, boolean solicited, long nowMs) {
    boolean surplus = isSurplusConflict(block);
    if (surplus && (!solicited || !tryAdmitConflict(block, source, nowMs))) {
      return false;
    }
    if (suspended.hasCapacity(source, solicited) || dag.findMissingParents(block).isEmpty()) {
      return !surplus || tryChargeExcess(source, nowMs);
    }
    return solicited
        && tryChargeExcess(source, nowMs)
        && suspended.findEvictableEntry(source, block.getRound()) != null;
  }

  /**
   * An ancestor of a correct block passes even above the quota. By {@code ParentSelection}, either
   * f + 1 correct domains hold it and confirm that, or it is within the budget of some correct
   * block, which one reserve covers.
   */
  private boolean tryAdmitConflict(Block block, BlockSource source, long nowMs) {
    if (surplusBytesByDomain.getOrDefault(source.domain(), 0L) < MAX_SURPLUS_CONFLICT_BYTES) {
      return true;
    }
    SuspendedBlocks.MissingBlock missing = suspended.findMissingBlock(block.getKey());
    if (missing == null) {
      return false;
    }
    if (missing.holderDomains.getSize() > dag.getRoster().getMaxFaulty()) {
      return true;
    }
    missing.queryDue = true;
    int byteCount = block.getEncodedBytes();
    long reserveCount =
        Long.SIZE - Long.numberOfLeadingZeros(1 + (nowMs - commitTimeMs) / RESERVE_RENEWAL_MS);
    long usedBytes = reserveBytesByDomain.getOrDefault(source.domain(), 0L) + byteCount;
    // The first retries leave time for confirmations, which spare the reserve.
    long reserveBytes = (long) dag.getRoster().getMaxFaulty() * limits.getAuthorBudgetBytes();
    if (missing.retryCount < 2 || usedBytes > reserveCount * reserveBytes) {
      return false;
    }
    reserveBytesByDomain.put(source.domain(), usedBytes);
    return true;
  }

  private boolean tryChargeExcess(BlockSource source, long nowMs) {
    return excessLimiter.tryAcquire(dag.getRoster(), source.host(), 1, nowMs);
  }

  private void suspendBlock(Block block, BlockSource source, boolean solicited, long nowMs) {
    while (!suspended.hasCapacity(source, solicited)) {
      SuspendedBlocks.Entry highest =
          solicited && !source.isTrusted()
              ? suspended.findEvictableEntry(source, block.getRound())
              : null;
      if (highest == null) {
        return;
      }
      suspended.removeEntry(highest);
    }
    suspended.addBlock(block, source, solicited, dag.findMissingParents(block), nowMs);
  }

  private boolean isSurplusConflict(Block block) {
    return getSlot(block).size() >= MAX_UNSOLICITED_PER_SLOT;
  }

  private void acceptReleased(List<SuspendedBlocks.Entry> released) {
    if (released.isEmpty()) {
      return;
    }
    Deque<SuspendedBlocks.Entry> queue = new ArrayDeque<>(released);
    for (SuspendedBlocks.Entry entry = queue.poll(); entry != null; entry = queue.poll()) {
      Block block = entry.block;
      boolean needed = entry.solicited || suspended.isMissing(block.getKey());
      if ((needed || !isSurplusConflict(block)) && tryAcceptBlock(block, entry.source)) {

        queue.addAll(suspended.releaseDependents(block.getKey()));
      }
    }
  }

  private boolean tryAcceptBlock(Block block, BlockSource source) {
    List<Vertex> slot = getSlot(block);
    if (dag.tryAddBlock(block) == null) {
      return false;
    }
    if (slot.size() >= MAX_UNSOLICITED_PER_SLOT && !source.isTrusted()) {
      surplusBytesByDomain.merge(source.domain(), (long) block.getEncodedBytes(), Long::sum);
    }
    listener.onBlockAccepted(block, source);
    for (Vertex conflicting : slot) {
      if (conflicting.block.getBootId() == block.getBootId()
          && block.getRound() >= nextReportRounds[block.getDomain()]) {
        nextReportRounds[block.getDomain()] =
            block.getRound() + EQUIVOCATION_REPORT_INTERVAL_ROUNDS;
        listener.onEquivocation(conflicting.block, block);
      }
    }
    return true;
  }

  private List<Vertex> getSlot(Block block) {
    return dag.getRound(block.getRound()).getSlot(block.getDomain());
  }
}
