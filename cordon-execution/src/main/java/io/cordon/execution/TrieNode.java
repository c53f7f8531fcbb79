package io.cordon.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.crypto.Digests;
import java.nio.ByteBuffer;

/**
 * An immutable subtree of the state trie. Its summary is the hash, the totals and the earliest
 * expiry. A branch hashes the summaries of its children, so the root authenticates all of them.
 *
 * <p>The shape is canonical: a subtree is a {@link Page} exactly if {@link #fitsPage} holds.
 */
abstract sealed class TrieNode permits Branch, Page, Stub {
  static final int SUMMARY_BYTES = Digests.DIGEST_BYTES + 3 * Long.BYTES;
  static final int PAGE_BYTES = 2048;

  final long entryCount;
  final long byteCount;
  final long minExpiryMs;

  // The hash is inline because an array would add a heap object and a cache miss to every node.
  private final long hash0;
  private final long hash1;
  private final long hash2;
  private final long hash3;

  TrieNode(byte[] hash, long entryCount, long byteCount, long minExpiryMs) {
    this.hash0 = BigEndian.readLong(hash, 0);
    this.hash1 = BigEndian.readLong(hash, Long.BYTES);
    this.hash2 = BigEndian.readLong(hash, 2 * Long.BYTES);
    this.hash3 = BigEndian.readLong(hash, 3 * Long.BYTES);
    this.entryCount = entryCount;
    this.byteCount = byteCount;
    this.minExpiryMs = minExpiryMs;
  }

  static boolean fitsPage(long entryCount, long byteCount) {
    return entryCount <= 1 || byteCount <= PAGE_BYTES;
  }

  final ByteString getHash() {
    return UnsafeByteOperations.unsafeWrap(
        writeHash(ByteBuffer.allocate(Digests.DIGEST_BYTES)).array());
  }

  final ByteBuffer writeSummary(ByteBuffer output) {
    return writeHash(output).putLong(entryCount).putLong(byteCount).putLong(minExpiryMs);
  }

  private ByteBuffer writeHash(ByteBuffer output) {
    return output.putLong(hash0).putLong(hash1).putLong(hash2).putLong(hash3);
  }
}
