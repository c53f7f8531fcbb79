package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One copy's batches, stored in order of arrival. Executed batches are read back on demand. */
public final class BatchStore {
  /** The index record of one stored batch. */
  public static final class StoredBatch {
    public final ByteString digest;
    public final long proposerReplicaId;
    public final long expiryMs;
    public final int sizeBytes;
    public final int sizeKib;
    private final long sequence;

    /** The highest height at which the batch is ordered, or 0. */
    private long height;

    /** This host has authenticated every request, by its signature or by its session tag. */
    public boolean authenticated;

    /** The bundle through which the first vote for the batch is cast, or nothing. */
    public ByteString bundleDigest = ByteString.EMPTY;

    public int bundleIndex;

    /** The batch's {@link Batches#listRequestKeys}, until it is executed. */
    public long[] requestKeys;

    /** The digest of the configuration under which every signature was found valid. */
    public @Nullable ByteString authenticConfigDigest;

    /** Bit {@code domain % 64} is set once the batch has been served to that domain. */
    public long servedDomainMask;

    private StoredBatch(ByteString digest, Batch batch, long sequence) {
      this.digest = digest;
      this.proposerReplicaId = batch.getProposerReplicaId();
      this.expiryMs = batch.getExpiryMs();
      this.sizeBytes = batch.getSerializedSize();
      this.sizeKib = Batches.getSizeKib(batch);
      this.sequence = sequence;
      requestKeys = Batches.listRequestKeys(batch.getRequestsList());
    }

    public boolean isOrdered() {
      return height > 0;
    }

    long getHeight() {
      return height;
    }
  }

  private final Storage storage;
  private final BatchCache cache;
  private final long partition;
  private final LinkedHashMap<ByteString, StoredBatch> batches = new LinkedHashMap<>();
  private final Map<ByteString, StoredBatch> unorderedBatches = new LinkedHashMap<>();
  private final Map<Long, Integer> unorderedCounts = new HashMap<>();

  /** The height of each ordered batch that is not stored, in ascending order of height. */
  private final Map<ByteString, Long> missingHeights = new LinkedHashMap<>();

  /**
   * The log orders this batch to checkpoint an idle shard. Every copy has it without storing it.
   */
  private final StoredBatch emptyBatch;

  private final Batch emptyContent;

  private long nextSequence;
  private long durableSequence = -1;

  /** Indexes the batches under {@code storedKeys}, the ascending keys of {@code partition}. */
  public BatchStore(
      Storage storage, BatchCache cache, long partition, int shard, List<StorageKey> storedKeys) {
    this.storage = storage;
    this.cache = cache;
    this.partition = partition;
    emptyContent = Batch.newBuilder().setShard(shard).build();
    emptyBatch =
        new StoredBatch(MessageDigests.hashBatch(emptyContent), emptyContent, /* sequence= */ -1);
    for (StorageKey key : storedKeys) {
      Batch batch = readBatch(key.sequence());
      ByteString digest = MessageDigests.hashBatch(batch);
      if (!batches.containsKey(digest)) {
        indexBatch(new StoredBatch(digest, batch, key.sequence()));
      }
      nextSequence = key.sequence() + 1;
    }
  }

  /** Stores {@code batch} unless it is stored already. */
  public StoredBatch addBatch(ByteString digest, Batch batch) {
    StoredBatch stored = findBatch(digest);
    if (stored == null) {
      stored = new StoredBatch(digest, batch, nextSequence++);
      cache.addBatch(stored, batch);
      storage.put(createKey(stored.sequence), batch.toByteString());
      indexBatch(stored);
    }
    return stored;
  }

  /** Runs {@code callback} once all earlier writes to the log storage are durable. */
  public void syncWrites(Runnable callback) {
    long lastSequence = nextSequence - 1;
    storage.sync(
        () -> {
          durableSequence = lastSequence;
          callback.run();
        });
  }

  public boolean isDurable(StoredBatch stored) {
    return stored.sequence <= durableSequence;
  }

  public @Nullable StoredBatch findBatch(ByteString digest) {
    return digest.equals(emptyBatch.digest) ? emptyBatch : batches.get(digest);
  }

  public StoredBatch getEmptyBatch() {
    return emptyBatch;
  }

  public Batch loadBatch(StoredBatch stored) {
    if (stored == emptyBatch) {
      return emptyContent;
    }
    return cache.findBatch(stored) instanceof Batch cached ? cached : readBatch(stored.sequence);
  }

  public void evictFromCache(StoredBatch stored) {
    cache.removeBatch(stored);
  }

  public boolean isAuthentic(OrderEntry entry) {
    StoredBatch stored = batches.get(entry.getBatchDigest());
    return stored != null && entry.getConfigDigest().equals(stored.authenticConfigDigest);
  }

  void markOrdered(OrderEntry entry) {
    StoredBatch stored = findBatch(entry.getBatchDigest());
    if (stored == null) {
      missingHeights.merge(entry.getBatchDigest(), entry.getHeight(), Math::max);
    } else {
      stored.height = Math.max(stored.height, entry.getHeight());
      removeUnordered(stored);
    }
  }

  public boolean isMissing(ByteString digest) {
    return missingHeights.containsKey(digest);
  }

  public Map<ByteString, Long> getMissingHeights() {
    return missingHeights;
  }

  /** Returns the number of proposers that have an unordered batch. */
  public int countActiveProposers() {
    return unorderedCounts.size();
  }

  public int getUnorderedCount(long proposerReplicaId) {
    return unorderedCounts.getOrDefault(proposerReplicaId, 0);
  }

  /** Drops the batch of a pruned entry from the index, unless a later entry names it too. */
  void releaseOrdered(OrderEntry entry) {
    missingHeights.remove(entry.getBatchDigest(), entry.getHeight());
    StoredBatch stored = batches.get(entry.getBatchDigest());
    if (stored != null && stored.height == entry.getHeight()) {
      batches.remove(stored.digest);
    }
  }

  /** Deletes the released batches that arrived before every batch that is still needed. */
  void deleteReleased() {
    long firstNeeded = batches.isEmpty() ? nextSequence : batches.firstEntry().getValue().sequence;
    if (firstNeeded > 0) {
      storage.deleteRange(Table.REPLICA_BATCHES, partition, 0, firstNeeded - 1);
    }
  }

  /**
   * Deletes the batches that can no longer be ordered. The caller must have marked every entry that
   * was ordered up to {@code logTimeMs}.
   */
  public void deleteExpired(long logTimeMs) {
    for (StoredBatch stored : List.copyOf(unorderedBatches.values())) {
      if (stored.expiryMs < logTimeMs) {
        removeUnordered(stored);
        batches.remove(stored.digest);
        storage.delete(createKey(stored.sequence));
      }
    }
  }

  private void indexBatch(StoredBatch stored) {
    batches.put(stored.digest, stored);
    if (missingHeights.remove(stored.digest) instanceof Long height) {
      stored.height = height;
    } else {
      unorderedBatches.put(stored.digest, stored);
      unorderedCounts.merge(stored.proposerReplicaId, 1, Integer::sum);
    }
  }

  private void removeUnordered(StoredBatch stored) {
    if (unorderedBatches.remove(stored.digest) != null) {
      unorderedCounts.computeIfPresent(
          stored.proposerReplicaId, (id, count) -> count == 1 ? null : count - 1);
    }
  }

  private Batch readBatch(long sequence) {
    return Messages.parseTrusted(Batch.parser(), storage.getExisting(createKey(sequence)));
  }

  private StorageKey createKey(long sequence) {
    return new StorageKey(Table.REPLICA_BATCHES, partition, sequence);
  }
}
