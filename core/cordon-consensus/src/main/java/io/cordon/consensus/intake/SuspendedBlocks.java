package io.cordon.consensus.intake;

import static java.util.Objects.requireNonNull;

import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.dag.IndexSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Verified blocks that wait for parents, and the parents that they wait for. */
public final class SuspendedBlocks {
  public static final int MAX_UNSOLICITED_PER_DOMAIN = 32;
  public static final int EXPIRY_MS = 5_000;

  private static final int MAX_BLOCKS_PER_DOMAIN = 1024;
  private static final int MAX_BYTES_PER_DOMAIN = 5 << 20;

  /** The fetcher scans every missing block, and one suspended block can invent D of them. */
  private static final int MAX_MISSING_PARENTS_PER_DOMAIN = 512;

  /** The same limit for a restricted domain. It admits one block with any number of them. */
  private static final int MAX_RESTRICTED_MISSING_PARENTS = 8;

  private static final int RESTRICTION_MS = 30_000;
  private static final int SWEEP_INTERVAL_MS = 200;

  /** A suspended block. */
  static final class Entry {
    final Block block;
    final BlockSource source;
    final boolean solicited;
    private final long expiryMs;
    private final List<BlockKey> missingParents;

    private Entry(
        Block block,
        BlockSource source,
        boolean solicited,
        List<BlockKey> missingParents,
        long expiryMs) {
      this.block = block;
      this.source = source;
      this.solicited = solicited;
      this.missingParents = missingParents;
      this.expiryMs = expiryMs;
    }
  }

  /** A block that is not in the DAG, though something references it. It can itself be suspended. */
  public static final class MissingBlock {
    public final BlockKey key;

    /** The hosts that sent a descendant, and so hold this block if they are correct. */
    public final List<Integer> holders = new ArrayList<>();

    /** The holders that the latest request went to. */
    public final List<Integer> askedHolders = new ArrayList<>();

    /** The domains that have confirmed that they hold this block. */
    final IndexSet holderDomains = new IndexSet();

    /** The next holding query must include this block. */
    public boolean queryDue;

    public int retryCount;
    public long nextRequestMs;
    private final List<Entry> dependents = new ArrayList<>();
    private long requiredUntilMs = Long.MIN_VALUE;

    private MissingBlock(BlockKey key) {
      this.key = key;
    }
  }

  private static final class Usage {
    int blockCount;
    int unsolicitedCount;
    int missingParentCount;
    long byteCount;
    long restrictionEndMs = Long.MIN_VALUE;
    int maxMissingParents = MAX_MISSING_PARENTS_PER_DOMAIN;
  }

  private final Map<BlockKey, Entry> entries = new LinkedHashMap<>();
  private final Map<BlockKey, MissingBlock> missingBlocks = new LinkedHashMap<>();
  private final Map<Integer, Usage> usageByDomain = new HashMap<>();

  private long changeCount;
  private long nextSweepMs = Long.MIN_VALUE;

  /** Returns a number that grows whenever there may be a new block or holder to ask. */
  public long getChangeCount() {
    return changeCount;
  }

  public boolean containsBlock(BlockKey key) {
    return !entries.isEmpty() && entries.containsKey(key);
  }

  boolean isMissing(BlockKey key) {
    return !missingBlocks.isEmpty() && missingBlocks.containsKey(key);
  }

  @Nullable MissingBlock findMissingBlock(BlockKey key) {
    return missingBlocks.get(key);
  }

  public Collection<MissingBlock> getMissingBlocks() {
    return missingBlocks.values();
  }

  public int getBlockCount() {
    return entries.size();
  }

  boolean hasCapacity(BlockSource source, boolean solicited) {
    Usage usage = usageByDomain.get(source.domain());
    return usage == null
        || (usage.blockCount < MAX_BLOCKS_PER_DOMAIN
            && usage.byteCount < MAX_BYTES_PER_DOMAIN
            && (source.isTrusted() || usage.missingParentCount < usage.maxMissingParents)
            && (solicited || usage.unsolicitedCount < MAX_UNSOLICITED_PER_DOMAIN));
  }

  /**
   * Returns the highest entry charged to {@code source} if it is above {@code round}. Replacing it
   * with a block of that round continues the descent of an ancestry that exceeds the quota; the
   * evicted block is fetched again once the bottom is in the DAG.
   */
  @Nullable Entry findEvictableEntry(BlockSource source, long round) {
    Entry highest = null;
    for (Entry entry : entries.values()) {
      if (entry.source.domain() == source.domain()
          && entry.block.getRound() > (highest == null ? round : highest.block.getRound())) {
        highest = entry;
      }
    }
    return highest;
  }

  void addBlock(
      Block block, BlockSource source, boolean solicited, List<BlockKey> parents, long nowMs) {
    Entry entry = new Entry(block, source, solicited, parents, nowMs + EXPIRY_MS);
    entries.put(block.getKey(), entry);
    chargeUsage(entry, 1);
    for (BlockKey parent : parents) {
      missingBlocks.computeIfAbsent(parent, MissingBlock::new).dependents.add(entry);
    }
    addHolder(parents, source.host());
    MissingBlock itself = missingBlocks.get(block.getKey());
    if (itself != null) {
      itself.holders.forEach(holder -> addHolder(parents, holder));
    }
  }

  /** Marks blocks that {@code holder} has as missing, although no suspended block needs them. */
  public void requireBlocks(List<BlockKey> keys, int holder, long nowMs) {
    for (BlockKey key : keys) {
      missingBlocks.computeIfAbsent(key, MissingBlock::new).requiredUntilMs = nowMs + EXPIRY_MS;
    }
    addHolder(keys, holder);
  }

  /** Records that {@code host} holds the blocks of {@code keys}, and therefore their ancestors. */
  void addHolder(List<BlockKey> keys, int host) {
    Deque<BlockKey> queue = new ArrayDeque<>(host < 0 ? List.of() : keys);
    for (BlockKey key = queue.poll(); key != null; key = queue.poll()) {
      MissingBlock missing = missingBlocks.get(key);
      if (missing != null) {
        if (missing.holders.contains(host)) {
          continue;
        }
        missing.holders.add(host);
        changeCount++;
      }
      Entry entry = entries.get(key);
      if (entry != null) {
        queue.addAll(entry.missingParents);
      }
    }
  }

  /** Removes and returns the blocks that waited for nothing but {@code parent}. */
  List<Entry> releaseDependents(BlockKey parent) {
    MissingBlock missing = missingBlocks.isEmpty() ? null : missingBlocks.remove(parent);
    if (missing == null) {
      return List.of();
    }
    List<Entry> released = new ArrayList<>();
    for (Entry dependent : missing.dependents) {
      dependent.missingParents.remove(parent);
      getUsage(dependent).missingParentCount--;
      if (dependent.missingParents.isEmpty()) {
        removeEntry(dependent);
        released.add(dependent);
      }
    }
    return released;
  }

  /** Forgets all blocks up to {@code garbageRound} and returns those that this releases. */
  List<Entry> discardGarbage(long garbageRound) {
    if (missingBlocks.isEmpty()) {
      return List.of();
    }
    removeEntries(entry -> entry.block.getRound() <= garbageRound);
    List<Entry> released = new ArrayList<>();
    for (BlockKey key : List.copyOf(missingBlocks.keySet())) {
      if (key.round() <= garbageRound) {
        released.addAll(releaseDependents(key));
      }
    }
    return released;
  }

  /** Discards the blocks from {@code domain}, and leaves it a quota for parents in transit. */
  void restrictDomain(int domain, long nowMs) {
    Usage usage = usageByDomain.get(domain);
    if (usage != null && usage.restrictionEndMs <= nowMs) {
      usage.restrictionEndMs = nowMs + RESTRICTION_MS;
      usage.maxMissingParents = MAX_RESTRICTED_MISSING_PARENTS;
      removeEntries(entry -> entry.source.domain() == domain);
    }
  }

  /** Ends the restrictions that are over by {@code timeMs}. */
  void liftRestrictions(long timeMs) {
    for (Usage usage : usageByDomain.values()) {
      if (usage.restrictionEndMs <= timeMs) {
        usage.restrictionEndMs = Long.MIN_VALUE;
        usage.maxMissingParents = MAX_MISSING_PARENTS_PER_DOMAIN;
      }
    }
  }

  void discardExpired(long nowMs) {
    if (!missingBlocks.isEmpty() && nowMs >= nextSweepMs) {
      nextSweepMs = nowMs + SWEEP_INTERVAL_MS;

      removeEntries(entry -> entry.expiryMs <= nowMs);
      missingBlocks
          .values()
          .removeIf(missing -> missing.dependents.isEmpty() && missing.requiredUntilMs <= nowMs);
    }
  }

  private void removeEntries(Predicate<Entry> condition) {
    entries.values().stream().filter(condition).toList().forEach(this::removeEntry);
  }

  void removeEntry(Entry entry) {
    entries.remove(entry.block.getKey());
    changeCount++;
    chargeUsage(entry, -1);
    for (BlockKey parent : entry.missingParents) {
      requireNonNull(missingBlocks.get(parent)).dependents.remove(entry);
    }
  }

  private Usage getUsage(Entry entry) {
    return usageByDomain.computeIfAbsent(entry.source.domain(), _ -> new Usage());
  }

  private void chargeUsage(Entry entry, int sign) {
    Usage usage = getUsage(entry);
    usage.missingParentCount += sign * entry.missingParents.size();
    usage.blockCount += sign;
    usage.unsolicitedCount += entry.solicited ? 0 : sign;
    usage.byteCount += (long) sign * entry.block.getEncoding().size();
  }
}
