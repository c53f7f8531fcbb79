package io.cordon.consensus.intake;

import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Unverified blocks that arrived too far ahead of the DAG, in one bounded queue for each source.
 *
 * <p>After a pause, one connection can deliver its whole backlog before another delivers anything.
 * Its blocks wait here for the other connections, so that none has to be fetched again.
 */
public final class EarlyBlocks {
  /** A source's blocks of this many rounds fit its quota in {@link SuspendedBlocks}. */
  static final int MAX_LEAD_ROUNDS = 8;

  /** The other domains share this limit equally. The own domain has all of it. */
  static final int MAX_QUEUED_BYTES = 32 << 20;

  /** The memory of a decoded block beyond its encoding. */
  private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;

  /** A queued block. */
  public record Entry(Block block, BlockSource source) {}

  private static final class SourceQueue {
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long byteCount;

    private void addEntry(Entry entry) {
      entries.addLast(entry);
      byteCount += entry.block().getEncodedBytes() + ENTRY_OVERHEAD_BYTES;
    }

    private Entry removeOldest() {
      Entry entry = entries.removeFirst();
      byteCount -= entry.block().getEncodedBytes() + ENTRY_OVERHEAD_BYTES;
      return entry;
    }
  }

  /** Has no empty queue. */
  private final Map<Integer, SourceQueue> queuesByDomain = new TreeMap<>();

  /** Returns whether {@code block} is of the next epoch, or too far above {@code dag}. */
  public static boolean isEarly(Block block, Dag dag) {
    long epoch = dag.getRoster().getEpoch();
    return block.getEpoch() == epoch
        ? block.getRound() > dag.getHighestRound() + MAX_LEAD_ROUNDS
        : block.getEpoch() == epoch + 1;
  }

  /** Queues an early block. A full queue drops its oldest blocks, which a range request covers. */
  public void addBlock(Block block, BlockSource source, int domainCount) {
    SourceQueue queue = queuesByDomain.computeIfAbsent(source.domain(), _ -> new SourceQueue());
    queue.addEntry(new Entry(block, source));
    int limitBytes = source.isTrusted() ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES / domainCount;
    while (queue.byteCount > limitBytes && queue.entries.size() > 1) {
      queue.removeOldest();
    }
  }

  /** Removes and returns the blocks at the head of each queue that are no longer early. */
  public List<Entry> pollBlocks(Dag dag) {
    List<Entry> released = new ArrayList<>();
    for (SourceQueue queue : queuesByDomain.values()) {
      while (!queue.entries.isEmpty() && !isEarly(queue.entries.getFirst().block(), dag)) {
        released.add(queue.removeOldest());
      }
    }
    queuesByDomain.values().removeIf(queue -> queue.entries.isEmpty());
    return released;
  }
}
