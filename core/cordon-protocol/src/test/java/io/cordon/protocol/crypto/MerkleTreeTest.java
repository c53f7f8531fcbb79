package io.cordon.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.MerklePath;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
  @Test
  void everyLeafVerifiesAtItsOwnPositionOnly() throws InvalidMessageException {
    for (int leafCount = 1; leafCount <= 18; leafCount++) {
      List<ByteString> leaves = createLeaves(leafCount);
      MerkleTree tree = new MerkleTree(leaves);
      for (int index = 0; index < leafCount; index++) {
        ByteString leaf = leaves.get(index);
        MerklePath path = tree.createPath(index);
        assertThat(MerkleTree.computeRoot(leaf, path)).isEqualTo(tree.getRoot());
        for (int offset : new int[] {-1, 1}) {
          assertRejected(tree, leaf, path.toBuilder().setIndex(index + offset));
          assertRejected(tree, leaf, path.toBuilder().setLeafCount(leafCount + offset));
        }
      }
    }
  }

  @Test
  void pathWithMissingExtraOrShortSiblingIsRejected() {
    List<ByteString> leaves = createLeaves(2);
    MerkleTree tree = new MerkleTree(leaves);
    MerklePath path = tree.createPath(0);
    ByteString leaf = leaves.getFirst();
    assertRejected(tree, leaf, path.toBuilder().clearSiblings());
    assertRejected(tree, leaf, path.toBuilder().addSiblings(leaf));
    assertRejected(tree, leaf, path.toBuilder().setSiblings(0, leaves.get(1).substring(1)));
    assertRejected(tree, leaf, path.toBuilder().setLeafCount(Integer.MAX_VALUE));
  }

  private static void assertRejected(MerkleTree tree, ByteString leaf, MerklePath.Builder path) {
    assertThatThrownBy(() -> MerkleTree.verifyPath(leaf, path.build(), tree.getRoot()))
        .isInstanceOf(InvalidMessageException.class);
  }

  private static List<ByteString> createLeaves(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Digests.computeDigest(Purpose.RESULT, Digests.encodeLong(i)))
        .toList();
  }
}
