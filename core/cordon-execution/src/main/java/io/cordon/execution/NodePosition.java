package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import java.util.BitSet;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** The path from the root of a trie to one node. Positions sort in pre-order. */
public final class NodePosition implements Comparable<NodePosition> {
  public static final NodePosition ROOT = new NodePosition(KeyHash.ZERO, 0);

  /** The bits from index {@link #depth} on are 0. */
  final KeyHash path;

  final int depth;

  private NodePosition(KeyHash path, int depth) {
    this.path = path;
    this.depth = depth;
  }

  /** Returns the position at {@code depth} on the path to {@code key}. */
  static NodePosition createOnPath(KeyHash key, int depth) {
    return new NodePosition(key.keepPrefix(depth), depth);
  }

  NodePosition getChild(boolean isRight) {
    return new NodePosition(isRight ? path.setBit(depth) : path, depth + 1);
  }

  /** Decodes an untrusted result of {@link #encodePosition}. */
  public static NodePosition decodePosition(ByteString encoding) throws InvalidMessageException {
    BitSet bits = BitSet.valueOf(encoding.asReadOnlyByteBuffer());
    if (bits.isEmpty() || bits.length() - 1 > KeyHash.BITS) {
      throw new InvalidMessageException(
          "node position has depth %d, expected 0 to %d", bits.length() - 1, KeyHash.BITS);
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
      bits.set(index, index == depth || path.isBitSet(index));
    }
    return ByteString.copyFrom(bits.toByteArray());
  }

  public int getDepth() {
    return depth;
  }

  /** Returns whether {@code other} is this position or a descendant. */
  public boolean containsPosition(NodePosition other) {
    return depth <= other.depth && other.path.keepPrefix(depth).equals(path);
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
      text.append(path.isBitSet(index) ? '1' : '0');
    }
    return text.toString();
  }
}
