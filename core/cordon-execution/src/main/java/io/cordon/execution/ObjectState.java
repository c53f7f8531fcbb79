package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Request;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One version of an object's data and deduplication table, or of a shard's directory of objects. It
 * is immutable, so a reference is a snapshot that any thread can read, and it shares unchanged
 * pages with other versions. States with the same entries have the same root.
 *
 * <p>A state that derives from {@link StoredStates} reads its store on demand. Lookups, exports and
 * execution can then block, and throw {@link StateReadException}. The root and the sizes never do.
 */
public final class ObjectState {
  public static final ObjectState EMPTY = new ObjectState(Page.EMPTY, TrieReader.UNRECORDED);

  private static final int EXPORTED_LEVELS = 4;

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
    return verifyRoot(expectedRoot, TrieCodec.decodeTrie(proof, /* keptRoot= */ null));
  }

  /**
   * Returns this partial state with the nodes of an untrusted proof from a {@link ProofStream}.
   * This state stays as it is, so an insufficient proof spoils nothing.
   */
  public ObjectState extendWithProof(ByteString proof) throws InvalidMessageException {
    checkInvariant(reader.store == null, "a stored state needs no proof");
    return verifyRoot(getRoot(), TrieCodec.decodeTrie(proof, rootNode));
  }

  private static ObjectState verifyRoot(ByteString expectedRoot, TrieNode rootNode)
      throws InvalidMessageException {
    ObjectState state = new ObjectState(rootNode, TrieReader.UNRECORDED);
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

  /** Returns whether this is a shard's state with a directory. The empty state has none. */
  public boolean hasDirectory() {
    return rootNode instanceof DirectoryNode;
  }

  /** The empty state has both layouts. */
  boolean hasLayout(boolean hasDirectory) {
    return rootNode.entryCount == 0 || hasDirectory() == hasDirectory;
  }

  /**
   * Returns the state of one object of this directory, which is empty if the directory lacks it. A
   * state without a directory returns itself. It can read the store, and is readable as long as
   * this state is.
   */
  public ObjectState getObjectState(int object) {
    if (!hasDirectory()) {
      return this;
    }
    Objects.checkIndex(object, Limits.MAX_OBJECTS);
    return new ObjectState(
        Directories.findObject(reader, rootNode, object), reader.selectObject(object));
  }

  /** Returns the input of {@link ObjectDirectory#verifyDirectory}. */
  public ByteString exportDirectory() {
    checkInvariant(hasLayout(/* hasDirectory= */ true), "an object's state has no directory");
    return TrieCodec.encodeTrie(
        getRootSubtree(), (subtree, _) -> subtree.node instanceof DirectoryNode);
  }

  DirectoryNode.Child toDirectoryChild() {
    checkInvariant(!hasDirectory(), "a directory cannot be an object's state");
    return new DirectoryNode.Child(rootNode, ResultTotals.measureObject(reader, rootNode));
  }

  ObjectState replaceObjects(NavigableMap<Integer, DirectoryNode.Child> replacements) {
    replacements.keySet().forEach(object -> Objects.checkIndex(object, Limits.MAX_OBJECTS));
    return new ObjectState(Directories.replaceObjects(reader, rootNode, replacements), reader);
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
   * only the nodes that differ, and omits stored pages, which the {@link NodeCache} counts.
   */
  public long countUnsharedBytes(ObjectState newer) {
    return countUnsharedBytes(rootNode, newer.rootNode);
  }

  @SuppressWarnings("ReferenceEquality") // Equal nodes share memory only if they are one object.
  private static long countUnsharedBytes(@Nullable TrieNode older, @Nullable TrieNode newer) {
    if (older == null || older == newer || older.isStored()) {
      return 0;
    }
    if (older instanceof Branch branch && branch.group instanceof PackedGroup group) {
      PackedGroup newerGroup = newer instanceof Branch other ? other.group : null;
      long byteCount = 0;
      for (int start = 0; start < NodeRecord.MAX_CHILD_COUNT; start++) {
        byteCount +=
            countUnsharedBytes(
                group.findChangedChild(start),
                newerGroup == null ? null : newerGroup.findChildNode(start));
      }
      return byteCount;
    }
    return older instanceof Branch branch
        ? countUnsharedBytes(branch.left, newer instanceof Branch other ? other.left : null)
            + countUnsharedBytes(branch.right, newer instanceof Branch other ? other.right : null)
        : older.byteCount;
  }

  /**
   * Returns the memory of this partial state minus that of {@code other}, from the differing nodes.
   */
  public long subtractMemoryBytes(ObjectState other) {
    return subtractMemoryBytes(rootNode, other.rootNode);
  }

  @SuppressWarnings("ReferenceEquality") // Equal nodes can differ in what is loaded.
  private static long subtractMemoryBytes(@Nullable TrieNode node, @Nullable TrieNode other) {
    if (node == other) {
      return 0;
    }
    Branch branch = node instanceof Branch first ? first : null;
    Branch otherBranch = other instanceof Branch second ? second : null;
    return getOwnMemoryBytes(node)
        - getOwnMemoryBytes(other)
        + subtractMemoryBytes(
            branch == null ? null : branch.left, otherBranch == null ? null : otherBranch.left)
        + subtractMemoryBytes(
            branch == null ? null : branch.right, otherBranch == null ? null : otherBranch.right);
  }

  private static long getOwnMemoryBytes(@Nullable TrieNode node) {
    return node == null
        ? 0
        : TrieNode.MEMORY_BYTES + (node instanceof Page && node.isLoaded() ? node.byteCount : 0);
  }

  /** Returns the size of the deduplication tables, or 0 if the whole state is one page. */
  public long getStoredResultBytes() {
    return getResultTotals().byteCount();
  }

  private ResultTotals getResultTotals() {
    if (rootNode instanceof DirectoryNode directory) {
      return directory.getResults();
    }
    return rootNode instanceof Branch root
            && root.getChildSummary(/* isRight= */ true) instanceof TrieNode results
        ? new ResultTotals(results.byteCount, results.minExpiryMs)
        : ResultTotals.NONE;
  }

  /** Returns the expiry of the stored result of {@code request}, or {@code Long.MIN_VALUE}. */
  public long findResultExpiryMs(Request request) {
    KeyHash key = KeyHash.hashRequestKey(request.getClient(), request.getRequestId());
    int object = request.getObject();
    return object >= 0 && object < Limits.MAX_OBJECTS
        ? getObjectState(object).findEntry(key).entry().expiresAtMs()
        : Long.MIN_VALUE;
  }

  TrieReader.Lookup findEntry(KeyHash key) {
    checkInvariant(!hasDirectory(), "a key is looked up in an object's state");
    return reader.findEntry(rootNode, key);
  }

  /**
   * Returns whether a batch with {@code horizonMs} may find a service's entries to purge in {@code
   * minBytes} of pages. It reads no page, so a subtree that is not loaded counts whole.
   */
  public boolean hasPurgeableEntries(long horizonMs, long minBytes) {
    return rootNode instanceof Branch root
        && estimateExpiredBytes(
                hasDirectory() ? root : root.getChild(/* isRight= */ false),
                horizonMs - BatchState.PURGE_DELAY_MS,
                minBytes)
            >= minBytes;
  }

  /** Stops at {@code limitBytes}. Small pages count as full ones, which bounds the traversal. */
  private static long estimateExpiredBytes(@Nullable TrieNode node, long timeMs, long limitBytes) {
    if (node == null || limitBytes <= 0 || node.minExpiryMs >= timeMs) {
      return 0;
    }
    if (node instanceof Branch branch && branch.isLoaded()) {
      long leftBytes =
          estimateExpiredBytes(branch.getChild(/* isRight= */ false), timeMs, limitBytes);
      return leftBytes
          + estimateExpiredBytes(
              branch.getChild(/* isRight= */ true), timeMs, limitBytes - leftBytes);
    }
    return Math.max(node.byteCount, TrieNode.PAGE_BYTES);
  }

  /** Returns whether a batch at {@code logTimeMs} would find a stored result to purge. */
  public boolean hasPurgeableResult(long logTimeMs) {
    return getResultTotals().minExpiryMs() < logTimeMs - BatchState.PURGE_DELAY_MS;
  }

  /**
   * Returns the value that a service without a retention reads for {@code key} at {@code
   * logTimeMs}.
   */
  public Optional<byte[]> findValue(byte[] key, long logTimeMs) {
    Entry entry = findEntry(KeyHash.hashServiceKey(key)).entry();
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
        getRootSubtree(),
        (subtree, offset) -> StateChunk.overlapsChunk(subtree.node, offset, index));
  }

  /**
   * Returns the input of {@link #decodeProof} that has the paths to {@code positions}, the page at
   * each that is one, and a few levels of branches below the others. It has at most {@link
   * StateChunk#SPAN_BYTES} of pages. The caller limits the number of untrusted positions.
   */
  public ByteString exportSubtrees(Collection<NodePosition> positions) {
    TreeSet<NodePosition> requested = new TreeSet<>(positions);
    return TrieCodec.encodeTrie(
        getRootSubtree(),
        new TrieCodec.Selection() {
          private long pageBytes;

          @Override
          public boolean isSelected(Subtree subtree, long offset) {
            NodePosition position = subtree.getPosition();
            if (position.containsAny(requested)) {
              pageBytes += subtree.node instanceof Page ? subtree.node.byteCount : 0;
              return pageBytes <= StateChunk.SPAN_BYTES;
            }
            return subtree.node instanceof Branch
                && requested.floor(position) instanceof NodePosition ancestor
                && ancestor.containsPosition(position)
                && position.depth < ancestor.depth + EXPORTED_LEVELS;
          }
        });
  }

  /**
   * Returns whether this partial state has all that {@link #exportSubtrees} gives for {@code
   * position}.
   */
  public boolean hasSubtree(NodePosition position) {
    TrieNode node = rootNode;
    for (int depth = 0; depth < position.depth; depth++) {
      node = node instanceof Branch branch ? branch.getChild(position.isBitSet(depth)) : null;
    }
    return node != null && node.isLoaded() && hasBranches(node, EXPORTED_LEVELS);
  }

  private static boolean hasBranches(@Nullable TrieNode node, int levelCount) {
    return levelCount > 0 && node instanceof Branch branch
        ? hasBranches(branch.getChild(/* isRight= */ false), levelCount - 1)
            && hasBranches(branch.getChild(/* isRight= */ true), levelCount - 1)
        : node != null;
  }

  /** Returns this state for the lookups of one batch or export, which then read a record once. */
  ObjectState withLoadedNodes() {
    return new ObjectState(rootNode, reader.withLoadedNodes());
  }

  Subtree getRootSubtree() {
    return new Subtree(rootNode, NodePosition.ROOT, reader);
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
