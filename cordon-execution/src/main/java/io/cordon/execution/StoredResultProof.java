package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.util.Arrays;

/** Proves {@link ObjectState#getStoredResultBytes} with the summaries that a state root hashes. */
public final class StoredResultProof {
  private static final int BYTE_COUNT_OFFSET =
      TrieNode.SUMMARY_BYTES + Digests.DIGEST_BYTES + Long.BYTES;

  private StoredResultProof() {}

  public static ByteString createProof(ObjectState state) {
    return state.rootNode instanceof Branch root
        ? ByteString.copyFrom(Branch.encodeSummaries(root.left, root.right))
        : ByteString.EMPTY;
  }

  /**
   * Returns the size that the untrusted {@code proof} shows for {@code root}, or 0 if it is
   * invalid.
   */
  public static long readProvenBytes(ByteString root, ByteString proof) {
    byte[] summaries = proof.toByteArray();
    return summaries.length == 2 * TrieNode.SUMMARY_BYTES
            && Arrays.equals(
                StateHashes.computeHash(StateHashes.BRANCH_TAG, summaries), root.toByteArray())
        ? BigEndian.readLong(summaries, BYTE_COUNT_OFFSET)
        : 0;
  }
}
