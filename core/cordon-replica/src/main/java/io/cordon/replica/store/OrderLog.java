package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.StoredEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One copy's hash chain of order entries, with the batch of each.
 *
 * <p>The chain is a stored run of consecutive heights. Entries beyond a gap wait in memory. An
 * entry is accepted only from the feed, or from a peer if a trusted later entry names its hash.
 * Entries read from disk are <em>confirmed</em> once the feed's chain connects to them.
 */
public final class OrderLog {
  private static final int MAX_DETACHED_ENTRIES = 1 << 17;

  /** Bounds a copy that cannot take a snapshot; it stops following the order at this length. */
  private static final int MAX_POSITIONS = 1 << 20;

  /** One height of the chain. */
  public static final class Position {
    public final OrderEntry entry;
    public final ByteString orderHash;
    public final long appendedAtMs;
    public final boolean authentic;

    /** The height executes as the empty batch, because a later entry abandons its own. */
    public boolean abandoned;

    /** False from an abandoned height to the entry that abandons it. */
    public boolean signable = true;

    /** Null until this process has executed the height. */
    public @Nullable ResultHeader header;

    List<ByteString> signedDigests;

    private Position(StoredEntry stored, long appendedAtMs) {
      this.entry = stored.getEntry();
      this.orderHash = MessageDigests.hashOrderEntry(entry);
      this.appendedAtMs = appendedAtMs;
      this.authentic = stored.getAuthentic();
      this.signedDigests = stored.getSignedDigestsList();
    }

    /** Returns whether the copy has signed another result, which no abandonment has discarded. */
    public boolean contradictsSignedResult(ResultHeader result) {
      return createContradictionCheck().test(result);
    }

    /** Returns {@link #contradictsSignedResult} as of now, for use on any thread. */
    public Predicate<ResultHeader> createContradictionCheck() {
      if (!signable || signedDigests.isEmpty()) {
        return _ -> false;
      }
      List<ByteString> digests = List.copyOf(signedDigests);
      return result -> !digests.contains(SignedResults.hashHeader(result));
    }
  }

  /** Missing heights, of which the last has a trusted order hash. */
  public record Gap(long firstHeight, long lastHeight, ByteString lastOrderHash) {}

  private final Environment environment;
  private final Storage storage;
  private final long partition;
  private final BatchStore batches;
  private final Map<Long, Position> positions = new HashMap<>();
  private final TreeMap<Long, OrderEntry> detachedEntries = new TreeMap<>();
  private long firstHeight;
  private long lastHeight;
  private ByteString lastOrderHash;
  private long confirmedHeight = -1;
  private @Nullable OrderHead head;
  private boolean forked;
  private boolean replayRequired;

  /** Reads the stored chain around {@code base}, the checkpoint that execution starts from. */
  public OrderLog(Environment environment, long partition, BatchStore batches, Checkpoint base) {
    this.environment = environment;
    this.storage = environment.getLogStorage();
    this.partition = partition;
    this.batches = batches;
    firstHeight = base.getHeight() + 1;
    lastHeight = base.getHeight();
    lastOrderHash = base.getOrderHash();
    // Older entries are kept only for peers, so they end at the first one without its batch.
    while (readEntry(firstHeight - 1) instanceof StoredEntry stored
        && batches.findBatch(stored.getEntry().getBatchDigest()) != null) {
      firstHeight--;
      addPosition(stored);
    }
    while (readEntry(lastHeight + 1) instanceof StoredEntry stored
        && stored.getEntry().getPreviousOrderHash().equals(lastOrderHash)) {
      lastOrderHash = addPosition(stored).orderHash;
      lastHeight++;
    }
  }

  /** Takes a head and entries from the feed. */
  public void acceptTrusted(OrderHead newHead, List<OrderEntry> entries) {
    head = newHead;
    entries.forEach(this::addDetached);
    extendChain();
  }

  /** Takes an entry from a peer, and returns whether it was the last missing one of the gap. */
  public boolean acceptUntrusted(OrderEntry entry) {
    Gap gap = findGap();
    if (gap == null
        || entry.getHeight() != gap.lastHeight()
        || !MessageDigests.hashOrderEntry(entry).equals(gap.lastOrderHash())) {
      return false;
    }
    addDetached(entry);
    extendChain();
    return true;
  }

  /** Stores the entries that continue the chain, as far as the storage accepts writes. */
  public void extendChain() {
    while (!forked
        && detachedEntries.get(lastHeight + 1) instanceof OrderEntry entry
        && storage.isWritable()
        && positions.size() < MAX_POSITIONS) {
      checkOrderHash(entry.getShard(), lastHeight, lastOrderHash, entry.getPreviousOrderHash());
      forked = abandonsStoredBatch(entry);
      if (!forked) {
        appendEntry(entry);
      }
    }
    if (head != null && findOrderHash(head.getHeight()) instanceof ByteString orderHash) {
      checkOrderHash(head.getShard(), head.getHeight(), orderHash, head.getOrderHash());
      if (!forked) {
        confirmedHeight = Math.max(confirmedHeight, head.getHeight());
      }
    }
  }

  /** Both hashes come from commits, so they differ only if the log has forked. */
  private static void checkOrderHash(
      int shard, long height, ByteString storedHash, ByteString feedHash) {
    if (!storedHash.equals(feedHash)) {
      throw new HistoryConflictException(
          "the stored order of shard %d contradicts the log at height %d".formatted(shard, height));
    }
  }

  /** Returns the lowest gap, or null if no entry is known to be missing. */
  public @Nullable Gap findGap() {
    if (head == null || forked || head.getHeight() <= lastHeight) {
      return null;
    }
    if (detachedEntries.isEmpty()) {
      return new Gap(lastHeight + 1, head.getHeight(), head.getOrderHash());
    }
    OrderEntry next = detachedEntries.firstEntry().getValue();
    return next.getHeight() == lastHeight + 1
        ? null
        : new Gap(lastHeight + 1, next.getHeight() - 1, next.getPreviousOrderHash());
  }

  /** Deletes the heights up to {@code height}, and their batches. */
  public void pruneThrough(long height) {
    if (height < firstHeight) {
      return;
    }
    Invariants.checkInvariant(
        height <= lastHeight, "pruned height %d is above last height %d", height, lastHeight);
    for (; firstHeight <= height; firstHeight++) {
      batches.releaseOrdered(getPosition(firstHeight).entry);
      positions.remove(firstHeight);
    }
    storage.deleteRange(Table.REPLICA_ORDER, partition, 0, height);
    batches.deleteReleased();
  }

  void addSignedDigest(long height, ByteString digest) {
    Position position = getPosition(height);
    StoredEntry stored =
        StoredEntry.newBuilder()
            .setEntry(position.entry)
            .setAuthentic(position.authentic)
            .addAllSignedDigests(position.signedDigests)
            .addSignedDigests(digest)
            .build();
    storage.put(createKey(height), stored.toByteString());
    position.signedDigests = List.copyOf(stored.getSignedDigestsList());
  }

  public @Nullable Position findPosition(long height) {
    return positions.get(height);
  }

  public Position getPosition(long height) {
    if (!(positions.get(height) instanceof Position position)) {
      throw new IllegalStateException(
          "height " + height + " is outside " + firstHeight + ".." + lastHeight);
    }
    return position;
  }

  /** Returns this copy's header at a confirmed {@code height}, or null if it has none. */
  public @Nullable ResultHeader findHeader(long height) {
    Position position = positions.get(height);
    return position == null || height > confirmedHeight ? null : position.header;
  }

  /** Returns the entries from {@code first} to {@code last}, which must all be in the chain. */
  public List<OrderEntry> getEntries(long first, long last) {
    List<OrderEntry> entries = new ArrayList<>();
    for (long height = first; height <= last; height++) {
      entries.add(getPosition(height).entry);
    }
    return entries;
  }

  /** Returns the configuration digest of each entry of the chain. */
  public Stream<ByteString> streamConfigDigests() {
    return positions.values().stream().map(position -> position.entry.getConfigDigest());
  }

  public long getFirstHeight() {
    return firstHeight;
  }

  public long getLastHeight() {
    return lastHeight;
  }

  public long getConfirmedHeight() {
    return confirmedHeight;
  }

  /** Returns the highest height that is known to be ordered. */
  public long getOrderedHeight() {
    return head == null ? lastHeight : Math.max(lastHeight, head.getHeight());
  }

  /** Returns whether the chain has every entry up to the feed's head. */
  public boolean isComplete() {
    return head != null && !forked && !replayRequired && lastHeight >= head.getHeight();
  }

  /** Returns whether the feed abandons a stored batch, which makes the copy unusable. */
  public boolean isForked() {
    return forked;
  }

  /** Returns whether the copy may have executed heights that operators have abandoned since. */
  public boolean isReplayRequired() {
    return replayRequired;
  }

  public int getDetachedCount() {
    return detachedEntries.size();
  }

  private @Nullable ByteString findOrderHash(long height) {
    if (height == lastHeight) {
      return lastOrderHash;
    }
    Position next = positions.get(height + 1);
    return next == null ? null : next.entry.getPreviousOrderHash();
  }

  private void addDetached(OrderEntry entry) {
    if (entry.getHeight() > lastHeight) {
      detachedEntries.put(entry.getHeight(), entry);
      if (detachedEntries.size() > MAX_DETACHED_ENTRIES) {
        detachedEntries.pollLastEntry();
      }
    }
  }

  private void appendEntry(OrderEntry entry) {
    StoredEntry stored =
        StoredEntry.newBuilder().setEntry(entry).setAuthentic(batches.isAuthentic(entry)).build();
    storage.put(createKey(entry.getHeight()), stored.toByteString());
    detachedEntries.remove(entry.getHeight());
    lastOrderHash = addPosition(stored).orderHash;
    lastHeight = entry.getHeight();
    confirmedHeight = lastHeight;
    replayRequired |= entry.getAbandonsRange();
  }

  private Position addPosition(StoredEntry stored) {
    Position position = new Position(stored, environment.getMonotonicTimeMs());
    positions.put(position.entry.getHeight(), position);
    batches.markOrdered(position.entry);
    if (positions.get(position.entry.getAbandonedHeight()) instanceof Position lost) {

      for (long height = lost.entry.getHeight(); height <= position.entry.getHeight(); height++) {
        Position affected = getPosition(height);
        affected.signable = false;
        if (height == lost.entry.getHeight() || position.entry.getAbandonsRange()) {
          affected.abandoned = true;
          batches.releaseOrdered(affected.entry);
        }
      }
    }
    return position;
  }

  /** Returns whether {@code entry} abandons a batch that this copy may have executed. */
  private boolean abandonsStoredBatch(OrderEntry entry) {
    return !entry.getAbandonsRange()
        && positions.get(entry.getAbandonedHeight()) instanceof Position lost
        && batches.findBatch(lost.entry.getBatchDigest()) != null;
  }

  private @Nullable StoredEntry readEntry(long height) {
    ByteString bytes = storage.get(createKey(height));
    return bytes == null ? null : Messages.parseTrusted(StoredEntry.parser(), bytes);
  }

  private StorageKey createKey(long height) {
    return new StorageKey(Table.REPLICA_ORDER, partition, height);
  }
}
