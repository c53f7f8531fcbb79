package io.cordon.replica.transfer;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.replica.store.OrderLog;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps one copy's history after a holder of its shard has entered purgatory. A host that returns
 * with its disk then replays what it has missed, which is cheaper than a transfer: a minute of
 * requests changes half of a shard's pages.
 */
final class HistoryRetention {
  /** Covers the wait for a lost domain, and the replay. */
  private static final long MAX_RETENTION_MS = 360_000;

  /** Beyond this fraction of the state, a transfer is about as cheap. */
  private static final int STATE_DIVISOR = 4;

  /** The domains whose holder has entered purgatory, and that have no complete copy since. */
  private final BitSet awaitedDomains = new BitSet();

  private List<Member> holders = List.of();
  private long endMs;
  private long countedHeight;
  private long retainedBytes;

  /** Returns whether {@code order} must keep all its entries and their batches. */
  boolean updateRetention(
      Group group, GlobalState globalState, OrderLog order, long stateBytes, long nowMs) {
    if (awaitedDomains.isEmpty()) {
      endMs = nowMs + MAX_RETENTION_MS;
      countedHeight = order.getLastHeight();
      retainedBytes = 0;
    }
    for (PurgatoryEntry entry : globalState.getPurgatoryList()) {
      if (Views.findByHost(holders, entry.getHost()) instanceof Member holder) {
        awaitedDomains.set(holder.getDomain());
      }
    }
    holders = Views.listHolders(group);
    holders.forEach(holder -> awaitedDomains.clear(holder.getDomain()));
    while (order.findPosition(countedHeight + 1) instanceof OrderLog.Position position) {
      retainedBytes += (long) position.entry.getBatchKib() << 10;
      countedHeight++;
    }
    if (nowMs >= endMs || retainedBytes >= stateBytes / STATE_DIVISOR) {
      awaitedDomains.clear();
    }
    return !awaitedDomains.isEmpty();
  }
}
