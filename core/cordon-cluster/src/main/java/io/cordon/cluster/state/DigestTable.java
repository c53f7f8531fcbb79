package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.util.Arrays;

/**
 * A list of rows, each a digest and a fixed number of {@code long} fields, in one array.
 *
 * <p>A commit visits every shard once, with cold processor caches, so its cost is the number of
 * dependent memory accesses. A lookup here scans adjacent hashes, a snapshot reads one array, and
 * the collector has no rows to copy. See journal/round-cost.md.
 */
final class DigestTable {
  static final int NO_ROW = -1;

  private static final int DIGEST_WORDS = Digests.DIGEST_BYTES / Long.BYTES;
  private static final int MIN_CAPACITY = 4;

  private final int rowWords;
  private long[] words = {};
  private int[] hashes = {};

  /** The index in {@link #hashes} of row 0. */
  private int firstSlot;

  private int rowCount;

  DigestTable(int fieldCount) {
    rowWords = DIGEST_WORDS + fieldCount;
  }

  /** Decodes the trusted output of {@link #encodeRows} for the same {@code fieldCount}. */
  static DigestTable decodeRows(ByteString encoding, int fieldCount) {
    return decodeRows(encoding, fieldCount, fieldCount);
  }

  /** As above, into rows of {@code totalFieldCount} fields, of which the further ones are 0. */
  static DigestTable decodeRows(ByteString encoding, int fieldCount, int totalFieldCount) {
    DigestTable table = new DigestTable(totalFieldCount);
    CodedInputStream input = encoding.newCodedInput();
    try {
      while (!input.isAtEnd()) {
        int row =
            table.addRow(
                new PackedDigest(
                    input.readFixed64(),
                    input.readFixed64(),
                    input.readFixed64(),
                    input.readFixed64()));
        for (int field = 0; field < fieldCount; field++) {
          table.setField(row, field, table.getPreviousField(row, field) + input.readSInt64());
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("trusted bytes are not rows of " + fieldCount + " fields", e);
    }
    return table;
  }

  /** Encodes each row's digest, and its first {@code fieldCount} fields as increments. */
  ByteString encodeRows(int fieldCount) {
    int byteCount = rowCount * Digests.DIGEST_BYTES;
    for (int row = 0; row < rowCount; row++) {
      for (int field = 0; field < fieldCount; field++) {
        byteCount += CodedOutputStream.computeSInt64SizeNoTag(getIncrement(row, field));
      }
    }
    byte[] bytes = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (int row = 0; row < rowCount; row++) {
        for (int word = 0; word < DIGEST_WORDS; word++) {
          output.writeFixed64NoTag(words[getOffset(row) + word]);
        }
        for (int field = 0; field < fieldCount; field++) {
          output.writeSInt64NoTag(getIncrement(row, field));
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("rows exceed their computed size " + byteCount, e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns a copy whose rows have a further field of 0 at index {@code newField}. */
  DigestTable insertField(int newField) {
    int fieldCount = rowWords - DIGEST_WORDS;
    DigestTable table = new DigestTable(fieldCount + 1);
    for (int row = 0; row < rowCount; row++) {
      table.addRow(getDigest(row));
      for (int field = 0; field < fieldCount; field++) {
        table.setField(row, field < newField ? field : field + 1, getField(row, field));
      }
    }
    return table;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Appends a row whose fields are 0, and returns its index. */
  int addRow(PackedDigest digest) {
    if (firstSlot + rowCount == hashes.length) {
      compactRows();
    }
    int offset = getOffset(rowCount);
    words[offset] = digest.word0();
    words[offset + 1] = digest.word1();
    words[offset + 2] = digest.word2();
    words[offset + 3] = digest.word3();
    Arrays.fill(words, offset + DIGEST_WORDS, offset + rowWords, 0);
    hashes[firstSlot + rowCount] = computeHash(digest);
    return rowCount++;
  }

  /** Returns the last row below {@code endRow} that has {@code digest}, or {@link #NO_ROW}. */
  int findLastRow(PackedDigest digest, int endRow) {
    int hash = computeHash(digest);
    for (int row = endRow - 1; row >= 0; row--) {
      if (hashes[firstSlot + row] == hash && hasDigest(row, digest)) {
        return row;
      }
    }
    return NO_ROW;
  }

  PackedDigest getDigest(int row) {
    int offset = getOffset(row);
    return new PackedDigest(words[offset], words[offset + 1], words[offset + 2], words[offset + 3]);
  }

  long getField(int row, int field) {
    return words[getOffset(row) + DIGEST_WORDS + field];
  }

  void setField(int row, int field, long value) {
    words[getOffset(row) + DIGEST_WORDS + field] = value;
  }

  void setBits(int row, int field, long mask) {
    setField(row, field, getField(row, field) | mask);
  }

  void clearBits(int row, int field, long mask) {
    setField(row, field, getField(row, field) & ~mask);
  }

  /** Removes {@code row} by moving the rows on its shorter side. Later rows' indexes decrease. */
  void removeRow(int row) {
    int laterCount = rowCount - row - 1;
    if (row < laterCount) {
      moveRows(0, 1, row);
      firstSlot++;
    } else {
      moveRows(row + 1, row, laterCount);
    }
    rowCount--;
  }

  void removeFirstRows(int count) {
    firstSlot += count;
    rowCount -= count;
  }

  private void moveRows(int sourceRow, int targetRow, int count) {
    System.arraycopy(hashes, firstSlot + sourceRow, hashes, firstSlot + targetRow, count);
    System.arraycopy(words, getOffset(sourceRow), words, getOffset(targetRow), count * rowWords);
  }

  /** Moves the rows to slot 0 of arrays that are between one eighth and two thirds full. */
  private void compactRows() {
    int[] oldHashes = hashes;
    long[] oldWords = words;
    if (3 * rowCount >= 2 * hashes.length || 8 * (rowCount + MIN_CAPACITY) < hashes.length) {
      hashes = new int[Math.max(MIN_CAPACITY, 2 * rowCount)];
      words = new long[hashes.length * rowWords];
    }
    System.arraycopy(oldHashes, firstSlot, hashes, 0, rowCount);
    System.arraycopy(oldWords, getOffset(0), words, 0, rowCount * rowWords);
    firstSlot = 0;
  }

  private boolean hasDigest(int row, PackedDigest digest) {
    int offset = getOffset(row);
    return words[offset] == digest.word0()
        && words[offset + 1] == digest.word1()
        && words[offset + 2] == digest.word2()
        && words[offset + 3] == digest.word3();
  }

  private long getIncrement(int row, int field) {
    return getField(row, field) - getPreviousField(row, field);
  }

  private long getPreviousField(int row, int field) {
    return row == 0 ? 0 : getField(row - 1, field);
  }

  private int getOffset(int row) {
    return (firstSlot + row) * rowWords;
  }

  private static int computeHash(PackedDigest digest) {
    return Long.hashCode(digest.word0() ^ digest.word1() ^ digest.word2() ^ digest.word3());
  }
}
