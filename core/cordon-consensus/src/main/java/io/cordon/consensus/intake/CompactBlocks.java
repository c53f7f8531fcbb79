package io.cordon.consensus.intake;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Restores the parent ids of compact blocks from the DAG, and passes whole blocks to the intake.
 *
 * <p>The signed content has the digest of the ids, so a wrong guess is detected. A block whose
 * parents are absent, or conflict with those in the DAG, waits here, unverified, until they arrive
 * or {@link #pollRequests} has it fetched in full. Dropping it is like losing its message.
 */
public final class CompactBlocks {
  /** A receiver can lack older parents permanently, because it started from a snapshot. */
  static final int MAX_PARENT_AGE_ROUNDS = 8;

  /** For each author that the source may pass on: one for another domain, all for the own. */
  static final int MAX_WAITING_BLOCKS = BlockIntake.MAX_FUTURE_ROUNDS;

  /** A source is asked again after this time, or once the block that it was asked for is here. */
  static final int REQUEST_INTERVAL_MS = 100;

  static final int MAX_REQUESTS_PER_SLOT = 2;
  private static final int CACHED_PARENT_LISTS = 16;

  /** A block above its share of this is sent whole, which bounds the unverified bytes that wait. */
  private static final int MAX_ROUND_BYTES = 1 << 20;

  /** A block that waits for its parents. */
  public static final class Entry {
    public final Block block;
    public final BlockSource source;
    private @Nullable Slot awaitedSlot;
    private boolean requested;

    private Entry(Block block, BlockSource source) {
      this.block = block;
      this.source = source;
    }
  }

  private record Slot(long round, int domain) {}

  private static final class SourceQueue {
    final Deque<Entry> entries = new ArrayDeque<>();
    long nextRequestMs = Long.MIN_VALUE;
  }

  private final Dag dag;
  private final BlockIntake intake;

  /** By their digest. Most blocks of a round have the same parents, and share one copy. */
  private final LruCache<ByteString, Block.ParentIds> parentLists =
      new LruCache<>(CACHED_PARENT_LISTS);

  /** By source domain, the least recently asked first. */
  private final LinkedHashMap<Integer, SourceQueue> queues = new LinkedHashMap<>();

  private final Map<Slot, List<Entry>> entriesBySlot = new HashMap<>();
  private final Deque<Entry> releasedEntries = new ArrayDeque<>();
  private int unrequestedCount;

  public CompactBlocks(Dag dag, BlockIntake intake) {
    this.dag = dag;
    this.intake = intake;
  }

  /** Returns whether a host with the same DAG can restore the parent ids of {@code block}. */
  public static boolean isRestorable(Dag dag, Block block) {
    for (int domain = 0; domain < dag.getRoster().getDomainCount(); domain++) {
      long parentRound = block.getParentRound(domain);
      if (parentRound > 0
          && (parentRound < block.getRound() - MAX_PARENT_AGE_ROUNDS
              || dag.getRound(parentRound).getSlot(domain).size() != 1
              || dag.isEquivocator(domain))) {
        return false;
      }
    }
    return !isLarge(block, dag.getRoster());
  }

  /** Offers a compact or whole block of this epoch, then the blocks that waited for it. */
  public void offerBlock(Block block, BlockSource source) throws InvalidMessageException {
    try {
      if (!block.isCompact()) {
        intake.offerBlock(block, source);
      } else if (isNeeded(block)) {
        block.validateCompactStructure(dag.getRoster());
        if (isLarge(block, dag.getRoster())) {
          throw new InvalidMessageException(
              "compact block has %d bytes, which is large", block.getEncodedBytes());
        }
        Entry entry = new Entry(block, source);
        Block whole = tryRestore(entry);
        if (whole == null) {
          addEntry(entry);
        } else {
          intake.offerBlock(whole, source);
        }
      }
    } finally {
      offerReleased();
    }
  }

  /** Must follow every addition to the DAG. */
  public void onBlockAccepted(Block block) {
    if (!entriesBySlot.isEmpty()
        && entriesBySlot.remove(new Slot(block.getRound(), block.getDomain()))
            instanceof List<Entry> entries) {
      releasedEntries.addAll(entries);
    }
  }

  public boolean hasUnrequestedBlocks() {
    return unrequestedCount > 0;
  }

  /**
   * Returns at most {@code count} blocks to request from their senders, each block once. A reply
   * has the missing ancestors, so few of the blocks that wait for one slot are requested. Sources
   * take turns, so those that never reply delay the others by one turn at most.
   *
   * @param tryAcquireRequest the rate limit; a block that it refuses stays unrequested
   */
  public List<Entry> pollRequests(int count, long nowMs, Predicate<Entry> tryAcquireRequest) {
    List<Entry> requests = new ArrayList<>();
    Map<@Nullable Slot, Integer> requestCounts = new HashMap<>();
    for (SourceQueue queue : List.copyOf(queues.values())) {
      List.copyOf(queue.entries).stream()
          .filter(entry -> !isNeeded(entry.block))
          .forEach(this::finishEntry);
      if (requests.size() < count
          && nowMs >= queue.nextRequestMs
          && findRequestable(queue) instanceof Entry entry
          && (entry.awaitedSlot == null
              || requestCounts.getOrDefault(entry.awaitedSlot, 0) < MAX_REQUESTS_PER_SLOT)
          && tryAcquireRequest.test(entry)) {
        requestCounts.merge(entry.awaitedSlot, 1, Integer::sum);
        entry.requested = true;
        unrequestedCount--;
        queue.nextRequestMs = nowMs + REQUEST_INTERVAL_MS;
        queues.putLast(entry.source.domain(), queue);
        requests.add(entry);
      }
    }
    return requests;
  }

  /** Returns the last one, whose ancestors usually include the earlier ones. */
  private @Nullable Entry findRequestable(SourceQueue queue) {
    for (Entry entry : queue.entries.reversed()) {
      if (!entry.requested
          && entry.block.getRound() <= dag.getHighestRound() + BlockIntake.MAX_FETCH_LEAD_ROUNDS) {
        return entry;
      }
    }
    return null;
  }

  private boolean isNeeded(Block block) {
    return block.getRound() > dag.getGarbageRound()
        && block.getRound() <= dag.getHighestRound() + BlockIntake.MAX_FUTURE_ROUNDS
        && dag.findVertex(block.getKey()) == null
        && !intake.getSuspended().containsBlock(block.getKey());
  }

  /** Returns the whole block, or else sets the slot that it waits for, if there is one. */
  private @Nullable Block tryRestore(Entry entry) {
    Block block = entry.block;
    entry.awaitedSlot = null;
    Block.ParentIds cached = parentLists.get(block.getParentsDigest());
    if (cached != null) {
      return block.addParentIds(cached);
    }
    byte[] ids = new byte[block.countParents() * Digests.DIGEST_BYTES];
    int offset = 0;
    for (int domain = 0; offset < ids.length; domain++) {
      long parentRound = block.getParentRound(domain);
      if (parentRound > 0) {
        if (!dag.getRound(parentRound).copyFirstId(domain, ids, offset)) {
          entry.awaitedSlot = new Slot(parentRound, domain);
          return null;
        }
        offset += Digests.DIGEST_BYTES;
      }
    }
    Block.ParentIds guess = Block.ParentIds.fromIds(UnsafeByteOperations.unsafeWrap(ids));
    if (!guess.digest().equals(block.getParentsDigest())) {
      return null;
    }
    parentLists.put(guess.digest(), guess);
    return block.addParentIds(guess);
  }

  private void offerReleased() {
    for (Entry entry = releasedEntries.poll(); entry != null; entry = releasedEntries.poll()) {
      Block whole = tryRestore(entry);
      if (whole == null) {
        awaitSlot(entry);
        continue;
      }
      try {
        intake.offerBlock(whole, entry.source);
      } catch (InvalidMessageException _) {
        // The sender of the current message is not at fault.
      }
      finishEntry(entry);
    }
  }

  private void addEntry(Entry entry) {
    SourceQueue queue = queues.computeIfAbsent(entry.source.domain(), _ -> new SourceQueue());
    int authorCount = entry.source.isTrusted() ? dag.getRoster().getDomainCount() : 1;
    if (queue.entries.size() >= MAX_WAITING_BLOCKS * authorCount) {
      removeEntry(queue.entries.getFirst());
    }
    queue.entries.add(entry);
    unrequestedCount++;
    awaitSlot(entry);
  }

  private void awaitSlot(Entry entry) {
    if (entry.awaitedSlot != null) {
      entriesBySlot.computeIfAbsent(entry.awaitedSlot, _ -> new ArrayList<>()).add(entry);
    }
  }

  private void finishEntry(Entry entry) {
    removeEntry(entry);
    if (entry.requested && !isNeeded(entry.block)) {
      requireNonNull(queues.get(entry.source.domain())).nextRequestMs = Long.MIN_VALUE;
    }
  }

  private void removeEntry(Entry entry) {
    SourceQueue queue = queues.get(entry.source.domain());
    if (queue != null && queue.entries.remove(entry)) {
      unrequestedCount -= entry.requested ? 0 : 1;
      releasedEntries.remove(entry);
      if (entry.awaitedSlot != null
          && entriesBySlot.get(entry.awaitedSlot) instanceof List<Entry> entries
          && entries.remove(entry)
          && entries.isEmpty()) {
        entriesBySlot.remove(entry.awaitedSlot);
      }
    }
  }

  private static boolean isLarge(Block block, Roster roster) {
    return block.getEncodedBytes() > MAX_ROUND_BYTES / roster.getActiveDomains().size();
  }
}
