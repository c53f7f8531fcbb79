package io.cordon.execution;

import static io.cordon.execution.TrieNode.BYTE_COUNT_OFFSET;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a state and of its stored results, which the summaries that its root hashes prove.
 */
public record StateSizes(long totalBytes, long storedResultBytes) {

  public static ByteString createProof(ObjectState state) {
    if (!(state.rootNode instanceof Branch root
        && root.getChildSummary(/* isRight= */ false) instanceof TrieNode left
        && root.getChildSummary(/* isRight= */ true) instanceof TrieNode right)) {
      return ByteString.EMPTY;
    }
    return ByteString.copyFrom(
        root instanceof DirectoryNode directory && directory.totals instanceof byte[] totals
            ? DirectoryNode.encodeContent(directory.slot, left, right, totals)
            : Branch.encodeSummaries(left, right));
  }

  /** Returns the sizes that the untrusted {@code proof} shows for {@code root}, or null. */
  public static @Nullable StateSizes verifyProof(ByteString root, ByteString proof) {
    byte[] summaries = proof.toByteArray();
    boolean isDirectory = summaries.length == DirectoryNode.CONTENT_BYTES;
    byte tag = isDirectory ? StateHashes.DIRECTORY_TAG : StateHashes.BRANCH_TAG;
    if ((!isDirectory && summaries.length != 2 * TrieNode.SUMMARY_BYTES)
        || !Arrays.equals(StateHashes.computeHash(tag, summaries), root.toByteArray())) {
      return null;
    }
    long rightBytes = BigEndian.readLong(summaries, TrieNode.SUMMARY_BYTES + BYTE_COUNT_OFFSET);
    int totalsOffset = 2 * TrieNode.SUMMARY_BYTES;
    long resultBytes =
        isDirectory
            ? ResultTotals.readTotals(summaries, totalsOffset).byteCount()
                + ResultTotals.readTotals(summaries, totalsOffset + ResultTotals.BYTES).byteCount()
            : rightBytes;
    return new StateSizes(
        BigEndian.readLong(summaries, BYTE_COUNT_OFFSET) + rightBytes, resultBytes);
  }
}
