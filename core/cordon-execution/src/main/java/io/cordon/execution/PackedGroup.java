package io.cordon.execution;

import static io.cordon.execution.NodeRecord.GROUP_LEVELS;
import static io.cordon.execution.NodeRecord.MAX_CHILD_COUNT;
import static io.cordon.execution.NodeRecord.TOP_SLOT;
import static io.cordon.execution.TrieNode.BYTE_COUNT_OFFSET;
import static io.cordon.execution.TrieNode.ENTRY_COUNT_OFFSET;
import static io.cordon.execution.TrieNode.MIN_EXPIRY_OFFSET;
import static io.cordon.execution.TrieNode.SUMMARY_BYTES;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The branches and children of one {@link NodeRecord group} of a stored state, in arrays. A lookup
 * passes its four levels without a pointer, and the collector sees a few objects in place of 31.
 *
 * <p>It is an overlay on its <em>origin</em>, the record that it was read from or written as. A
 * child that equals the origin's needs no node. A child's <em>start</em> is its path within the
 * group, padded with zeros to four bits.
 *
 * <p>Only a {@link #copyAsDraft draft} changes, until {@link #createNode}. Afterwards any thread
 * can read it and {@link #attachChild attach} nodes.
 */
final class PackedGroup {
  /** The headers of this object, its origin and their arrays, and the references to children. */
  private static final int OVERHEAD_BYTES = 200;

  private static final NodeRecord NO_ORIGIN = new NodeRecord(new byte[1]);

  /** The record that a store has written for this group. Only the writing thread uses it. */
  @Nullable NodeRecord writtenRecord;

  private final NodeRecord origin;

  /** Those of {@link #origin}, which saves a dependent cache miss. */
  private final byte[] originBytes;

  /** By start. A changed child always has a node. */
  private final @Nullable TrieNode[] children;

  /** The summary of each branch, by slot. */
  private byte[] summaries;

  /** Bit s is set if slot s is a branch of this group. */
  private int branchSlots;

  /** The starts of the origin's children, and those of the children that differ, as bits. */
  private char originStarts;

  private char changedStarts;

  private PackedGroup(NodeRecord origin, @Nullable TrieNode[] children, byte[] summaries) {
    this.origin = origin;
    originBytes = origin.getBytes();
    this.children = children;
    this.summaries = summaries;
  }

  /** Hashes every branch, so the caller can verify the top. Damage can cause any exception. */
  static PackedGroup decodeGroup(NodeRecord origin) {
    int branchSlots = 0;
    int starts = 0;
    int nextStart = 0;
    for (int index = 0; index < origin.getChildCount(); index++) {
      int slot = origin.getSlot(index);
      if (slot <= TOP_SLOT || slot >= 2 * MAX_CHILD_COUNT || getStart(slot) != nextStart) {
        throw new IllegalArgumentException("child " + index + " of a group has the slot " + slot);
      }
      starts |= 1 << nextStart;
      nextStart += MAX_CHILD_COUNT >> getLevel(slot);
      for (int ancestor = slot >> 1; ancestor != 0; ancestor >>= 1) {
        branchSlots |= 1 << ancestor;
      }
    }
    if (nextStart != MAX_CHILD_COUNT) {
      throw new IllegalArgumentException("a group has no child at start " + nextStart);
    }
    int lastSlot = getHighestBit(branchSlots);
    PackedGroup group =
        new PackedGroup(origin, new TrieNode[MAX_CHILD_COUNT], new byte[lastSlot * SUMMARY_BYTES]);
    group.branchSlots = branchSlots;
    group.originStarts = (char) starts;
    StateHashes hashes = StateHashes.getThreadInstance();
    for (int slot = lastSlot; slot >= TOP_SLOT; slot--) {
      if (group.isBranch(slot) && !group.hashBranch(slot, hashes)) {
        throw new IllegalArgumentException("the branch at slot " + slot + " fits one page");
      }
    }
    return group;
  }

  /** Packs a branch that starts a record, and whose descendants are nodes. */
  static PackedGroup packNodes(Branch top, TrieNode left, TrieNode right) {
    PackedGroup group = new PackedGroup(NO_ORIGIN, new TrieNode[MAX_CHILD_COUNT], new byte[0]);
    group.setBranch(TOP_SLOT, top, left, right);
    return group;
  }

  PackedGroup copyAsDraft() {
    PackedGroup draft = new PackedGroup(origin, children.clone(), summaries.clone());
    draft.branchSlots = branchSlots;
    draft.originStarts = originStarts;
    draft.changedStarts = changedStarts;
    return draft;
  }

  /** Returns the top node, which is a page if the draft has shrunk to one. */
  TrieNode createNode() {
    return isBranch(TOP_SLOT) ? new Branch(summaries, this) : requireNonNull(children[0]);
  }

  /**
   * Returns this group on top of {@link #writtenRecord}, or null without one. Of the changed
   * children, it keeps only the nodes that are loaded.
   */
  @Nullable PackedGroup rebaseOnWrittenRecord() {
    if (writtenRecord == null) {
      return null;
    }
    PackedGroup group = new PackedGroup(writtenRecord, children.clone(), summaries);
    group.branchSlots = branchSlots;
    for (int index = 0; index < writtenRecord.getChildCount(); index++) {
      int start = getStart(writtenRecord.getSlot(index));
      group.originStarts |= (char) (1 << start);
      if (findChangedChild(start) instanceof TrieNode child && !child.isLoaded()) {
        group.children[start] = null;
      }
    }
    return group;
  }

  NodeRecord getOrigin() {
    return origin;
  }

  int getMemoryBytes() {
    return OVERHEAD_BYTES + originBytes.length + summaries.length;
  }

  boolean isBranch(int slot) {
    return (branchSlots >>> slot & 1) != 0;
  }

  /** Returns the child at {@code slot}, which is a new node without content if it has none. */
  TrieNode getChild(int slot) {
    int start = getStart(slot);
    if (children[start] instanceof TrieNode child) {
      return child;
    }
    int index = getOriginIndex(start);
    TrieNode child = TrieNode.readSummary(originBytes, getOriginOffset(index));
    child.setLocator(origin.getChildLocator(index));
    return child;
  }

  /** Keeps a result of {@link #getChild}. A copy that misses this write only loads it again. */
  void attachChild(int slot, TrieNode child) {
    children[getStart(slot)] = child;
  }

  /** Returns whether the child at {@code slot} has no node, so that its locator is the origin's. */
  boolean isFromOrigin(int slot) {
    return children[getStart(slot)] == null;
  }

  @Nullable TrieNode findChildNode(int start) {
    return children[start];
  }

  @Nullable TrieNode findChangedChild(int start) {
    return isChanged(start) ? children[start] : null;
  }

  /** Returns a node with the summary of {@code slot}. It need not have content. */
  TrieNode getSummaryNode(int slot) {
    return isBranch(slot) ? TrieNode.readSummary(summaries, getOffset(slot)) : getChild(slot);
  }

  /** Returns the subtree at {@code slot}, with a new node for each branch of this group. */
  TrieNode expandSlot(int slot) {
    return isBranch(slot)
        ? new Branch(summaries, getOffset(slot), expandSlot(2 * slot), expandSlot(2 * slot + 1))
        : getChild(slot);
  }

  long getMinExpiryMs(int slot) {
    if (isBranch(slot)) {
      return BigEndian.readLong(summaries, getOffset(slot) + MIN_EXPIRY_OFFSET);
    }
    int start = getStart(slot);
    return findChangedChild(start) instanceof TrieNode child
        ? child.minExpiryMs
        : BigEndian.readLong(
            originBytes, getOriginOffset(getOriginIndex(start)) + MIN_EXPIRY_OFFSET);
  }

  /**
   * Replaces the child at {@code slot} of a draft, or a branch whose two children are pages. The
   * branches of {@code node} that lie within this group must have nodes as their children.
   */
  void setSubtree(int slot, TrieNode node) {
    if (slot < MAX_CHILD_COUNT && node instanceof Branch branch) {
      setBranch(slot, branch, requireNonNull(branch.left), requireNonNull(branch.right));
      return;
    }
    if (isBranch(slot)) {
      branchSlots &= ~(1 << slot);
      children[getStart(2 * slot + 1)] = null;
      changedStarts &= (char) ~(1 << getStart(2 * slot + 1));
    }
    children[getStart(slot)] = node;
    changedStarts |= (char) (1 << getStart(slot));
  }

  /** Computes the summary of a draft's branch, or returns false if its entries fit one page. */
  boolean hashBranch(int slot, StateHashes hashes) {
    byte[] input = hashes.branchInput;
    int left = StateHashes.TAG_BYTES;
    int right = left + SUMMARY_BYTES;
    copySummary(2 * slot, input, left);
    copySummary(2 * slot + 1, input, right);
    long entryCount =
        BigEndian.readLong(input, left + ENTRY_COUNT_OFFSET)
            + BigEndian.readLong(input, right + ENTRY_COUNT_OFFSET);
    long byteCount =
        BigEndian.readLong(input, left + BYTE_COUNT_OFFSET)
            + BigEndian.readLong(input, right + BYTE_COUNT_OFFSET);
    if (TrieNode.fitsPage(entryCount, byteCount)) {
      return false;
    }
    int offset = getOffset(slot);
    hashes.hashBranchInput(summaries, offset);
    BigEndian.writeLong(summaries, offset + ENTRY_COUNT_OFFSET, entryCount);
    BigEndian.writeLong(summaries, offset + BYTE_COUNT_OFFSET, byteCount);
    BigEndian.writeLong(
        summaries,
        offset + MIN_EXPIRY_OFFSET,
        Math.min(
            BigEndian.readLong(input, left + MIN_EXPIRY_OFFSET),
            BigEndian.readLong(input, right + MIN_EXPIRY_OFFSET)));
    return true;
  }

  NodeRecord encodeRecord() {
    int childCount = Integer.bitCount(branchSlots) + 1;
    byte[] bytes = new byte[1 + childCount * NodeRecord.CHILD_BYTES];
    bytes[0] = (byte) childCount;
    for (int index = 0, start = 0; index < childCount; index++) {
      int slot = MAX_CHILD_COUNT + start;
      while (!isBranch(slot >> 1)) {
        slot >>= 1;
      }
      bytes[1 + index] = (byte) slot;
      copySummary(slot, bytes, 1 + childCount + index * SUMMARY_BYTES);
      start += MAX_CHILD_COUNT >> getLevel(slot);
    }
    return new NodeRecord(bytes);
  }

  private void setBranch(int slot, Branch branch, TrieNode left, TrieNode right) {
    if (summaries.length < slot * SUMMARY_BYTES) {
      summaries = Arrays.copyOf(summaries, slot * SUMMARY_BYTES);
    }
    branchSlots |= 1 << slot;
    branch.writeSummary(summaries, getOffset(slot));
    setSubtree(2 * slot, left);
    setSubtree(2 * slot + 1, right);
  }

  private void copySummary(int slot, byte[] output, int offset) {
    if (isBranch(slot)) {
      System.arraycopy(summaries, getOffset(slot), output, offset, SUMMARY_BYTES);
    } else if (findChangedChild(getStart(slot)) instanceof TrieNode child) {
      child.writeSummary(output, offset);
    } else {
      int originOffset = getOriginOffset(getOriginIndex(getStart(slot)));
      System.arraycopy(originBytes, originOffset, output, offset, SUMMARY_BYTES);
    }
  }

  private boolean isChanged(int start) {
    return (changedStarts >>> start & 1) != 0;
  }

  private int getOriginIndex(int start) {
    return Integer.bitCount(originStarts & ((1 << start) - 1));
  }

  /** The child count follows from the starts, so this does not read the record's first line. */
  private int getOriginOffset(int index) {
    return 1 + Integer.bitCount(originStarts) + index * SUMMARY_BYTES;
  }

  private static int getOffset(int branchSlot) {
    return (branchSlot - TOP_SLOT) * SUMMARY_BYTES;
  }

  private static int getStart(int slot) {
    return (slot << (GROUP_LEVELS - getLevel(slot))) - MAX_CHILD_COUNT;
  }

  private static int getLevel(int slot) {
    return getHighestBit(slot);
  }

  private static int getHighestBit(int bits) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(bits);
  }
}
