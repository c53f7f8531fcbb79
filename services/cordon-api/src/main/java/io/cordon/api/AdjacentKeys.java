package io.cordon.api;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Creates keys whose entries are stored next to the entry of another key. A request that uses both
 * then reads and writes one page in place of two. They are ordinary keys in every other respect.
 */
public final class AdjacentKeys {
  /** Random bytes, so that no key from before this class starts with them. */
  private static final byte[] MARKER = HexFormat.of().parseHex("aaa60e636ae6d35163ed516df38a2207");

  private static final int MAX_PARENT_BYTES = 255;
  private static final int HEADER_BYTES = MARKER.length + 1;

  private AdjacentKeys() {}

  /**
   * Returns a key that differs for each pair of arguments, and is 17 bytes longer than both.
   *
   * @param parentKey has at most 255 bytes, is not itself an adjacent key, and need not be stored
   */
  public static byte[] createKey(byte[] parentKey, byte[] childKey) {
    if (parentKey.length > MAX_PARENT_BYTES) {
      throw new IllegalArgumentException(
          "parentKey has " + parentKey.length + " bytes, limit " + MAX_PARENT_BYTES);
    }
    return ByteBuffer.allocate(HEADER_BYTES + parentKey.length + childKey.length)
        .put(MARKER)
        .put((byte) parentKey.length)
        .put(parentKey)
        .put(childKey)
        .array();
  }

  /** Returns the parent of a key from {@link #createKey}, and any other key itself. */
  public static byte[] getParentKey(byte[] key) {
    if (key.length < HEADER_BYTES
        || !Arrays.equals(key, 0, MARKER.length, MARKER, 0, MARKER.length)) {
      return key;
    }
    int parentEnd = HEADER_BYTES + Byte.toUnsignedInt(key[MARKER.length]);
    return parentEnd <= key.length ? Arrays.copyOfRange(key, HEADER_BYTES, parentEnd) : key;
  }
}
