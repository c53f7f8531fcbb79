package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import java.util.BitSet;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** The path from the root of a trie to one node. Positions sort in pre-order. */
public final class NodePosition implements Comparable<NodePosition> {
  public static final NodePosition ROOT = new NodePosition(KeyHash.ZERO, 0, 0);

  private static final int MAX_DEPTH = DirectoryNode.LEVELS + KeyHash.BITS;

  /** The first 256 bits. The bits from index {@link #depth} on are 0. */
  private final KeyHash path;

  /** The further bits, from the most significant one. */
  private final int tail;

  final int depth;

  private NodePosition(KeyHash path, int tail, int depth) {
    this.path = path;
    this.tail = tail;
    this.depth = depth;
  }

  /** Returns the position at {@code depth} on the path to {@code key}. */
  static NodePosition createOnPath(KeyHash key, int depth) {
    return new NodePosition(key.keepPrefix(depth), 0, depth);
  }

  NodePosition getChild(boolean isRight) {
    if (!isRight) {
      return new NodePosition(path, tail, depth + 1);
    }
    return depth < KeyHash.BITS
        ? new NodePosition(path.setBit(depth), tail, depth + 1)
        : new NodePosition(path, tail | Integer.MIN_VALUE >>> (depth - KeyHash.BITS), depth + 1);
  }

  /** Converts this position in the trie of {@code object} into one in its shard's trie. */
  NodePosition prependObject(int object) {
    int keptBits = Long.SIZE - DirectoryNode.LEVELS;
    KeyHash shifted =
        new KeyHash(
            (long) object << keptBits | path.word0() >>> DirectoryNode.LEVELS,
            path.word0() << keptBits | path.word1() >>> DirectoryNode.LEVELS,
            path.word1() << keptBits | path.word2() >>> DirectoryNode.LEVELS,
            path.word2() << keptBits | path.word3() >>> DirectoryNode.LEVELS);
    int shiftedTail = (int) path.word3() << (Integer.SIZE - DirectoryNode.LEVELS);
    return new NodePosition(shifted, shiftedTail, depth + DirectoryNode.LEVELS);
  }

  /** Returns the object that has this position of a shard's trie, or {@code NO_OBJECT}. */
  int getObject() {
    return depth < DirectoryNode.LEVELS
        ? Directories.NO_OBJECT
        : (int) (path.word0() >>> (Long.SIZE - DirectoryNode.LEVELS));
  }

  boolean isBitSet(int index) {
    return index < KeyHash.BITS ? path.isBitSet(index) : tail << (index - KeyHash.BITS) < 0;
  }

  /** Decodes an untrusted result of {@link #encodePosition}. */
  public static NodePosition decodePosition(ByteString encoding) throws InvalidMessageException {
    BitSet bits = BitSet.valueOf(encoding.asReadOnlyByteBuffer());
    if (bits.isEmpty() || bits.length() - 1 > MAX_DEPTH) {
      throw new InvalidMessageException(
          "node position has depth %d, expected 0 to %d", bits.length() - 1, MAX_DEPTH);
    }
    NodePosition position = ROOT;
    while (position.depth < bits.length() - 1) {
      position = position.getChild(bits.get(position.depth));
    }
    return position;
  }

  /** Returns the path followed by a 1 bit, with the least significant bit of each byte first. */
  public ByteString encodePosition() {
    BitSet bits = new BitSet();
    for (int index = 0; index <= depth; index++) {
      bits.set(index, index == depth || isBitSet(index));
    }
    return ByteString.copyFrom(bits.toByteArray());
  }

  public int getDepth() {
    return depth;
  }

  /** Returns whether {@code other} is this position or a descendant. */
  public boolean containsPosition(NodePosition other) {
    return depth <= other.depth
        && other.path.keepPrefix(depth).equals(path)
        && (depth <= KeyHash.BITS
            || Integer.numberOfLeadingZeros(tail ^ other.tail) >= depth - KeyHash.BITS);
  }

  /** Returns whether one of {@code positions} is this position or a descendant. */
  public boolean containsAny(NavigableSet<NodePosition> positions) {
    return positions.ceiling(this) instanceof NodePosition next && containsPosition(next);
  }

  /** Returns whether this position and all its descendants sort before {@code other}. */
  public boolean endsBefore(NodePosition other) {
    return compareTo(other) < 0 && !containsPosition(other);
  }

  @Override
  public int compareTo(NodePosition other) {
    int order = path.compareTo(other.path);
    order = order != 0 ? order : Integer.compareUnsigned(tail, other.tail);
    return order != 0 ? order : Integer.compare(depth, other.depth);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodePosition position && compareTo(position) == 0;
  }

  @Override
  public int hashCode() {
    return 31 * path.hashCode() + depth;
  }

  /** Returns a slash and the bits of the path. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("/");
    for (int index = 0; index < depth; index++) {
      text.append(isBitSet(index) ? '1' : '0');
    }
    return text.toString();
  }
}
