package io.cordon.replica.changes;

import io.cordon.execution.ChangeHeads;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.replica.changes.ChainWalk.Position;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChangeReply;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.DiskPressure;
import io.cordon.replica.store.DiskQueue;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the retained chains of the objects of the host's copies complete. Otherwise moves, lost
 * disks and damage would erode the history. It walks a chain backwards from the head in the copy's
 * state, so it trusts no peer, and copies the blocks that the host lacks.
 */
final class ChangeBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeBackfill.class);

  private static final long SOURCE_LIFETIME_MS = 30_000;

  /** A new copy catches up first. */
  private static final long START_DELAY_MS = 2_000;

  private static final long STEP_INTERVAL_MS = 20;
  private static final long SATURATED_REQUEST_INTERVAL_MS = 500;
  private static final long SLOW_REPLY_MS = 250;
  private static final long RETRY_DELAY_MS = 2_000;
  private static final long GAP_RETRY_DELAY_MS = 10_000;
  private static final long MAX_GAP_TURN_MS = 60_000;
  private static final long PASS_INTERVAL_MS = 600_000;
  private static final long AUDIT_READ_INTERVAL_MS = 1_000;
  private static final int MAX_OPEN_READS = 16;

  /** A start cannot wait for a read of the whole history, so only an audit exceeds this. */
  private static final int MAX_EXACT_READS = 16;

  /** No client or domain has this source of {@link ChangeStore#readPath}. */
  private static final long LOCAL_SOURCE = Long.MIN_VALUE;

  private static final double MAX_SATURATION = 0.5;

  private final ReplicaContext context;
  private final ChangeStore store;
  private final DiskPressure disk;
  private final DiskQueue headReads;
  private final ChainWalks walks = new ChainWalks();
  private final Map<Integer, Long> lastFailuresMsByHost = new HashMap<>();
  private final Map<Integer, Long> lastDeliveriesMsByHost = new HashMap<>();
  private int openReadCount;
  private long nextAuditReadMs = Long.MIN_VALUE;
  private long nextGapAuditReadMs = Long.MIN_VALUE;
  private long nextRequestMs = Long.MIN_VALUE;
  private boolean stepScheduled;

  ChangeBackfill(ReplicaContext context, ChangeStore store, DiskPressure disk) {
    this.disk = disk;
    this.context = context;
    this.store = store;
    headReads = new DiskQueue(context.environment);
  }

  /** Gives each object of the host's present copies a walk, and continues the walks. */
  void handleTick(Map<Integer, ExecutionPipeline> copiesByShard) {
    if (store.takeRefillRequest()) {
      walks.updateCopies(Map.of(), context.clusterState.getShardMap(), context.getNowMs());
    }
    walks.updateCopies(copiesByShard, context.clusterState.getShardMap(), context.getNowMs());
    runStep();
  }

  /** Returns the fields of the copy's status that describe the chains of all its objects. */
  ReplicaStatus getStatus(int shard, ExecutionPipeline execution) {
    return walks.createStatus(shard, execution, store);
  }

  void acceptReply(int host, ChangeReply reply) {
    if (!(walks.findWalk(reply.getPath().getObject()) instanceof ChainWalk walk
        && walk.search instanceof BlockSearch search
        && search.expectsReply(host)
        && search.path.equals(reply.getPath()))) {
      return;
    }
    List<ChangeBlock> blocks = ChangeChains.verifyBlocks(search.path, reply.getBlocks());
    long nowMs = context.getNowMs();
    if (!ChangeChains.isCompleteReply(search.path, blocks)
        || nowMs - search.getWaveTimeMs() > SLOW_REPLY_MS) {
      lastFailuresMsByHost.put(host, nowMs);
    }
    search.recordAnswer(host, reply.getLacksBlock());
    search.precedingBlocks.addReply(host, reply.getBlocks());
    if (reply.getLacksBlock()
        && walk.gapSourcesBySequence.get(search.path.getSequence()) instanceof Set<Integer> hosts) {
      hosts.remove(host);
    }
    if (!blocks.isEmpty()) {
      blocks.reversed().forEach(block -> store.addCopiedBlock(new EncodedBlock(block)));
      walk.sourceHosts.add(host);
      lastDeliveriesMsByHost.put(host, nowMs);
      walk.checked = false;
      walk.readCount = 0;
      continueBefore(walk, blocks.getLast());
      tryStartRead(walk);
    }
    if (!isSaturated() && (!blocks.isEmpty() || search.listSilentHosts().isEmpty())) {
      nextRequestMs = Math.min(nextRequestMs, nowMs + STEP_INTERVAL_MS);
    }
    scheduleStep();
  }

  boolean isRecentSource(int host) {
    return lastDeliveriesMsByHost.get(host) instanceof Long timeMs
        && context.getNowMs() - timeMs < SOURCE_LIFETIME_MS;
  }

  /** Copying slows down for requests, on both hosts. It never stops, because operators wait. */
  boolean isSaturated() {
    return context.load.getSaturation() > MAX_SATURATION;
  }

  private void scheduleStep() {
    if (!stepScheduled) {
      stepScheduled = true;
      context.environment.schedule(
          STEP_INTERVAL_MS,
          () -> {
            stepScheduled = false;
            runStep();
          });
    }
  }

  private void runStep() {
    if (!context.clusterState.isInitialized()) {
      return;
    }
    continueGapAudits();
    long nowMs = context.getNowMs();
    for (ChainWalk walk : walks.listActiveWalks()) {
      if (walk.isComplete() && !walk.reading) {
        walks.scheduleAudit(walk, nowMs);
      } else if (walk.search instanceof BlockSearch search && search.isInRound()
          ? tryContinueRound(walk, search)
          : tryStartRead(walk)) {
        walks.moveToEnd(walk);
      }
    }
    if (nowMs >= nextAuditReadMs
        && !isSaturated()
        && walks.takeDueAudit(nowMs) instanceof ChainWalk walk) {
      tryStartRead(walk);
    }
  }

  private boolean tryStartRead(ChainWalk walk) {
    long nowMs = context.getNowMs();
    boolean isAudit = walk.checked && walk.search == null;
    if (walk.reading
        || nowMs < walk.nextReadMs
        || openReadCount >= MAX_OPEN_READS
        || (isAudit && (nowMs < nextAuditReadMs || isSaturated()))
        || !(walk.execution.findState() instanceof ObjectState state)) {
      return false;
    }
    nextAuditReadMs = isAudit ? nowMs + AUDIT_READ_INTERVAL_MS : nextAuditReadMs;
    walk.reading = true;
    openReadCount++;
    if (walk.position instanceof Position position) {
      readBlocks(walk, position);
    } else {
      readHead(walk, state);
    }
    return true;
  }

  private void readHead(ChainWalk walk, ObjectState state) {
    headReads.addTask(
        () -> ChangeHeads.readHead(state, context.cluster.getClusterId(), walk.object),
        head -> {
          finishRead(walk);
          moveTo(walk, walk.startPass(head));
        },
        _ -> {
          finishRead(walk);
          walk.nextReadMs = context.getNowMs() + RETRY_DELAY_MS;
        });
  }

  private void readBlocks(ChainWalk walk, Position position) {
    store.checkChain(
        walk.createPath(position, /* afterSequence= */ 0, store.getExpiryTimeMs()),
        /* skipsSpan= */ !walk.checked && ++walk.readCount > MAX_EXACT_READS,
        block -> {
          finishRead(walk);
          // A late reply can have moved the walk.
          if (position.equals(walk.position)) {
            block.ifPresentOrElse(
                first -> continueBefore(walk, first),
                () -> startRound(walk, position, /* lacksBlock= */ true));
          }
        },
        () -> {
          finishRead(walk);
          if (position.equals(walk.position)) {
            startRound(walk, position, /* lacksBlock= */ false);
          }
        });
  }

  /** Gives every second audit read to the chains with gaps, the longest waiting first. */
  private void continueGapAudits() {
    long nowMs = context.getNowMs();
    ChainWalk next = null;
    long oldestTimeMs = nowMs;
    for (ChainWalk walk : walks.listActiveWalks()) {
      if (!walk.checked || walk.gap == null) {
        walk.audit = null;
      } else if (walk.audit == null) {
        walk.audit = new GapAudit(nowMs + PASS_INTERVAL_MS);
      } else if (!walk.audit.reading && walk.audit.nextReadMs < oldestTimeMs) {
        next = walk;
        oldestTimeMs = walk.audit.nextReadMs;
      }
    }
    if (next != null
        && next.audit instanceof GapAudit audit
        && nowMs >= Math.max(nextAuditReadMs, nextGapAuditReadMs)
        && !isSaturated()) {
      nextAuditReadMs = nowMs + AUDIT_READ_INTERVAL_MS;
      nextGapAuditReadMs = nowMs + 2 * AUDIT_READ_INTERVAL_MS;
      audit.nextReadMs = nowMs;
      startAuditRead(next, audit);
    }
  }

  private void startAuditRead(ChainWalk walk, GapAudit audit) {
    if (!(walk.execution.findState() instanceof ObjectState state)) {
      return;
    }
    audit.reading = true;
    if (audit.position instanceof Position position) {
      store.checkChain(
          walk.createPath(position, /* afterSequence= */ 0, store.getExpiryTimeMs()),
          /* skipsSpan= */ false,
          block -> finishAuditRead(walk, audit, position, block.orElse(null)),
          () -> finishAuditRead(walk, audit, position, /* block= */ null));
    } else {
      headReads.addTask(
          () -> ChangeHeads.readHead(state, context.cluster.getClusterId(), walk.object),
          head -> {
            audit.reading = false;
            audit.head = head;
            audit.position = ChainWalk.getHeadPosition(head);
          },
          _ -> audit.reading = false);
    }
  }

  /** A missing block that is no known gap starts a pass there, which copies or skips it. */
  private void finishAuditRead(
      ChainWalk walk, GapAudit audit, Position position, @Nullable ChangeBlock block) {
    audit.reading = false;
    if (!audit.equals(walk.audit) || !walk.checked || walk.gap == null || walk.reading) {
      return;
    }
    if (isChainEnd(position)) {
      walk.audit = null;
      if (audit.skippedGap == null) {
        walk.skippedGap = null;
        moveTo(walk, position);
      }
    } else if (block != null) {
      audit.position = ChainWalk.getLinkTarget(block, /* level= */ 0);
    } else if (walk.gapsBySequence.containsValue(position)) {
      audit.skippedGap = audit.skippedGap == null ? position : audit.skippedGap;
      audit.segmentStart = walk.findTargetBefore(position);
      audit.position = audit.segmentStart;
    } else {
      walk.segmentStart =
          audit.segmentStart == null ? walk.startPass(audit.head) : audit.segmentStart;
      walk.skippedGap = audit.skippedGap;
      walk.audit = null;
      walk.checked = false;
      walk.readCount = 0;
      moveTo(walk, position);
    }
  }

  private boolean isChainEnd(Position position) {
    return position.sequence() == 0 || position.timeMs() <= store.getExpiryTimeMs();
  }

  private void finishRead(ChainWalk walk) {
    walk.reading = false;
    openReadCount--;
    scheduleStep();
  }

  private void startRound(ChainWalk walk, Position position, boolean lacksBlock) {
    long expiryTimeMs = store.getExpiryTimeMs();
    if (position.timeMs() <= expiryTimeMs) {
      moveTo(walk, position);
      return;
    }
    if (walk.search == null) {
      // No link skips a block within this range.
      long afterSequence = position.sequence() - ChangeChains.SKIP_FACTOR;
      walk.search =
          new BlockSearch(
              walk.createPath(position, afterSequence, expiryTimeMs),
              context.localHost,
              context.getNowMs());
      walk.checked &= walk.gap != null && walk.gapsBySequence.containsValue(position);
      walk.gap = walk.checked ? position : walk.gap;
    }
    walk.search.startRound(lacksBlock);
  }

  private boolean tryContinueRound(ChainWalk walk, BlockSearch search) {
    long nowMs = context.getNowMs();
    if (nowMs < Math.max(nextRequestMs, walk.startTimeMs + START_DELAY_MS)) {
      return false;
    }
    List<Integer> silentHosts = search.listSilentHosts();
    if (!store.acceptsCopies()
        || !disk.hasSpaceForImports()
        || (!silentHosts.isEmpty()
            && nowMs - search.getWaveTimeMs() < BlockSearch.REPLY_TIMEOUT_MS)) {
      return false;
    }
    silentHosts.forEach(host -> lastFailuresMsByHost.put(host, nowMs));
    Set<Integer> likelyHosts = new TreeSet<>(walk.sourceHosts);
    int shard = context.clusterState.getShardMap().getShardOf(walk.object);
    likelyHosts.addAll(ChangeStatusPoller.listPlacedHosts(context, shard));
    List<Integer> hosts =
        search.listNextHosts(context.clusterState.getRoster(), likelyHosts, !walk.checked, nowMs);
    if (hosts.isEmpty()) {
      endRound(walk, search);
      return true;
    }
    Collections.shuffle(hosts, context.environment.getRandom());
    hosts.sort(
        Comparator.comparingLong(host -> lastFailuresMsByHost.getOrDefault(host, Long.MIN_VALUE)));
    for (int host : search.startWave(hosts, nowMs)) {
      context.outbox.sendTransfer(
          host, TransferMessage.newBuilder().addChangeRequests(search.path));
    }
    nextRequestMs = nowMs + (isSaturated() ? SATURATED_REQUEST_INTERVAL_MS : SLOW_REPLY_MS);
    return true;
  }

  /** The search of a gap continues, because a host that has the block can return. */
  private void endRound(ChainWalk walk, BlockSearch search) {
    long nowMs = context.getNowMs();
    search.endRound();
    boolean isDenied = search.isLackedByAllHosts(context.clusterState.getRoster());
    if (!walk.checked
        && walk.position instanceof Position gap
        && search.isUnavailable(context.clusterState, nowMs)) {
      LOG.warn(
          "No running host has block {} of the change history of object {}",
          search.path.getSequence(),
          walk.object);
      walk.search = null;
      Roster roster = context.clusterState.getRoster();
      walk.gapSourcesBySequence.put(
          gap.sequence(), new TreeSet<>(search.streamPossibleSources(roster).boxed().toList()));
      search
          .precedingBlocks
          .findBlock(roster, gap.sequence(), gap.timeMs())
          .ifPresent(walk::addLinkTarget);
      skipGap(walk, gap, walk.createPath(walk.segmentStart, gap.sequence(), /* afterTimeMs= */ 0));
    } else if (isDenied
        || (walk.checked
            && walk.gapsBySequence.size() > 1
            && nowMs - search.startTimeMs >= MAX_GAP_TURN_MS)) {
      walk.hasUndecidedGap |= !isDenied;
      if (!walk.tryMoveToOlderGap(search.path.getSequence())) {
        walk.nextReadMs = nowMs + (walk.hasUndecidedGap ? 0 : PASS_INTERVAL_MS);
        walk.moveToNewestGap();
      }
    } else {
      walk.nextReadMs = nowMs + (walk.checked ? GAP_RETRY_DELAY_MS : RETRY_DELAY_MS);
    }
  }

  /**
   * Continues at the nearest block before {@code gap} that a link or f + 1 domains name, because a
   * consumer can reach that one too. Those links are in the local blocks of {@code path}.
   */
  private void skipGap(ChainWalk walk, Position gap, ChangePath path) {
    walk.reading = true;
    openReadCount++;
    store.readPath(
        LOCAL_SOURCE,
        path,
        reply -> {
          finishRead(walk);
          List<ChangeBlock> blocks =
              reply.map(found -> ChangeChains.verifyBlocks(path, found)).orElse(List.of());
          blocks.forEach(walk::addLinkTargets);
          if (!blocks.isEmpty()) {
            skipGap(walk, gap, ChangeChains.continuePath(path, blocks.getLast()));
          } else if (gap.equals(walk.position)) {
            walk.gapsBySequence.put(gap.sequence(), gap);
            walk.skippedGap = walk.skippedGap == null ? gap : walk.skippedGap;
            walk.segmentStart = walk.findTargetBefore(gap);
            moveTo(walk, walk.segmentStart);
          }
        });
  }

  private void continueBefore(ChainWalk walk, ChangeBlock block) {
    if (walk.position instanceof Position position) {
      walk.gapsBySequence.remove(position.sequence());
    }
    moveTo(walk, ChainWalk.getLinkTarget(block, /* level= */ 0));
  }

  private void moveTo(ChainWalk walk, Position position) {
    walk.position = position;
    walk.search = null;
    walk.nextReadMs = Long.MIN_VALUE;
    if (isChainEnd(position)) {
      walk.gapsBySequence.headMap(position.sequence(), /* inclusive= */ true).clear();
      walk.checked = true;
      walk.gap = walk.skippedGap;
      walk.skippedGap = null;
      if (walk.gap instanceof Position gap) {
        walk.position = gap;
        walk.segmentStart = gap;
      } else {
        walk.gapsBySequence.clear();
        walk.gapSourcesBySequence.clear();
        endPass(walk);
      }
    }
  }

  private void endPass(ChainWalk walk) {
    walk.skippedGap = null;
    walk.position = null;
    walk.search = null;
    walk.nextReadMs = context.getNowMs() + PASS_INTERVAL_MS;
  }
}
