package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a state and of its stored results, which the summaries that its root hashes prove.
 */
public record StateSizes(long totalBytes, long storedResultBytes) {
  private static final int BYTE_COUNT_OFFSET = Digests.DIGEST_BYTES + Long.BYTES;

  public static ByteString createProof(ObjectState state) {
    return state.rootNode instanceof Branch root
            && root.left instanceof TrieNode left
            && root.right instanceof TrieNode right
        ? ByteString.copyFrom(Branch.encodeSummaries(left, right))
        : ByteString.EMPTY;
  }

  /** Returns the sizes that the untrusted {@code proof} shows for {@code root}, or null. */
  public static @Nullable StateSizes verifyProof(ByteString root, ByteString proof) {
    byte[] summaries = proof.toByteArray();
    if (summaries.length != 2 * TrieNode.SUMMARY_BYTES
        || !Arrays.equals(
            StateHashes.computeHash(StateHashes.BRANCH_TAG, summaries), root.toByteArray())) {
      return null;
    }
    long resultBytes = BigEndian.readLong(summaries, TrieNode.SUMMARY_BYTES + BYTE_COUNT_OFFSET);
    return new StateSizes(
        BigEndian.readLong(summaries, BYTE_COUNT_OFFSET) + resultBytes, resultBytes);
  }
}
