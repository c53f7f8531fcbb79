package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The unit that a {@link PageStore} reads and writes: a page, or a <em>group</em>, which is a
 * branch at a multiple of {@link #GROUP_LEVELS} with the branches below it, down to the next
 * multiple. The children of a group are the pages and groups directly below those branches.
 *
 * <p>The first byte is the child count, 0 for a page. A page continues with its entries. A group
 * continues with one slot byte for each child and then their summaries, from left to right. A slot
 * is a 1 bit followed by the path from the group's top branch to the child.
 *
 * <p>A group of a directory has {@link #DIRECTORY_FLAG} in its first byte. It ends with the {@link
 * ResultTotals} of each child, and the directory's slot (2 bytes) of its top branch.
 */
public class NodeRecord {
  /** See journal/page-store.md for the other values that were measured. */
  public static final int GROUP_LEVELS = 4;

  public static final int MAX_CHILD_COUNT = 1 << GROUP_LEVELS;
  public static final int CHILD_BYTES = 1 + TrieNode.SUMMARY_BYTES;

  static final int TOP_SLOT = 1;

  private static final int DIRECTORY_FLAG = 0x40;

  private final byte[] bytes;

  /**
   * Takes ownership of {@code bytes}, which {@link #getBytes} returned. A store may have added its
   * own bytes after those of a group.
   */
  public NodeRecord(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the {@link PageStore#readRecordAt locator} of this record, or 0. */
  public long getLocator() {
    return 0;
  }

  /** Returns the locator of a child's record, or 0. */
  public long getChildLocator(int index) {
    return 0;
  }

  static NodeRecord encodePage(byte[] entries) {
    return new NodeRecord(ByteBuffer.allocate(1 + entries.length).put(1, entries).array());
  }

  static NodeRecord encodeGroup(byte[] slots, List<TrieNode> children) {
    NodeRecord group = new NodeRecord(new byte[1 + children.size() * CHILD_BYTES]);
    group.bytes[0] = (byte) children.size();
    System.arraycopy(slots, 0, group.bytes, 1, children.size());
    for (int index = 0; index < children.size(); index++) {
      children.get(index).writeSummary(group.bytes, group.getSummaryOffset(index));
    }
    return group;
  }

  static NodeRecord encodeDirectoryGroup(
      byte[] slots, List<TrieNode> children, List<ResultTotals> results, int directorySlot) {
    byte[] summaries = encodeGroup(slots, children).bytes;
    int slotOffset = summaries.length + results.size() * ResultTotals.BYTES;
    byte[] bytes = Arrays.copyOf(summaries, slotOffset + Character.BYTES);
    bytes[0] |= DIRECTORY_FLAG;
    for (int index = 0; index < results.size(); index++) {
      results.get(index).writeTotals(bytes, summaries.length + index * ResultTotals.BYTES);
    }
    ByteBuffer.wrap(bytes).putChar(slotOffset, (char) directorySlot);
    return new NodeRecord(bytes);
  }

  /** Returns whether {@code node}, at {@code depth}, is the top node of a record. */
  static boolean startsRecord(TrieNode node, int depth) {
    return node instanceof Page || depth % GROUP_LEVELS == 0;
  }

  /** The caller must not modify the array. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getChildCount() {
    return bytes[0] & ~DIRECTORY_FLAG;
  }

  public ByteString getChildHash(int index) {
    return ByteString.copyFrom(bytes, getSummaryOffset(index), Digests.DIGEST_BYTES);
  }

  /** Returns the size of the entries below a child. */
  public long getChildByteCount(int index) {
    return BigEndian.readLong(bytes, getSummaryOffset(index) + TrieNode.BYTE_COUNT_OFFSET);
  }

  public boolean hasSameChildHash(int index, NodeRecord other, int otherIndex) {
    int start = getSummaryOffset(index);
    int otherStart = other.getSummaryOffset(otherIndex);
    return Arrays.equals(
        bytes,
        start,
        start + Digests.DIGEST_BYTES,
        other.bytes,
        otherStart,
        otherStart + Digests.DIGEST_BYTES);
  }

  /** Returns by how many levels a child is below this group's top branch. */
  public int getChildLevel(int index) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(getSlot(index));
  }

  /** Returns a number that is equal for equal child positions, and ascends as they do. */
  public int getChildOrder(int index) {
    int level = getChildLevel(index);
    return (getSlot(index) << (GROUP_LEVELS - level)) * (GROUP_LEVELS + 1) + level;
  }

  /** Returns the position of a child, given the {@code position} of this group. */
  public NodePosition getChildPosition(NodePosition position, int index) {
    int slot = getSlot(index);
    NodePosition child = position;
    for (int bit = Integer.highestOneBit(slot) >> 1; bit != 0; bit >>= 1) {
      child = child.getChild((slot & bit) != 0);
    }
    return child;
  }

  /**
   * Returns the index of the child that is at or above {@code target}, or -1. This group is at
   * {@code depth} on the path to {@code target}.
   */
  public int findChildAbove(int depth, NodePosition target) {
    int slot = computeSlot(target, depth, Math.min(target.depth, depth + GROUP_LEVELS));
    int index = -1;
    for (; index < 0 && slot > TOP_SLOT; slot >>= 1) {
      index = findSlot(slot);
    }
    return index;
  }

  /**
   * Returns the index of the child that has the position of child {@code otherIndex} of {@code
   * other}, or -1. Both groups have the same position.
   */
  public int findMatchingChild(NodeRecord other, int otherIndex) {
    int slot = other.getSlot(otherIndex);
    return otherIndex < getChildCount() && getSlot(otherIndex) == slot
        ? otherIndex
        : findSlot(slot);
  }

  /** Returns a new loaded node, whose hash the caller compares. Damage can cause any exception. */
  TrieNode decodeNode() {
    TrieNode node = decodeContent();
    node.setLocator(getLocator());
    return node;
  }

  private TrieNode decodeContent() {
    if ((bytes[0] & DIRECTORY_FLAG) != 0) {
      int directorySlot = BigEndian.readChar(bytes, getTotalsOffset(getChildCount()));
      return decodeDirectorySlot(TOP_SLOT, directorySlot).node();
    }
    return getChildCount() == 0
        ? Page.wrapEntries(Arrays.copyOfRange(bytes, 1, bytes.length))
        : PackedGroup.decodeGroup(this).createNode();
  }

  private DirectoryNode.Child decodeDirectorySlot(int slot, int directorySlot) {
    int index = findSlot(slot);
    if (index >= 0) {
      return new DirectoryNode.Child(
          DirectoryNode.readSummary(directorySlot, bytes, getSummaryOffset(index)),
          ResultTotals.readTotals(bytes, getTotalsOffset(index)));
    }
    checkBranchSlot(slot);
    return DirectoryNode.joinChildren(
        directorySlot,
        decodeDirectorySlot(2 * slot, 2 * directorySlot),
        decodeDirectorySlot(2 * slot + 1, 2 * directorySlot + 1));
  }

  private static void checkBranchSlot(int slot) {
    if (slot >= TOP_SLOT << GROUP_LEVELS) {
      throw new IllegalArgumentException("the group has no child at or above slot " + slot);
    }
  }

  private int getTotalsOffset(int index) {
    return getSummaryOffset(getChildCount()) + index * ResultTotals.BYTES;
  }

  private static int computeSlot(NodePosition path, int startDepth, int endDepth) {
    int slot = TOP_SLOT;
    for (int depth = startDepth; depth < endDepth; depth++) {
      slot = 2 * slot + (path.isBitSet(depth) ? 1 : 0);
    }
    return slot;
  }

  private int findSlot(int slot) {
    for (int index = 0; index < getChildCount(); index++) {
      if (getSlot(index) == slot) {
        return index;
      }
    }
    return -1;
  }

  int getSlot(int index) {
    return bytes[1 + index];
  }

  private int getSummaryOffset(int index) {
    return 1 + getChildCount() + index * TrieNode.SUMMARY_BYTES;
  }
}
