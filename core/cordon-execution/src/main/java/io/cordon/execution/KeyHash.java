package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.AdjacentKeys;
import io.cordon.protocol.RequestIds;
import java.nio.ByteBuffer;

/**
 * The position of an entry in the trie: 256 bits, of which the first selects the key space. Keys
 * themselves are not stored.
 */
record KeyHash(long word0, long word1, long word2, long word3) implements Comparable<KeyHash> {
  static final int BYTES = 32;
  static final int BITS = 256;
  static final KeyHash ZERO = new KeyHash(0, 0, 0, 0);

  /** What an adjacent key takes from its parent's hash. It selects one page of up to 10 GB. */
  private static final int PARENT_BITS = 24;

  /** The period of a request id follows the first bit. */
  private static final int PERIOD_SHIFT = Long.SIZE - 1 - Byte.SIZE;

  static KeyHash hashServiceKey(byte[] key) {
    KeyHash hash = readHash(StateHashes.computeHash(StateHashes.SERVICE_KEY_TAG, key), 0);
    byte[] parentKey = AdjacentKeys.getParentKey(key);
    long word0 = hash.word0;
    if (parentKey.length != key.length) {
      long parentWord =
          BigEndian.readLong(StateHashes.computeHash(StateHashes.SERVICE_KEY_TAG, parentKey), 0);
      word0 ^= keepHighBits(word0 ^ parentWord, PARENT_BITS);
    }
    return new KeyHash(word0 & Long.MAX_VALUE, hash.word1, hash.word2, hash.word3);
  }

  /** Short-lived deduplication entries get their own subtree, where paths are short. */
  static KeyHash hashRequestKey(int client, ByteString requestId) {
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES + requestId.size()).putInt(client);
    requestId.copyTo(key);
    KeyHash hash = readHash(StateHashes.computeHash(StateHashes.REQUEST_KEY_TAG, key.array()), 0);
    int period = RequestIds.getPeriod(requestId);
    long word0 =
        period == RequestIds.NO_PERIOD
            ? hash.word0
            : (long) period << PERIOD_SHIFT | (hash.word0 & ((1L << PERIOD_SHIFT) - 1));
    return new KeyHash(word0 | Long.MIN_VALUE, hash.word1, hash.word2, hash.word3);
  }

  boolean isServiceKey() {
    return word0 >= 0;
  }

  static boolean isServiceKey(byte[] bytes, int offset) {
    return bytes[offset] >= 0;
  }

  static KeyHash readHash(byte[] bytes, int offset) {
    return new KeyHash(
        BigEndian.readLong(bytes, offset),
        BigEndian.readLong(bytes, offset + 8),
        BigEndian.readLong(bytes, offset + 16),
        BigEndian.readLong(bytes, offset + 24));
  }

  void writeHash(ByteBuffer output) {
    output.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
  }

  /** Returns whether the path continues to the right child of the branch at {@code depth}. */
  boolean isBitSet(int depth) {
    long word = depth < 128 ? (depth < 64 ? word0 : word1) : (depth < 192 ? word2 : word3);
    return (word << (depth % Long.SIZE)) < 0;
  }

  KeyHash setBit(int index) {
    long bit = Long.MIN_VALUE >>> (index % Long.SIZE);
    return switch (index / Long.SIZE) {
      case 0 -> new KeyHash(word0 | bit, word1, word2, word3);
      case 1 -> new KeyHash(word0, word1 | bit, word2, word3);
      case 2 -> new KeyHash(word0, word1, word2 | bit, word3);
      default -> new KeyHash(word0, word1, word2, word3 | bit);
    };
  }

  /** Returns the first {@code bitCount} bits, followed by zeros. */
  KeyHash keepPrefix(int bitCount) {
    return new KeyHash(
        keepHighBits(word0, bitCount),
        keepHighBits(word1, bitCount - Long.SIZE),
        keepHighBits(word2, bitCount - 2 * Long.SIZE),
        keepHighBits(word3, bitCount - 3 * Long.SIZE));
  }

  private static long keepHighBits(long word, int bitCount) {
    return bitCount >= Long.SIZE ? word : word & ~(-1L >>> Math.max(0, bitCount));
  }

  /** Compares with the hash at {@code offset}, of which the first word nearly always decides. */
  int compareToEncoded(byte[] bytes, int offset) {
    int order = Long.compareUnsigned(word0, BigEndian.readLong(bytes, offset));
    return order != 0 ? order : compareTo(readHash(bytes, offset));
  }

  /** Compares the hashes at two offsets of {@code bytes}. */
  static int compareEncoded(byte[] bytes, int firstOffset, int secondOffset) {
    int order =
        Long.compareUnsigned(
            BigEndian.readLong(bytes, firstOffset), BigEndian.readLong(bytes, secondOffset));
    return order != 0
        ? order
        : readHash(bytes, firstOffset).compareTo(readHash(bytes, secondOffset));
  }

  @Override
  public int compareTo(KeyHash other) {
    if (word0 != other.word0) {
      return Long.compareUnsigned(word0, other.word0);
    }
    if (word1 != other.word1) {
      return Long.compareUnsigned(word1, other.word1);
    }
    if (word2 != other.word2) {
      return Long.compareUnsigned(word2, other.word2);
    }
    return Long.compareUnsigned(word3, other.word3);
  }
}
