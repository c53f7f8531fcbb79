package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Request;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;

/**
 * One version of an object's data and deduplication table. It is immutable, so a reference is a
 * snapshot that any thread can read, and it shares unchanged pages with other versions. States with
 * the same entries have the same root.
 */
public final class ObjectState {
  public static final ObjectState EMPTY = new ObjectState(Page.EMPTY, TrieReader.UNRECORDED);

  final TrieNode rootNode;
  final TrieReader reader;

  ObjectState(TrieNode rootNode, TrieReader reader) {
    this.rootNode = rootNode;
    this.reader = reader;
  }

  /**
   * Returns the partial state that an untrusted proof from {@link ProofRecorder} encodes. Execution
   * on it throws {@link MissingStateException} if it needs more than the proof has.
   */
  public static ObjectState decodeProof(ByteString expectedRoot, ByteString proof)
      throws InvalidMessageException {
    ObjectState state = new ObjectState(TrieCodec.decodeTrie(proof), TrieReader.UNRECORDED);
    if (!state.hasRoot(expectedRoot)) {
      throw new InvalidMessageException("state encoding does not hash to the expected root");
    }
    return state;
  }

  public ByteString getRoot() {
    return rootNode.getHash();
  }

  /** Accepts empty bytes for the empty state, as the genesis file and checkpoints write it. */
  public boolean hasRoot(ByteString root) {
    return root.isEmpty() ? rootNode.entryCount == 0 : root.equals(getRoot());
  }

  /** Includes expired entries that are not purged yet. */
  public long getEntryCount() {
    return rootNode.entryCount;
  }

  /** Returns the size of the packed entries. */
  public long getByteCount() {
    return rootNode.byteCount;
  }

  /**
   * Returns the size of the pages that this version keeps in memory beside {@code newer}. It visits
   * only the nodes that differ.
   */
  public long countUnsharedBytes(ObjectState newer) {
    return countUnsharedBytes(rootNode, newer.rootNode);
  }

  private static long countUnsharedBytes(TrieNode older, TrieNode newer) {
    if (older == newer) {
      return 0;
    }
    return older instanceof Branch olderBranch && newer instanceof Branch newerBranch
        ? countUnsharedBytes(olderBranch.left, newerBranch.left)
            + countUnsharedBytes(olderBranch.right, newerBranch.right)
        : older.byteCount;
  }

  /** Returns the size of the deduplication table, or 0 if the whole state is one page. */
  public long getStoredResultBytes() {
    return rootNode instanceof Branch root ? root.right.byteCount : 0;
  }

  /** Returns whether a stored result answers {@code request} at {@code logTimeMs}. */
  public boolean hasStoredResult(Request request, long logTimeMs) {
    KeyHash key = KeyHash.hashRequestKey(request.getClient(), request.getRequestId());
    return reader.findEntry(rootNode, key).entry().isVisible(logTimeMs);
  }

  /** Returns whether a batch at {@code logTimeMs} would find a stored result to purge. */
  public boolean hasPurgeableResult(long logTimeMs) {
    return rootNode instanceof Branch root
        && root.right.minExpiryMs < logTimeMs - BatchState.PURGE_DELAY_MS;
  }

  /**
   * Returns the value that a service without a retention reads for {@code key} at {@code
   * logTimeMs}.
   */
  public Optional<byte[]> findValue(byte[] key, long logTimeMs) {
    Entry entry = reader.findEntry(rootNode, KeyHash.hashServiceKey(key)).entry();
    return entry.isVisible(logTimeMs) ? Optional.of(entry.value()) : Optional.empty();
  }

  /** Returns at least 1. */
  public int getChunkCount() {
    return Math.clamp(Math.ceilDiv(getByteCount(), StateChunk.SPAN_BYTES), 1, Integer.MAX_VALUE);
  }

  /** Returns the input of {@link StateChunk#verifyChunk}. The caller checks an untrusted index. */
  public ByteString exportChunk(int index) {
    Objects.checkIndex(index, getChunkCount());
    return TrieCodec.encodeTrie(
        rootNode, (node, offset) -> StateChunk.overlapsChunk(node, offset, index));
  }

  ObjectState applyWrites(
      NavigableMap<KeyHash, Entry> writes,
      long logTimeMs,
      long horizonMs,
      long purgeDelayMs,
      long purgeUnits) {
    TrieUpdate update =
        new TrieUpdate(reader, writes, logTimeMs, horizonMs, purgeDelayMs, purgeUnits);
    return new ObjectState(update.updateRoot(rootNode), reader);
  }
}
