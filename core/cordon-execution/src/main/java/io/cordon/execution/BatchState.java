package io.cordon.execution;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * An object's state while a batch executes: its start state, and the writes of the requests so far.
 */
final class BatchState {
  /**
   * A page that is not written is purged only this long after an entry's expiry. Under steady load
   * a write reaches it first, which saves one page for each request.
   */
  static final long PURGE_DELAY_MS = 2_000;

  /** Enough to reach one page at any depth, so that every batch makes progress. */
  private static final int MIN_PURGE_UNITS = 16 << 10;

  /** About one page for each write, so that purging keeps pace with writing. */
  private static final int PURGE_UNITS_PER_WRITE = 5 << 10;

  /** A batch with extra purge units shrinks the state, however much its requests write. */
  private static final int EXTRA_PURGE_UNITS_PER_BYTE = 3;

  private final ObjectState startState;
  private final long logTimeMs;
  private final NavigableMap<KeyHash, Entry> writes = new TreeMap<>();
  private Map<KeyHash, Entry> parentWrites = Map.of();

  /**
   * Equals {@link #startState}. No result refers to its reader, which has what the batch loaded.
   */
  private final ObjectState readState;

  private long horizonMs;
  private long usedPurgeUnits;
  private long usedExtraPurgeUnits;
  private boolean chargesProofs = true;

  BatchState(ObjectState startState, long logTimeMs) {
    this(startState, logTimeMs, startState.reader.withLoadedNodes());
  }

  /** {@code batchReader} derives from the reader of {@code startState} or of its shard. */
  BatchState(ObjectState startState, long logTimeMs, TrieReader batchReader) {
    this.startState = startState;
    readState =
        new ObjectState(startState.rootNode, batchReader.selectObject(startState.reader.object));
    this.logTimeMs = logTimeMs;
    horizonMs = logTimeMs;
  }

  /**
   * Returns a state that purges nothing and charges no proofs. Their size depends on the trie's
   * shape, so a request that succeeded could otherwise exceed its budget in a replay.
   */
  static BatchState createForReplay(ObjectState startState) {
    BatchState state = new BatchState(startState, /* logTimeMs= */ Long.MIN_VALUE);
    state.chargesProofs = false;
    return state;
  }

  /**
   * Returns a view of a replay's state, whose own writes take effect with {@link #mergeOverlay}.
   */
  BatchState createOverlay() {
    BatchState overlay = new BatchState(startState, logTimeMs, readState.reader);
    overlay.chargesProofs = false;
    overlay.parentWrites = writes;
    return overlay;
  }

  void mergeOverlay(BatchState overlay) {
    writes.putAll(overlay.writes);
  }

  ObjectState getStartState() {
    return startState;
  }

  /**
   * Advances the {@link ExpiryHorizon} before the first request, and returns the units that it
   * used.
   */
  long applyRetention(OptionalLong retentionMs, long minHorizonMs) {
    if (retentionMs.isEmpty()) {
      return 0;
    }
    TrieReader.Lookup stored = findEntry(ExpiryHorizon.KEY);
    horizonMs =
        Math.max(
            ExpiryHorizon.decodeHorizonMs(stored.entry()), logTimeMs - retentionMs.getAsLong());
    horizonMs = Math.max(horizonMs, minHorizonMs);
    putEntry(ExpiryHorizon.KEY, ExpiryHorizon.encodeHorizon(horizonMs));
    return (long) stored.proofBytes() + TrieNode.PAGE_BYTES;
  }

  long getHorizonMs() {
    return horizonMs;
  }

  /** The cost is that of the start state, whatever earlier requests of the batch did to the key. */
  TrieReader.Lookup findEntry(KeyHash key) {
    TrieReader.Lookup stored = readState.findEntry(key);
    Entry written = writes.getOrDefault(key, parentWrites.get(key));
    return new TrieReader.Lookup(
        written == null ? stored.entry() : written, chargesProofs ? stored.proofBytes() : 0);
  }

  /** The caller has paid for a lookup of {@code key} and for a page that the write may merge. */
  void putEntry(KeyHash key, Entry entry) {
    writes.put(key, entry);
  }

  ObjectState commitWrites() {
    return commitWrites(/* extraPurgeUnits= */ 0, ExecutionLimits.MAX_PURGE_UNITS);
  }

  ObjectState commitWrites(long extraPurgeUnits, long maxPurgeUnits) {
    long baseUnits = MIN_PURGE_UNITS + (long) PURGE_UNITS_PER_WRITE * writes.size();
    long addedUnits =
        extraPurgeUnits == 0
            ? 0
            : extraPurgeUnits + EXTRA_PURGE_UNITS_PER_BYTE * countWrittenBytes();
    long purgeUnits = Math.min(baseUnits + addedUnits, maxPurgeUnits);
    TrieUpdate update =
        new TrieUpdate(readState.reader, writes, logTimeMs, horizonMs, PURGE_DELAY_MS, purgeUnits);
    ObjectState state = new ObjectState(update.updateRoot(startState.rootNode), startState.reader);
    usedPurgeUnits = purgeUnits - update.getRemainingPurgeUnits();
    usedExtraPurgeUnits = Math.clamp(usedPurgeUnits - baseUnits, 0, addedUnits);
    return state;
  }

  long getUsedPurgeUnits() {
    return usedPurgeUnits;
  }

  long getUsedExtraPurgeUnits() {
    return usedExtraPurgeUnits;
  }

  private long countWrittenBytes() {
    return writes.values().stream().mapToLong(entry -> entry.value().length).sum();
  }
}
