package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Durable versions of one copy's trie, each named by its root hash. It is thread-safe, and reads
 * and writes block. {@link StoredStates} verifies what it reads, so a store need not.
 */
public interface PageStore {
  /** Returns the roots of the versions, the most recently written last. */
  List<ByteString> listRoots();

  /**
   * Returns the record of the node with {@code hash} at {@code position}, from any version.
   *
   * @throws IOException also if no version has it
   */
  NodeRecord readRecord(NodePosition position, ByteString hash) throws IOException;

  /**
   * Reads without a search, from a <em>locator</em>: a number other than 0 that a store has given a
   * record. The record can have moved, so the result can be any other one, or null.
   */
  default @Nullable NodeRecord readRecordAt(long locator) throws IOException {
    return null;
  }

  /** As {@link #readRecordAt}, for the entries of a page, which then need no copy. */
  default byte @Nullable [] readEntriesAt(long locator) throws IOException {
    return null;
  }

  /** Like {@link #readRecord}, but reads the disk even if the store has the record in memory. */
  default NodeRecord readUncachedRecord(NodePosition position, ByteString hash) throws IOException {
    return readRecord(position, hash);
  }

  /**
   * Adds a version atomically, and returns once it is durable. It visits and writes only the
   * records that differ from those of the most recently written version.
   */
  void writeVersion(Subtree root) throws IOException;

  /**
   * Deletes the version if it exists, without blocking. Until the next write it can take space, and
   * a crash can restore it.
   */
  void deleteVersion(ByteString root);

  /**
   * Writes a part of the next version ahead, so that a state need not fit the heap. Until the next
   * {@link #writeVersion} ends or a write fails, it stands in for what the last version has at its
   * position.
   *
   * @param sharesRecords false to use no record of the last version, because that is damaged here
   */
  void stageSubtree(Subtree subtree, boolean sharesRecords) throws IOException;

  void discardStagedSubtrees();
}
