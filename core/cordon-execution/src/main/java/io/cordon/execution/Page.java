package io.cordon.execution;

import io.cordon.protocol.Limits;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A leaf: entries sorted by key hash and packed into one array. Each is the key hash, an 8-byte
 * expiry, a 2-byte value length and the value.
 */
final class Page extends TrieNode {
  static final int ENTRY_HEADER_BYTES = KeyHash.BYTES + Long.BYTES + Short.BYTES;

  /** A stored result has its metadata on top of the largest payload. */
  static final int MAX_STORED_VALUE_BYTES =
      Math.max(ExecutionLimits.MAX_VALUE_BYTES, Limits.MAX_RESULT_PAYLOAD_BYTES) + 128;

  static final Page EMPTY = new Page(new byte[0], 0, Entry.NEVER_EXPIRES);

  private static final int CACHE_LINE_BYTES = 64;

  volatile byte @Nullable [] bytes;

  private Page(byte[] bytes, int entryCount, long minExpiryMs) {
    super(
        StateHashes.computeHash(StateHashes.PAGE_TAG, bytes),
        /* hashOffset= */ 0,
        entryCount,
        bytes.length,
        minExpiryMs);
    this.bytes = bytes;
  }

  Page(byte[] summaries, int hashOffset, long entryCount, long byteCount, long minExpiryMs) {
    super(summaries, hashOffset, entryCount, byteCount, minExpiryMs);
  }

  @Override
  boolean isLoaded() {
    return bytes != null;
  }

  @Override
  void copyContent(TrieNode loadedCopy) {
    bytes = ((Page) loadedCopy).bytes;
  }

  @Override
  void dropContent() {
    bytes = null;
  }

  /** Takes ownership of {@code bytes}, which must be well-formed entries. */
  static Page wrapEntries(byte[] bytes) {
    int entryCount = 0;
    long minExpiryMs = Entry.NEVER_EXPIRES;
    for (int offset = 0; offset < bytes.length; offset = getEntryEnd(bytes, offset)) {
      entryCount++;
      minExpiryMs = Math.min(minExpiryMs, getExpiryMs(bytes, offset));
    }
    return entryCount == 0 ? EMPTY : new Page(bytes, entryCount, minExpiryMs);
  }

  /**
   * Returns a page with the hash of {@code entries}, and totals that are right if it equals this.
   */
  Page hashEntries(byte[] entries) {
    return new Page(entries, (int) entryCount, minExpiryMs);
  }

  static long getExpiryMs(byte[] bytes, int offset) {
    return BigEndian.readLong(bytes, offset + KeyHash.BYTES);
  }

  static int getEntryEnd(byte[] bytes, int offset) {
    int valueOffset = offset + ENTRY_HEADER_BYTES;
    return valueOffset + BigEndian.readChar(bytes, valueOffset - Short.BYTES);
  }

  static void writeEntry(ByteBuffer output, KeyHash key, Entry entry) {
    key.writeHash(output);
    output.putLong(entry.expiresAtMs()).putChar((char) entry.value().length).put(entry.value());
  }

  /** Returns a copy of the entry, which may have expired, or {@link Entry#ABSENT}. */
  static Entry findEntry(byte[] bytes, KeyHash key) {
    loadCacheLines(bytes);
    for (int offset = 0; offset < bytes.length; offset = getEntryEnd(bytes, offset)) {
      int order = key.compareToEncoded(bytes, offset);
      if (order < 0) {
        break;
      }
      if (order == 0) {
        return new Entry(
            Arrays.copyOfRange(bytes, offset + ENTRY_HEADER_BYTES, getEntryEnd(bytes, offset)),
            getExpiryMs(bytes, offset));
      }
    }
    return Entry.ABSENT;
  }

  /**
   * A scan learns each entry's offset from the one before, so its cache misses come one at a time.
   * These reads are independent and overlap. The fence keeps the compiler from removing them.
   */
  private static void loadCacheLines(byte[] bytes) {
    int sum = 0;
    for (int offset = 0; offset < bytes.length; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    if (sum == Integer.MIN_VALUE) {
      VarHandle.acquireFence();
    }
  }
}
