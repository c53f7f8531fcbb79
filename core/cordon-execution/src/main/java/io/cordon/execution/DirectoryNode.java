package io.cordon.execution;

import io.cordon.protocol.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A branch in the top {@link #LEVELS} levels of a shard's trie, which divides objects by a bit of
 * their index. It exists wherever its objects have an entry, however small they are.
 *
 * <p>A <em>slot</em> is a 1 bit followed by the path from the root. So the children of slot s are
 * 2s and 2s + 1, and an object's root is at {@link #FIRST_OBJECT_SLOT} plus its index.
 */
final class DirectoryNode extends Branch {
  /** A multiple of {@link NodeRecord#GROUP_LEVELS}, so an object's root starts a record. */
  static final int LEVELS = Integer.numberOfTrailingZeros(Limits.MAX_OBJECTS);

  static final int ROOT_SLOT = 1;
  static final int FIRST_OBJECT_SLOT = 1 << LEVELS;
  static final int TOTALS_BYTES = 2 * ResultTotals.BYTES;

  /** The summaries and the result totals of both children, and the slot. */
  static final int CONTENT_BYTES = 2 * SUMMARY_BYTES + TOTALS_BYTES + Character.BYTES;

  /** A subtree of the directory, or an object's trie. */
  record Child(TrieNode node, ResultTotals results) {
    static final Child EMPTY = new Child(Page.EMPTY, ResultTotals.NONE);
  }

  final int slot;

  /** The result totals of both children. The first load sets them, and eviction keeps them. */
  volatile byte @Nullable [] totals;

  private DirectoryNode(int slot, TrieNode left, TrieNode right, byte[] totals) {
    super(
        StateHashes.computeHash(
            StateHashes.DIRECTORY_TAG, encodeContent(slot, left, right, totals)),
        /* hashOffset= */ 0,
        left,
        right);
    this.slot = slot;
    this.totals = totals;
  }

  private DirectoryNode(int slot, byte[] summaries, int offset, TrieNode sizes) {
    super(summaries, offset, sizes.entryCount, sizes.byteCount, sizes.minExpiryMs);
    this.slot = slot;
  }

  /** Returns the subtree at {@code slot} that has these children. */
  static Child joinChildren(int slot, Child left, Child right) {
    if (left.node.entryCount == 0 && right.node.entryCount == 0) {
      return Child.EMPTY;
    }
    byte[] totals = new byte[TOTALS_BYTES];
    left.results.writeTotals(totals, 0);
    right.results.writeTotals(totals, ResultTotals.BYTES);
    return new Child(
        new DirectoryNode(slot, left.node, right.node, totals),
        left.results.addTotals(right.results));
  }

  /** As {@link TrieNode#readSummary}, for the node at {@code slot} of a directory. */
  static TrieNode readSummary(int slot, byte[] bytes, int offset) {
    TrieNode node = TrieNode.readSummary(bytes, offset);
    return slot >= FIRST_OBJECT_SLOT || node.entryCount == 0
        ? node
        : new DirectoryNode(slot, bytes, offset, node);
  }

  /** Returns the hashed bytes. They name the slot, so equal nodes have the same position. */
  static byte[] encodeContent(int slot, TrieNode left, TrieNode right, byte[] totals) {
    byte[] content = new byte[CONTENT_BYTES];
    left.writeSummary(content, 0);
    right.writeSummary(content, SUMMARY_BYTES);
    System.arraycopy(totals, 0, content, 2 * SUMMARY_BYTES, TOTALS_BYTES);
    content[CONTENT_BYTES - 2] = (byte) (slot >> Byte.SIZE);
    content[CONTENT_BYTES - 1] = (byte) slot;
    return content;
  }

  static int getDepth(int slot) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(slot);
  }

  static int getFirstObject(int slot) {
    return (slot << (LEVELS - getDepth(slot))) - FIRST_OBJECT_SLOT;
  }

  /** Returns the index after the last object below {@code slot}. */
  static int getEndObject(int slot) {
    return getFirstObject(slot) + (FIRST_OBJECT_SLOT >> getDepth(slot));
  }

  boolean startsRecord() {
    return NodeRecord.startsRecord(this, getDepth(slot));
  }

  Child openChild(TrieReader reader, boolean isRight) {
    KeyHash path = new KeyHash((long) getFirstObject(slot) << (Long.SIZE - LEVELS), 0, 0, 0);
    TrieNode child = reader.openChild(this, isRight, path, getDepth(slot));
    return new Child(child, getChildResults(isRight));
  }

  /** The node must have been loaded. */
  ResultTotals getChildResults(boolean isRight) {
    return ResultTotals.readTotals(
        Objects.requireNonNull(totals), isRight ? ResultTotals.BYTES : 0);
  }

  /** The node must have been loaded. */
  ResultTotals getResults() {
    return getChildResults(/* isRight= */ false).addTotals(getChildResults(/* isRight= */ true));
  }

  /** An object keeps its result totals, so they are exact only if its root is equal. */
  @Override
  TrieNode replaceChildren(TrieNode newLeft, TrieNode newRight) {
    return joinChildren(
            slot,
            replaceChild(newLeft, /* isRight= */ false),
            replaceChild(newRight, /* isRight= */ true))
        .node;
  }

  private Child replaceChild(TrieNode child, boolean isRight) {
    if (child instanceof DirectoryNode directory && directory.totals != null) {
      return new Child(child, directory.getResults());
    }
    return child.entryCount == 0 ? Child.EMPTY : new Child(child, getChildResults(isRight));
  }

  @Override
  void copyContent(TrieNode loadedCopy) {
    totals = ((DirectoryNode) loadedCopy).totals;
    super.copyContent(loadedCopy);
  }
}
