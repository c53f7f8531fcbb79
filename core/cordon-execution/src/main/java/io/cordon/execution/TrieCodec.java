package io.cordon.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.InvalidMessageException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pre-order encoding of a part of a trie, which proofs and chunks share. */
final class TrieCodec {
  /** What one level of a path adds to an encoding at most: a marker and the sibling's stub. */
  static final int LEVEL_BYTES = 2 + TrieNode.SUMMARY_BYTES;

  private static final byte FORMAT_VERSION = 1;
  static final byte EMPTY_MARKER = 0;
  static final byte PAGE_MARKER = 1;
  static final byte BRANCH_MARKER = 2;
  static final byte STUB_MARKER = 3;
  static final byte KEPT_MARKER = 4;
  static final byte DIRECTORY_MARKER = 5;

  /** A branch can take two encoded bytes, so the size alone does not bound memory and hashing. */
  private static final int MAX_BRANCHES = 1 << 18;

  /** Keeps the sums of untrusted summaries from overflowing. */
  private static final long MAX_STUB_BYTES = 1L << 40;

  /** Chooses the nodes to expand. {@code offset} counts the state's bytes to the left of a node. */
  interface Selection {
    boolean isSelected(Subtree subtree, long offset);
  }

  @SuppressWarnings("ArrayRecordComponent") // Items are never compared.
  record Item(byte marker, TrieNode node, byte @Nullable [] entries) {
    int getByteCount() {
      if (entries != null) {
        return 1 + Character.BYTES + entries.length;
      }
      return marker == STUB_MARKER ? 1 + TrieNode.SUMMARY_BYTES : 1;
    }
  }

  private final ByteBuffer input;
  private final long[] path = new long[KeyHash.BITS / Long.SIZE];
  private final byte[] summaryBuffer = new byte[TrieNode.SUMMARY_BYTES];
  private int branchCount;

  private TrieCodec(ByteBuffer input) {
    this.input = input;
  }

  static byte getOpenedMarker(TrieNode node) {
    return switch (node) {
      case Page _ -> PAGE_MARKER;
      case DirectoryNode _ -> DIRECTORY_MARKER;
      case Branch _ -> BRANCH_MARKER;
    };
  }

  /** The root is always expanded, because no parent authenticates its totals. */
  static ByteString encodeTrie(Subtree root, Selection selection) {
    List<Item> items = new ArrayList<>();
    collectItems(root, 0, selection, items);
    return encodeItems(items);
  }

  /** A list of items costs less than the copies of a growing buffer. */
  static ByteString encodeItems(List<Item> items) {
    int byteCount = 1;
    for (Item item : items) {
      byteCount = Math.addExact(byteCount, item.getByteCount());
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount);
    output.put(FORMAT_VERSION);
    for (Item item : items) {
      output.put(item.marker);
      if (item.entries instanceof byte[] entries) {
        output.putChar((char) entries.length).put(entries);
      } else if (item.marker == STUB_MARKER) {
        item.node.writeSummary(output.array(), output.position());
        output.position(output.position() + TrieNode.SUMMARY_BYTES);
      }
    }
    return UnsafeByteOperations.unsafeWrap(output.array());
  }

  /**
   * Decodes untrusted bytes, and checks that what they expand is canonical. They can refer to the
   * nodes of {@code keptRoot} at the same positions.
   */
  static TrieNode decodeTrie(ByteString encoding, @Nullable TrieNode keptRoot)
      throws InvalidMessageException {
    ByteBuffer input = encoding.asReadOnlyByteBuffer();
    try {
      byte version = input.get();
      if (version != FORMAT_VERSION) {
        throw new InvalidMessageException(
            "state format version is %d, expected %d", version, FORMAT_VERSION);
      }
      TrieCodec codec = new TrieCodec(input);
      TrieNode root =
          input.duplicate().get() == DIRECTORY_MARKER
              ? codec.decodeSlot(DirectoryNode.ROOT_SLOT, keptRoot)
              : codec.decodeNode(0, keptRoot);
      if (!root.isLoaded() || input.hasRemaining()) {
        throw new InvalidMessageException("state encoding omits the root or has trailing bytes");
      }
      return root;
    } catch (BufferUnderflowException e) {
      throw new InvalidMessageException("state encoding of %d bytes is truncated", encoding.size());
    }
  }

  private static void collectItems(
      Subtree subtree, long offset, Selection selection, List<Item> items) {
    TrieNode node = subtree.node;
    if (node.entryCount == 0) {
      items.add(new Item(EMPTY_MARKER, node, null));
    } else if (subtree.getPosition().depth > 0 && !selection.isSelected(subtree, offset)) {
      items.add(new Item(STUB_MARKER, node, null));
    } else if (node instanceof Page) {
      items.add(new Item(PAGE_MARKER, node, subtree.readEntries()));
    } else {
      byte[] totals = node instanceof DirectoryNode ? subtree.readTotals() : null;
      items.add(new Item(getOpenedMarker(node), node, totals));
      Subtree.Children children = subtree.readChildren();
      collectItems(children.left(), offset, selection, items);
      collectItems(children.right(), offset + children.left().node.byteCount, selection, items);
    }
  }

  private TrieNode decodeNode(int depth, @Nullable TrieNode kept) throws InvalidMessageException {
    byte marker = input.get();
    if (marker == KEPT_MARKER && kept != null) {
      return kept;
    }
    return switch (marker) {
      case EMPTY_MARKER -> Page.EMPTY;
      case PAGE_MARKER -> decodePage(depth);
      case BRANCH_MARKER -> decodeBranch(depth, kept instanceof Branch branch ? branch : null);
      case STUB_MARKER -> decodeStub(DirectoryNode.FIRST_OBJECT_SLOT, kept);
      default -> throw new InvalidMessageException("state node marker %d is unknown", marker);
    };
  }

  /** Decodes the node at {@code slot} of a directory. */
  private TrieNode decodeSlot(int slot, @Nullable TrieNode kept) throws InvalidMessageException {
    if (slot >= DirectoryNode.FIRST_OBJECT_SLOT) {
      return decodeNode(0, kept);
    }
    byte marker = input.get();
    if (marker == KEPT_MARKER && kept != null) {
      return kept;
    }
    return switch (marker) {
      case EMPTY_MARKER -> Page.EMPTY;
      case DIRECTORY_MARKER ->
          decodeDirectory(slot, kept instanceof DirectoryNode node ? node : null);
      case STUB_MARKER -> decodeStub(slot, kept);
      default ->
          throw new InvalidMessageException("directory slot %d has the marker %d", slot, marker);
    };
  }

  private TrieNode decodeDirectory(int slot, @Nullable DirectoryNode kept)
      throws InvalidMessageException {
    byte[] totals = new byte[DirectoryNode.TOTALS_BYTES];
    if (input.getChar() != totals.length) {
      throw new InvalidMessageException("directory slot %d has totals of a wrong length", slot);
    }
    input.get(totals);
    DirectoryNode.Child left =
        decodeChild(2 * slot, ResultTotals.readTotals(totals, 0), kept == null ? null : kept.left);
    DirectoryNode.Child right =
        decodeChild(
            2 * slot + 1,
            ResultTotals.readTotals(totals, ResultTotals.BYTES),
            kept == null ? null : kept.right);
    if (!(DirectoryNode.joinChildren(slot, left, right).node() instanceof DirectoryNode node)) {
      throw new InvalidMessageException("directory slot %d is expanded and has no entry", slot);
    }
    return node;
  }

  private DirectoryNode.Child decodeChild(int slot, ResultTotals results, @Nullable TrieNode kept)
      throws InvalidMessageException {
    TrieNode node = decodeSlot(slot, kept);
    if (node instanceof DirectoryNode directory && directory.isLoaded()
        ? !results.equals(directory.getResults())
        : node.entryCount == 0 && !results.equals(ResultTotals.NONE)) {
      throw new InvalidMessageException("directory slot %d has wrong result totals", slot);
    }
    return new DirectoryNode.Child(node, results);
  }

  private TrieNode decodeBranch(int depth, @Nullable Branch kept) throws InvalidMessageException {
    if (depth == KeyHash.BITS || ++branchCount > MAX_BRANCHES) {
      throw new InvalidMessageException(
          "state encoding exceeds depth %d or %d branches", KeyHash.BITS, MAX_BRANCHES);
    }
    long bit = Long.MIN_VALUE >>> (depth % Long.SIZE);
    path[depth / Long.SIZE] &= ~bit;
    TrieNode left = decodeNode(depth + 1, kept == null ? null : kept.left);
    path[depth / Long.SIZE] |= bit;
    Branch branch = new Branch(left, decodeNode(depth + 1, kept == null ? null : kept.right));
    if (TrieNode.fitsPage(branch.entryCount, branch.byteCount)) {
      throw new InvalidMessageException("branch at depth %d fits one page", depth);
    }
    return branch;
  }

  /** A sender need not know all that the receiver has, and must not make it lose any. */
  private TrieNode decodeStub(int slot, @Nullable TrieNode kept) throws InvalidMessageException {
    input.get(summaryBuffer);
    TrieNode stub = DirectoryNode.readSummary(slot, summaryBuffer, 0);
    if (stub.entryCount <= 0
        || stub.entryCount > stub.byteCount
        || stub.byteCount > MAX_STUB_BYTES) {
      throw new InvalidMessageException(
          "omitted subtree has %d entries in %d bytes", stub.entryCount, stub.byteCount);
    }
    return kept != null && kept.equals(stub) ? kept : stub;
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
