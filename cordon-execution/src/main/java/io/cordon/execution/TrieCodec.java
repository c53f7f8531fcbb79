package io.cordon.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** The pre-order encoding of a part of a trie, which proofs and chunks share. */
final class TrieCodec {
  /** What one level of a path adds to an encoding at most: a marker and the sibling's stub. */
  static final int LEVEL_BYTES = 2 + TrieNode.SUMMARY_BYTES;

  private static final byte FORMAT_VERSION = 1;
  private static final byte EMPTY_MARKER = 0;
  private static final byte PAGE_MARKER = 1;
  private static final byte BRANCH_MARKER = 2;
  private static final byte STUB_MARKER = 3;

  /** A branch can take two encoded bytes, so the size alone does not bound memory and hashing. */
  private static final int MAX_BRANCHES = 1 << 18;

  /** Keeps the sums of untrusted summaries from overflowing. */
  private static final long MAX_STUB_BYTES = 1L << 40;

  /** Chooses the nodes to expand. {@code offset} counts the state's bytes to the left of a node. */
  interface Selection {
    boolean isSelected(TrieNode node, long offset);
  }

  private final ByteBuffer input;
  private final long[] path = new long[KeyHash.BITS / Long.SIZE];
  private int branchCount;

  private TrieCodec(ByteBuffer input) {
    this.input = input;
  }

  /** The root is always expanded, because no parent authenticates its totals. */
  static ByteString encodeTrie(TrieNode root, Selection selection) {
    Selection withRoot = (node, offset) -> node == root || selection.isSelected(node, offset);
    ByteBuffer output = ByteBuffer.allocate(1 + countEncodedBytes(root, 0, withRoot));
    encodeNode(root, 0, withRoot, output.put(FORMAT_VERSION));
    return UnsafeByteOperations.unsafeWrap(output.array());
  }

  /** Decodes untrusted bytes, and checks that what they expand is canonical. */
  static TrieNode decodeTrie(ByteString encoding) throws InvalidMessageException {
    ByteBuffer input = encoding.asReadOnlyByteBuffer();
    try {
      byte version = input.get();
      if (version != FORMAT_VERSION) {
        throw new InvalidMessageException(
            "state format version is %d, expected %d", version, FORMAT_VERSION);
      }
      TrieNode root = new TrieCodec(input).decodeNode(0);
      if (root instanceof Stub || input.hasRemaining()) {
        throw new InvalidMessageException("state encoding omits the root or has trailing bytes");
      }
      return root;
    } catch (BufferUnderflowException e) {
      throw new InvalidMessageException("state encoding of %d bytes is truncated", encoding.size());
    }
  }

  /** A second pass over the nodes costs less than the copies of a growing buffer. */
  private static int countEncodedBytes(TrieNode node, long offset, Selection selection) {
    if (node.entryCount == 0) {
      return 1;
    } else if (!selection.isSelected(node, offset)) {
      return 1 + TrieNode.SUMMARY_BYTES;
    } else if (TrieReader.UNRECORDED.openNode(node) instanceof Branch branch) {
      return Math.addExact(
          1 + countEncodedBytes(branch.left, offset, selection),
          countEncodedBytes(branch.right, offset + branch.left.byteCount, selection));
    }
    return 1 + Character.BYTES + (int) node.byteCount;
  }

  private static void encodeNode(
      TrieNode node, long offset, Selection selection, ByteBuffer output) {
    if (node.entryCount == 0) {
      output.put(EMPTY_MARKER);
    } else if (!selection.isSelected(node, offset)) {
      node.writeSummary(output.put(STUB_MARKER));
    } else if (node instanceof Branch branch) {
      output.put(BRANCH_MARKER);
      encodeNode(branch.left, offset, selection, output);
      encodeNode(branch.right, offset + branch.left.byteCount, selection, output);
    } else {
      byte[] bytes = ((Page) node).bytes;
      output.put(PAGE_MARKER).putChar((char) bytes.length).put(bytes);
    }
  }

  private TrieNode decodeNode(int depth) throws InvalidMessageException {
    byte marker = input.get();
    return switch (marker) {
      case EMPTY_MARKER -> Page.EMPTY;
      case PAGE_MARKER -> decodePage(depth);
      case BRANCH_MARKER -> decodeBranch(depth);
      case STUB_MARKER -> decodeStub();
      default -> throw new InvalidMessageException("state node marker %d is unknown", marker);
    };
  }

  private TrieNode decodeBranch(int depth) throws InvalidMessageException {
    if (depth == KeyHash.BITS || ++branchCount > MAX_BRANCHES) {
      throw new InvalidMessageException(
          "state encoding exceeds depth %d or %d branches", KeyHash.BITS, MAX_BRANCHES);
    }
    long bit = Long.MIN_VALUE >>> (depth % Long.SIZE);
    path[depth / Long.SIZE] &= ~bit;
    TrieNode left = decodeNode(depth + 1);
    path[depth / Long.SIZE] |= bit;
    Branch branch = new Branch(left, decodeNode(depth + 1));
    if (TrieNode.fitsPage(branch.entryCount, branch.byteCount)) {
      throw new InvalidMessageException("branch at depth %d fits one page", depth);
    }
    return branch;
  }

  private TrieNode decodeStub() throws InvalidMessageException {
    byte[] hash = new byte[Digests.DIGEST_BYTES];
    input.get(hash);
    Stub stub = new Stub(hash, input.getLong(), input.getLong(), input.getLong());
    if (stub.entryCount <= 0
        || stub.entryCount > stub.byteCount
        || stub.byteCount > MAX_STUB_BYTES) {
      throw new InvalidMessageException(
          "omitted subtree has %d entries in %d bytes", stub.entryCount, stub.byteCount);
    }
    return stub;
  }

  private TrieNode decodePage(int depth) throws InvalidMessageException {
    byte[] bytes = new byte[input.getChar()];
    input.get(bytes);
    int lastOffset = -1;
    for (int offset = 0; offset < bytes.length; offset = Page.getEntryEnd(bytes, offset)) {
      int valueOffset = offset + Page.ENTRY_HEADER_BYTES;
      int maxEnd = Math.min(bytes.length, valueOffset + Page.MAX_STORED_VALUE_BYTES);
      if (valueOffset > bytes.length || Page.getEntryEnd(bytes, offset) > maxEnd) {
        throw new InvalidMessageException(
            "entry at page offset %d is truncated or too long", offset);
      }
      if (lastOffset >= 0 && KeyHash.compareEncoded(bytes, lastOffset, offset) >= 0) {
        throw new InvalidMessageException("entry at page offset %d is out of key order", offset);
      }
      lastOffset = offset;
    }
    // The keys ascend, so all have the path as a prefix if the first and the last do.
    if (lastOffset >= 0 && !(isOnPath(bytes, 0, depth) && isOnPath(bytes, lastOffset, depth))) {
      throw new InvalidMessageException("page at depth %d is out of key order", depth);
    }
    Page page = Page.wrapEntries(bytes);
    if (page.entryCount == 0 || !TrieNode.fitsPage(page.entryCount, page.byteCount)) {
      throw new InvalidMessageException(
          "page of %d entries in %d bytes is not canonical", page.entryCount, page.byteCount);
    }
    return page;
  }

  /** Returns whether the key at {@code offset} starts with the first {@code depth} path bits. */
  private boolean isOnPath(byte[] page, int offset, int depth) {
    for (int start = 0; start < depth; start += Long.SIZE) {
      long difference =
          path[start / Long.SIZE] ^ BigEndian.readLong(page, offset + start / Byte.SIZE);
      if (Long.numberOfLeadingZeros(difference) < Math.min(Long.SIZE, depth - start)) {
        return false;
      }
    }
    return true;
  }
}
