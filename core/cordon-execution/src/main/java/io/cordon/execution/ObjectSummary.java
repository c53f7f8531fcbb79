package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.execution.DirectoryNode.Child;
import io.cordon.protocol.InvalidMessageException;
import org.jspecify.annotations.Nullable;

/** What a shard's root depends on of one object's state. It is immutable. */
public final class ObjectSummary {
  public static final int BYTES = TrieNode.SUMMARY_BYTES + ResultTotals.BYTES;

  private final ByteString encoding;

  ObjectSummary(Child object) {
    byte[] bytes = new byte[BYTES];
    object.node().writeSummary(bytes, 0);
    object.results().writeTotals(bytes, TrieNode.SUMMARY_BYTES);
    encoding = ByteString.copyFrom(bytes);
  }

  /** Reads only the root, so the partial state of any {@link StateChunk} suffices. */
  public static ObjectSummary summarizeState(ObjectState objectState) {
    return new ObjectSummary(objectState.toDirectoryChild());
  }

  /** Decodes a result of {@link #encodeSummary}. Only the object's state can confirm it. */
  public static ObjectSummary decodeSummary(ByteString encoding) throws InvalidMessageException {
    if (encoding.size() != BYTES) {
      throw new InvalidMessageException(
          "object summary has %d bytes, expected %d", encoding.size(), BYTES);
    }
    return new ObjectSummary(decodeChild(encoding));
  }

  public ByteString encodeSummary() {
    return encoding;
  }

  public ByteString getRoot() {
    return toDirectoryChild().node().getHash();
  }

  public long getEntryCount() {
    return toDirectoryChild().node().entryCount;
  }

  public long getByteCount() {
    return toDirectoryChild().node().byteCount;
  }

  /** The node is not loaded. */
  Child toDirectoryChild() {
    return decodeChild(encoding);
  }

  private static Child decodeChild(ByteString encoding) {
    byte[] bytes = encoding.toByteArray();
    TrieNode node = TrieNode.readSummary(bytes, 0);
    return node.entryCount == 0
        ? Child.EMPTY
        : new Child(node, ResultTotals.readTotals(bytes, TrieNode.SUMMARY_BYTES));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ObjectSummary summary && encoding.equals(summary.encoding);
  }

  @Override
  public int hashCode() {
    return encoding.hashCode();
  }
}
