package io.cordon.execution;

/** A subtree that a proof or chunk omits. Only its summary is known. */
final class Stub extends TrieNode {
  Stub(byte[] hash, long entryCount, long byteCount, long minExpiryMs) {
    super(hash, entryCount, byteCount, minExpiryMs);
  }
}
