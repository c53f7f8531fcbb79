package io.cordon.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.crypto.Digests;
import org.jspecify.annotations.Nullable;

/**
 * An immutable subtree of the state trie. Its summary is the hash, the totals and the earliest
 * expiry. A branch hashes the summaries of its children, so the root authenticates all of them.
 *
 * <p>The shape is canonical: a subtree of an object is a {@link Page} exactly if {@link #fitsPage}
 * holds.
 *
 * <p>A node is <em>loaded</em> while its content, the children or the entries, is in memory. A
 * proof omits the content of some nodes, and {@link NodeCache} drops and restores that of stored
 * nodes at any time, so a reader must read a content field once. Nodes with the same hash are
 * equal.
 */
abstract sealed class TrieNode permits Branch, Page {
  static final int SUMMARY_BYTES = Digests.DIGEST_BYTES + 3 * Long.BYTES;
  static final int ENTRY_COUNT_OFFSET = Digests.DIGEST_BYTES;
  static final int BYTE_COUNT_OFFSET = ENTRY_COUNT_OFFSET + Long.BYTES;
  static final int MIN_EXPIRY_OFFSET = BYTE_COUNT_OFFSET + Long.BYTES;
  static final int PAGE_BYTES = 2048;

  /** The heap that a node takes without its entries. */
  static final long MEMORY_BYTES = 88;

  private static final byte UNUSED = 0;
  private static final byte REFERENCED = 1;
  private static final byte REPLACED = 2;

  final long entryCount;
  final long byteCount;
  final long minExpiryMs;

  // The hash is inline because an array would add a heap object and a cache miss to every node.
  private final long hash0;
  private final long hash1;
  private final long hash2;
  private final long hash3;

  /** Where a store last had the node's record, or 0. It is a hint, so a lost update is harmless. */
  long locator;

  /** What the {@link NodeCache} has charged for the content, or 0. Its lock guards writes. */
  char cachedBytes;

  /** Whether the cache's queue has this node. The cache's lock guards it. */
  boolean isQueued;

  /** What happened to the node since the cache last examined it. A lost update is harmless. */
  private byte usage;

  TrieNode(byte[] bytes, int hashOffset, long entryCount, long byteCount, long minExpiryMs) {
    this.hash0 = BigEndian.readLong(bytes, hashOffset);
    this.hash1 = BigEndian.readLong(bytes, hashOffset + Long.BYTES);
    this.hash2 = BigEndian.readLong(bytes, hashOffset + 2 * Long.BYTES);
    this.hash3 = BigEndian.readLong(bytes, hashOffset + 3 * Long.BYTES);
    this.entryCount = entryCount;
    this.byteCount = byteCount;
    this.minExpiryMs = minExpiryMs;
  }

  static boolean fitsPage(long entryCount, long byteCount) {
    return entryCount <= 1 || byteCount <= PAGE_BYTES;
  }

  /** Returns the empty page, or a node that is not loaded. */
  static TrieNode readSummary(byte[] bytes, int offset) {
    long entryCount = BigEndian.readLong(bytes, offset + ENTRY_COUNT_OFFSET);
    long byteCount = BigEndian.readLong(bytes, offset + BYTE_COUNT_OFFSET);
    long minExpiryMs = BigEndian.readLong(bytes, offset + MIN_EXPIRY_OFFSET);
    if (entryCount == 0) {
      return Page.EMPTY;
    }
    return fitsPage(entryCount, byteCount)
        ? new Page(bytes, offset, entryCount, byteCount, minExpiryMs)
        : new Branch(bytes, offset, entryCount, byteCount, minExpiryMs);
  }

  abstract boolean isLoaded();

  abstract void copyContent(TrieNode loadedCopy);

  abstract void dropContent();

  /** All states share the empty page, which has no record. */
  final void setLocator(long newLocator) {
    if (entryCount != 0) {
      locator = newLocator;
    }
  }

  final void markReferenced() {
    if (usage == UNUSED) {
      usage = REFERENCED;
    }
  }

  final void markReplaced() {
    usage = REPLACED;
  }

  final void clearUsage() {
    usage = UNUSED;
  }

  final boolean isReferenced() {
    return usage == REFERENCED;
  }

  /** Returns whether a later state has another node at this position. */
  final boolean isReplaced() {
    return usage == REPLACED;
  }

  /** Returns whether the content is evictable or absent. */
  final boolean isStored() {
    return cachedBytes != 0 || !isLoaded();
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof TrieNode node
            && hash0 == node.hash0
            && hash1 == node.hash1
            && hash2 == node.hash2
            && hash3 == node.hash3);
  }

  @Override
  public final int hashCode() {
    return Long.hashCode(hash0);
  }

  final ByteString getHash() {
    byte[] hash = new byte[Digests.DIGEST_BYTES];
    writeHash(hash, 0);
    return UnsafeByteOperations.unsafeWrap(hash);
  }

  final void writeSummary(byte[] output, int offset) {
    writeHash(output, offset);
    BigEndian.writeLong(output, offset + ENTRY_COUNT_OFFSET, entryCount);
    BigEndian.writeLong(output, offset + BYTE_COUNT_OFFSET, byteCount);
    BigEndian.writeLong(output, offset + MIN_EXPIRY_OFFSET, minExpiryMs);
  }

  private void writeHash(byte[] output, int offset) {
    BigEndian.writeLong(output, offset, hash0);
    BigEndian.writeLong(output, offset + Long.BYTES, hash1);
    BigEndian.writeLong(output, offset + 2 * Long.BYTES, hash2);
    BigEndian.writeLong(output, offset + 3 * Long.BYTES, hash3);
  }
}
