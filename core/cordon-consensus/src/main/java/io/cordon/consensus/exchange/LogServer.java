package io.cordon.consensus.exchange;

import com.google.protobuf.ByteString;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.BlockReference;
import io.cordon.consensus.proto.Chunk;
import io.cordon.consensus.proto.ChunkRequest;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.FetchRequest;
import io.cordon.consensus.proto.HoldingAnswer;
import io.cordon.consensus.proto.HoldingQuery;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.RangePage;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Serves blocks, epoch changes and snapshots to lagging hosts, within a budget per domain. */
public final class LogServer {
  public static final int PAGE_BYTES = 1 << 20;
  public static final int MAX_EPOCH_CHANGES_PER_PAGE = 4;
  private static final int MAX_FETCHED_BLOCKS =
      MessageBounds.getMaxCount(BlockList.getDescriptor(), BlockList.BLOCKS_FIELD_NUMBER);

  // A lagging host uses the bursts of many servers; a flood gets only the rates.
  private static final int FETCH_BLOCKS_PER_SECOND = 10;
  private static final int FETCH_BURST_BLOCKS = 100;
  private static final int RANGE_BYTES_PER_SECOND = 128 << 10;
  private static final int RANGE_BURST_BYTES = 2 << 20;

  /**
   * A log that has been stalled for this long has CPU time to spare, and may need the requester.
   */
  private static final int STALL_MS = 500;

  private static final int STALL_COST_DIVISOR = 8;
  private static final int MIN_REQUEST_COST_BYTES = 4 << 10;
  private static final int TRANSFER_EXPIRY_MS = 10_000;

  /** Ranges for a domain that keeps up with the log get this fraction of its budget. */
  private static final int CURRENT_DOMAIN_COST_FACTOR = 32;

  private static final int MAX_CURRENT_LAG_ROUNDS = 16;
  private static final int MAX_PROGRESS_AGE_MS = 1_000;

  /** A snapshot that one host is fetching; it stays available after a newer one replaces it. */
  private record Transfer(Snapshot snapshot, int servedBytes, long expiryMs) {}

  private final HostContext context;
  private final LocalLog log;
  private final Peers peers;
  private final Quota fetchLimiter;
  private final Quota rangeLimiter = new Quota(RANGE_BYTES_PER_SECOND, RANGE_BURST_BYTES);
  private final Map<Integer, Transfer> transfers = new HashMap<>();

  private long lagCheckTimeMs = Long.MIN_VALUE;
  private boolean behind;

  public LogServer(HostContext context, LocalLog log, Peers peers) {
    this.context = context;
    this.log = log;
    this.peers = peers;
    long blockBytes = log.getCurrent().intake.getLimits().getMaxBlockBytes();
    this.fetchLimiter =
        new Quota(FETCH_BLOCKS_PER_SECOND * blockBytes, FETCH_BURST_BLOCKS * blockBytes);
  }

  /**
   * Answers a relayed block that conflicts with a local one with that local block. The relay
   * references blocks of their author, which others must fetch in every round, until it has seen
   * such a pair itself.
   */
  public void onBlockAccepted(Block block, BlockSource source) {
    List<Vertex> slot = log.getCurrent().dag.getRound(block.getRound()).getSlot(block.getDomain());
    if (slot.size() > 1
        && source.kind() == BlockSource.Kind.PUSHED
        && source.domain() != block.getDomain()) {
      Block conflicting = slot.getFirst().block;
      if (tryCharge(
          fetchLimiter, source.host(), conflicting.getEncodedBytes() + MIN_REQUEST_COST_BYTES)) {
        peers.sendMessage(
            source.host(),
            Channel.CONSENSUS,
            ConsensusMessage.newBuilder()
                .setBlocks(BlockList.newBuilder().addBlocks(conflicting.getEncoding())));
      }
    }
  }

  /** Sends the requested blocks with the ancestors that the requester cannot have. */
  public void onFetchRequest(int host, FetchRequest request) {
    Dag dag = log.findDag(request.getEpoch());
    if (dag == null || request.getLatestRoundsCount() != dag.getRoster().getDomainCount()) {

      return;
    }
    Deque<Vertex> queue = new ArrayDeque<>();
    Set<BlockKey> queuedKeys = new HashSet<>();
    for (BlockReference reference : request.getReferencesList()) {
      Vertex vertex = dag.findVertex(BlockKey.fromReference(reference));
      if (vertex != null && queuedKeys.add(vertex.block.getKey())) {
        queue.add(vertex);
      }
    }
    List<Block> blocks = new ArrayList<>();
    int byteCount = 0;
    while (!queue.isEmpty() && byteCount < PAGE_BYTES && blocks.size() < MAX_FETCHED_BLOCKS) {
      Vertex vertex = queue.remove();
      int costBytes =
          vertex.block.getEncodedBytes() + (blocks.isEmpty() ? MIN_REQUEST_COST_BYTES : 0);
      if (!isWidelyMissed(vertex, host) && !tryCharge(fetchLimiter, host, costBytes)) {
        continue;
      }
      blocks.add(vertex.block);
      byteCount += vertex.block.getEncodedBytes();
      for (Vertex parent : dag.listParents(vertex)) {
        if (parent.getRound() > request.getLatestRounds(parent.getDomain())
            && queuedKeys.add(parent.block.getKey())) {
          queue.add(parent);
        }
      }
    }
    if (!blocks.isEmpty()) {
      BlockList.Builder reply = BlockList.newBuilder();
      blocks.sort(Comparator.comparingLong(Block::getRound));
      blocks.forEach(block -> reply.addBlocks(block.getEncoding()));
      peers.sendMessage(host, Channel.CONSENSUS, ConsensusMessage.newBuilder().setBlocks(reply));
    }
  }

  /**
   * Records a request. Of more than f requesters one is correct, so the block's author has withheld
   * it, and the log may depend on this host to pass it on once to each.
   */
  private boolean isWidelyMissed(Vertex vertex, int host) {
    Roster roster = log.getChain().getRoster();
    Vertex.Requests requests = vertex.getRequests();
    requests.requesterDomains().add(roster.getDomainOf(host));
    return requests.requesterDomains().getSize() > roster.getMaxFaulty()
        && requests.exemptedDomains().add(roster.getDomainOf(host));
  }

  /** Confirms the blocks that are in the DAG, and therefore have all their ancestors. */
  public void onHoldingQuery(int host, HoldingQuery query) {
    Dag dag = log.findDag(query.getEpoch());
    if (dag == null || !tryCharge(fetchLimiter, host, MIN_REQUEST_COST_BYTES)) {

      return;
    }
    HoldingAnswer.Builder answer = HoldingAnswer.newBuilder();
    for (BlockReference reference : query.getReferencesList()) {
      Vertex vertex = dag.findVertex(BlockKey.fromReference(reference));
      if (vertex != null) {
        answer.addReferences(vertex.block.getKey().toReference());
      }
    }
    if (answer.getReferencesCount() > 0) {
      peers.sendMessage(
          host, Channel.CONSENSUS, ConsensusMessage.newBuilder().setHoldingAnswer(answer));
    }
  }

  /** Sends the next page. An empty page tells the requester to ask another host. */
  public void onRangeRequest(int host, Progress requester, RangeRequest request) {
    if (!tryCharge(rangeLimiter, host, MIN_REQUEST_COST_BYTES)) {
      return;
    }
    RangePage.Builder page = RangePage.newBuilder();
    List<EpochChange> changes = log.getChain().getChangesAfter(request.getKnownEpoch());
    changes.stream()
        .limit(MAX_EPOCH_CHANGES_PER_PAGE)
        .takeWhile(change -> tryCharge(rangeLimiter, host, change.getSerializedSize()))
        .forEach(page::addEpochChanges);
    if (page.getEpochChangesCount() == changes.size()
        && request.getFirstRound() > 0
        && Peers.hasMore(log.getProgress(), requester)) {
      Dag dag = log.findDag(requester.getEpoch());
      Snapshot snapshot = log.getSnapshot();
      if (snapshot != null
          && snapshot.getManifest().getState().getCommitIndex() > requester.getCommitIndex()
          && (dag == null || dag.getPrunedRound() > request.getGarbageRound())) {
        recordTransfer(host, snapshot, 0);
        page.setSnapshot(snapshot.getManifest());
      } else if (dag != null) {
        addRounds(host, dag, request, page);
      }
    }
    peers.sendMessage(host, Channel.CATCH_UP, ConsensusMessage.newBuilder().setRangePage(page));
  }

  private void addRounds(int host, Dag dag, RangeRequest request, RangePage.Builder page) {
    int domainCount = dag.getRoster().getActiveDomains().size();
    long costFactor =
        isCurrent(host) ? Quota.scaleLimit(CURRENT_DOMAIN_COST_FACTOR, domainCount) : 1;

    int byteCount = 0;
    long round = Math.max(request.getFirstRound(), dag.getPrunedRound() + 1);
    Set<BlockKey> listedKeys = new HashSet<>();
    for (; round <= dag.getHighestRound() && byteCount < PAGE_BYTES; round++) {
      for (Vertex vertex : listMissingVertices(dag, round, request, listedKeys)) {
        ByteString encoding = vertex.block.getEncoding();
        // The requester fetches what a truncated round lacks when later blocks reference it.
        if (byteCount < 4 * PAGE_BYTES) {
          if (!tryCharge(rangeLimiter, host, costFactor * encoding.size())) {
            return;
          }
          page.addBlocks(encoding);
          byteCount += encoding.size();
        }
      }
    }
    page.setNextRound(round <= dag.getHighestRound() ? round : 0);
  }

  /**
   * Returns the blocks of {@code round} that the requester lacks, after their missing ancestors. A
   * late block can be below the first requested round, and the whole page can depend on it.
   *
   * @param listedKeys the blocks of the page so far, to which the result is added
   */
  private static List<Vertex> listMissingVertices(
      Dag dag, long round, RangeRequest request, Set<BlockKey> listedKeys) {
    List<Vertex> vertices = new ArrayList<>(dag.getRound(round).getVertices());
    if (request.getLatestRoundsCount() != dag.getRoster().getDomainCount()) {
      return vertices;
    }
    vertices.removeIf(vertex -> round <= request.getLatestRounds(vertex.getDomain()));
    vertices.forEach(vertex -> listedKeys.add(vertex.block.getKey()));
    // The request is untrusted, so the depth of the traversal has its own limit.
    long garbageRound =
        Math.max(
            Math.max(request.getGarbageRound(), dag.getPrunedRound()),
            Committer.computeGarbageRound(round - 1));
    for (int index = 0; index < vertices.size(); index++) {
      for (Vertex parent : dag.listParents(vertices.get(index))) {
        if (parent.getRound() > Math.max(garbageRound, request.getLatestRounds(parent.getDomain()))
            && listedKeys.add(parent.block.getKey())) {
          vertices.add(parent);
        }
      }
    }
    vertices.sort(Comparator.comparingLong(Vertex::getRound));
    return vertices;
  }

  /**
   * A domain that signs current blocks has the history, and its own validator serves its standbys.
   * A stalled log may be waiting for a domain that has lost that history, so none is current then.
   */
  private boolean isCurrent(int host) {
    Dag dag = log.getCurrent().dag;
    long latestRound = dag.getLatestRound(log.getChain().getRoster().getDomainOf(host));
    return log.getProgressAgeMs() < MAX_PROGRESS_AGE_MS
        && latestRound > 0
        && latestRound >= dag.getQuorumRound() - MAX_CURRENT_LAG_ROUNDS;
  }

  public void onChunkRequest(int host, ChunkRequest request) {
    Transfer transfer = transfers.get(host);
    if (transfer == null) {
      return;
    }
    Snapshot snapshot = transfer.snapshot();
    ByteString state = snapshot.getApplicationState();
    int offset = request.getOffset();
    if (snapshot.getManifest().getState().getCommitIndex() != request.getCommitIndex()
        || offset < 0
        || offset > state.size()) {
      return;
    }
    ByteString data = state.substring(offset, offset + Math.min(PAGE_BYTES, state.size() - offset));
    int costBytes = Math.max(data.size(), MIN_REQUEST_COST_BYTES);
    // A snapshot can exceed the burst. Its debt delays the domain's next transfer.
    boolean next = offset == transfer.servedBytes() && !data.isEmpty();
    if (next) {
      rangeLimiter.chargeTokens(
          log.getChain().getRoster(), host, costBytes, context.environment().getMonotonicTimeMs());
    }
    if (next || tryCharge(rangeLimiter, host, costBytes)) {
      recordTransfer(host, snapshot, transfer.servedBytes() + (next ? data.size() : 0));
      Chunk.Builder chunk =
          Chunk.newBuilder()
              .setCommitIndex(request.getCommitIndex())
              .setOffset(offset)
              .setData(data);
      peers.sendMessage(host, Channel.CATCH_UP, ConsensusMessage.newBuilder().setChunk(chunk));
    }
  }

  public void discardExpiredTransfers() {
    long nowMs = context.environment().getMonotonicTimeMs();
    transfers.values().removeIf(transfer -> transfer.expiryMs() <= nowMs);
  }

  private void recordTransfer(int host, Snapshot snapshot, int servedBytes) {
    long nowMs = context.environment().getMonotonicTimeMs();
    transfers.put(host, new Transfer(snapshot, servedBytes, nowMs + TRANSFER_EXPIRY_MS));
  }

  /**
   * The answer is kept for the current millisecond, in which one request can ask for each block.
   */
  private boolean isBehind() {
    long nowMs = context.environment().getMonotonicTimeMs();
    if (nowMs != lagCheckTimeMs) {
      lagCheckTimeMs = nowMs;
      behind = peers.isBehindByRounds(BlockIntake.MAX_FETCH_LEAD_ROUNDS);
    }
    return behind;
  }

  private boolean tryCharge(Quota limiter, int host, long byteCount) {
    Roster roster = log.getChain().getRoster();
    // A host that has fallen behind needs its CPU time to catch up.
    boolean stalled = log.getProgressAgeMs() >= STALL_MS && !isBehind();
    long costBytes = stalled ? byteCount / STALL_COST_DIVISOR : byteCount;
    return roster.getDomainOf(host) == context.domain()
        || limiter.tryAcquire(roster, host, costBytes, getLimiterTimeMs(limiter));
  }

  /**
   * Each commit adds one block to the fetch budget. So f servers can supply the blocks that f
   * domains withhold, however short the rounds are.
   */
  private long getLimiterTimeMs(Quota limiter) {
    long commitCount = limiter == fetchLimiter ? log.getProgress().getCommitIndex() : 0;
    return context.environment().getMonotonicTimeMs()
        + commitCount * 1_000 / FETCH_BLOCKS_PER_SECOND;
  }
}
