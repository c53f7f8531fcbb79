package io.cordon.consensus;

import com.google.protobuf.ByteString;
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
import io.cordon.protocol.TokenBucket;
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
final class LogServer {
  static final int PAGE_BYTES = 1 << 20;
  static final int MAX_EPOCH_CHANGES_PER_PAGE = 4;

  private static final int BYTES_PER_SECOND = 8 << 20;
  private static final int MIN_REQUEST_COST_BYTES = 2 << 10;
  private static final int TRANSFER_EXPIRY_MS = 10_000;

  /** Ranges for a domain that keeps up with the log get this fraction of its budget. */
  private static final int CURRENT_DOMAIN_COST_FACTOR = 128;

  private static final int MAX_CURRENT_LAG_ROUNDS = 16;
  private static final int MAX_PROGRESS_AGE_MS = 1_000;

  /** A snapshot that one host is fetching; it stays available after a newer one replaces it. */
  private record Transfer(Snapshot snapshot, long expiryMs) {}

  private final HostContext context;
  private final LocalLog log;
  private final Peers peers;
  private final Map<Integer, TokenBucket> budgets = new HashMap<>();
  private final Map<Integer, Transfer> transfers = new HashMap<>();

  LogServer(HostContext context, LocalLog log, Peers peers) {
    this.context = context;
    this.log = log;
    this.peers = peers;
  }

  /**
   * Sends the requested blocks with the small ancestors that the requester cannot have. It asks
   * different holders for the large ones.
   */
  void onFetchRequest(int host, FetchRequest request) {
    Dag dag = log.findDag(request.getEpoch());
    if (dag == null
        || request.getReferencesCount() > BlockFetcher.MAX_REFERENCES
        || request.getLatestRoundsCount() != dag.getRoster().getDomainCount()
        || !tryCharge(host, MIN_REQUEST_COST_BYTES)) {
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
    while (!queue.isEmpty() && byteCount < PAGE_BYTES) {
      Vertex vertex = queue.remove();
      if (!tryCharge(host, vertex.block.getEncodedBytes())) {
        break;
      }
      blocks.add(vertex.block);
      byteCount += vertex.block.getEncodedBytes();
      for (Vertex parent : vertex.parents) {
        if (parent.getRound() > dag.getPrunedRound()
            && parent.getRound() > request.getLatestRounds(parent.getDomain())
            && !ParentSelection.isLarge(parent.block, dag.getRoster())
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

  /** Confirms the blocks that are in the DAG, and therefore have all their ancestors. */
  void onHoldingQuery(int host, HoldingQuery query) {
    Dag dag = log.findDag(query.getEpoch());
    if (dag == null
        || query.getReferencesCount() > BlockFetcher.MAX_REFERENCES
        || !tryCharge(host, MIN_REQUEST_COST_BYTES)) {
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
  void onRangeRequest(int host, Progress requester, RangeRequest request) {
    if (!tryCharge(host, MIN_REQUEST_COST_BYTES)) {
      return;
    }
    RangePage.Builder page = RangePage.newBuilder();
    List<EpochChange> changes = log.getChain().getChangesAfter(request.getKnownEpoch());
    changes.stream()
        .limit(MAX_EPOCH_CHANGES_PER_PAGE)
        .takeWhile(change -> tryCharge(host, change.getSerializedSize()))
        .forEach(page::addEpochChanges);
    if (page.getEpochChangesCount() == changes.size()
        && request.getFirstRound() > 0
        && Peers.hasMore(log.getProgress(), requester)) {
      Dag dag = log.findDag(requester.getEpoch());
      Snapshot snapshot = log.getSnapshot();
      if (snapshot != null
          && snapshot.getManifest().getState().getCommitIndex() > requester.getCommitIndex()
          && (dag == null || dag.getPrunedRound() > request.getGarbageRound())) {
        startTransfer(host, snapshot);
        page.setSnapshot(snapshot.getManifest());
      } else if (dag != null) {
        addRounds(host, dag, request.getFirstRound(), page);
      }
    }
    peers.sendMessage(host, Channel.CATCH_UP, ConsensusMessage.newBuilder().setRangePage(page));
  }

  private void addRounds(int host, Dag dag, long firstRound, RangePage.Builder page) {
    int costFactor = isCurrent(host) ? CURRENT_DOMAIN_COST_FACTOR : 1;
    boolean foreign = log.getChain().getRoster().getDomainOf(host) != context.domain();
    int byteCount = 0;
    long round = Math.max(firstRound, dag.getPrunedRound() + 1);
    for (; round <= dag.getHighestRound() && byteCount < PAGE_BYTES; round++) {
      int largeCount = 0;
      for (Vertex vertex : dag.getRound(round).getVertices()) {
        // One block a round leads the requester to the large ones, which many hosts can serve.
        if (foreign
            && round < dag.getQuorumRound() - 2
            && ParentSelection.isLarge(vertex.block, dag.getRoster())
            && largeCount++ > 0) {
          continue;
        }
        ByteString encoding = vertex.block.getEncoding();
        // The requester fetches what a truncated round lacks when later blocks reference it.
        if (byteCount < 4 * PAGE_BYTES) {
          if (!tryCharge(host, (long) costFactor * encoding.size())) {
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

  void onChunkRequest(int host, ChunkRequest request) {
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
    if (tryCharge(host, Math.max(data.size(), MIN_REQUEST_COST_BYTES))) {
      startTransfer(host, snapshot);
      Chunk.Builder chunk =
          Chunk.newBuilder()
              .setCommitIndex(request.getCommitIndex())
              .setOffset(offset)
              .setData(data);
      peers.sendMessage(host, Channel.CATCH_UP, ConsensusMessage.newBuilder().setChunk(chunk));
    }
  }

  void discardExpiredTransfers() {
    long nowMs = context.environment().getMonotonicTimeMs();
    transfers.values().removeIf(transfer -> transfer.expiryMs() <= nowMs);
  }

  private void startTransfer(int host, Snapshot snapshot) {
    long nowMs = context.environment().getMonotonicTimeMs();
    transfers.put(host, new Transfer(snapshot, nowMs + TRANSFER_EXPIRY_MS));
  }

  private boolean tryCharge(int host, long byteCount) {
    int domain = log.getChain().getRoster().getDomainOf(host);
    long nowMs = context.environment().getMonotonicTimeMs();
    return domain == context.domain()
        || budgets
            .computeIfAbsent(
                domain, _ -> new TokenBucket(BYTES_PER_SECOND, BYTES_PER_SECOND, nowMs))
            .tryAcquire(byteCount, nowMs);
  }
}
