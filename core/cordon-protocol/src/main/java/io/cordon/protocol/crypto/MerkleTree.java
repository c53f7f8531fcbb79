package io.cordon.protocol.crypto;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.MerklePath;
import java.util.ArrayList;
import java.util.List;

/**
 * A binary hash tree over a list of leaf digests. Each level pairs neighbours, and an unpaired last
 * node moves up unchanged. The root binds the leaf count, so a leaf has exactly one valid path.
 */
public final class MerkleTree {
  private final List<List<ByteString>> levels = new ArrayList<>();
  private final ByteString root;

  public MerkleTree(List<ByteString> leaves) {
    List<ByteString> level = leaves;
    levels.add(level);
    while (level.size() > 1) {
      List<ByteString> parents = new ArrayList<>((level.size() + 1) / 2);
      for (int i = 0; i < level.size(); i += 2) {
        parents.add(i + 1 < level.size() ? hashPair(level.get(i), level.get(i + 1)) : level.get(i));
      }
      level = parents;
      levels.add(level);
    }
    root = hashRoot(leaves.size(), level.isEmpty() ? ByteString.EMPTY : level.getFirst());
  }

  public ByteString getRoot() {
    return root;
  }

  public MerklePath createPath(int index) {
    MerklePath.Builder path =
        MerklePath.newBuilder().setIndex(index).setLeafCount(levels.getFirst().size());
    int position = index;
    for (List<ByteString> level : levels) {
      if ((position ^ 1) < level.size()) {
        path.addSiblings(level.get(position ^ 1));
      }
      position /= 2;
    }
    return path.build();
  }

  /** Returns the root of a tree that has {@code leaf} at the position that {@code path} states. */
  public static ByteString computeRoot(ByteString leaf, MerklePath path)
      throws InvalidMessageException {
    int position = path.getIndex();
    if (position < 0 || position >= path.getLeafCount()) {
      throw new InvalidMessageException(
          "Merkle path index %d is outside leaf_count %d", position, path.getLeafCount());
    }
    ByteString node = leaf;
    int siblingIndex = 0;
    for (int width = path.getLeafCount(); width > 1; width -= width / 2, position /= 2) {
      if ((position ^ 1) < width) {
        ByteString sibling = getSibling(path, siblingIndex++);
        node = position % 2 == 0 ? hashPair(node, sibling) : hashPair(sibling, node);
      }
    }
    if (siblingIndex != path.getSiblingsCount()) {
      throw new InvalidMessageException(
          "Merkle path has %d siblings, expected %d", path.getSiblingsCount(), siblingIndex);
    }
    return hashRoot(path.getLeafCount(), node);
  }

  /** Checks that {@code path} leads from {@code leaf} to {@code expectedRoot}. */
  public static void verifyPath(ByteString leaf, MerklePath path, ByteString expectedRoot)
      throws InvalidMessageException {
    if (!computeRoot(leaf, path).equals(expectedRoot)) {
      throw new InvalidMessageException(
          "Merkle path of leaf %d does not lead to the expected root", path.getIndex());
    }
  }

  private static ByteString getSibling(MerklePath path, int index) throws InvalidMessageException {
    if (index >= path.getSiblingsCount()
        || path.getSiblings(index).size() != Digests.DIGEST_BYTES) {
      throw new InvalidMessageException("Merkle path sibling %d is missing or not a digest", index);
    }
    return path.getSiblings(index);
  }

  private static ByteString hashPair(ByteString left, ByteString right) {
    return Digests.computeDigest(Purpose.MERKLE_NODE, left, right);
  }

  private static ByteString hashRoot(int leafCount, ByteString top) {
    return Digests.computeDigest(Purpose.MERKLE_ROOT, Digests.encodeLong(leafCount), top);
  }
}
