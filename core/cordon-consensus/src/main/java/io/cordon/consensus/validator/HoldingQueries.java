package io.cordon.consensus.validator;

import io.cordon.consensus.exchange.BlockFetcher;
import io.cordon.consensus.exchange.Peers;
import io.cordon.protocol.runtime.HostContext;

/**
 * Asks the other validators whether they hold the blocks that {@link ParentSelection} defers. A
 * query costs 2(D - 1) messages and hostile domains can cause deferrals at will, so it is sent
 * last: later blocks reference a backlog incrementally.
 */
final class HoldingQueries {
  /** The wait for Q parents that need no query, and the interval between two queries. */
  private static final int QUERY_INTERVAL_MS = 50;

  /** A deferral that still leaves Q parents is queried after this many own blocks. */
  private static final int MAX_DEFERRAL_ROUNDS = 16;

  private final HostContext context;
  private final Peers peers;
  private int deferralRoundCount;
  private long nextQueryMs = Long.MAX_VALUE;

  HoldingQueries(HostContext context, Peers peers) {
    this.context = context;
    this.peers = peers;
  }

  /** Follows each attempt to select parents. An incomplete one is repeated at every tick. */
  void queryDeferredBlocks(ParentSelection selection) {
    long nowMs = context.environment().getMonotonicTimeMs();
    if (selection.isComplete()) {
      nextQueryMs = Long.MAX_VALUE;
      deferralRoundCount = selection.getDeferredVertices().isEmpty() ? 0 : deferralRoundCount + 1;
      if (deferralRoundCount == MAX_DEFERRAL_ROUNDS) {
        deferralRoundCount = 0;
        // Confirming the newest blocks would release the whole backlog at once.
        sendQuery(selection, selection.getRound() - 2);
      }
    } else if (nowMs >= nextQueryMs) {
      nextQueryMs = nowMs + QUERY_INTERVAL_MS;
      sendQuery(selection, selection.getRound());
    } else {
      nextQueryMs = Math.min(nextQueryMs, nowMs + QUERY_INTERVAL_MS);
    }
  }

  private void sendQuery(ParentSelection selection, long lastRound) {
    peers.sendHoldingQuery(
        selection.getDeferredVertices().stream()
            .filter(vertex -> vertex.getRound() <= lastRound)
            .limit(BlockFetcher.MAX_REFERENCES)
            .map(vertex -> vertex.block.getKey().toReference())
            .toList());
  }
}
