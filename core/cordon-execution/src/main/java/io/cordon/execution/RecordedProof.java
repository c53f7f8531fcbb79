package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the execution of one height opened, each with the last earlier height that opened
 * or computed it. It is immutable, and encoding it reads no store.
 */
public final class RecordedProof {
  /**
   * A page has {@code entries} and a branch has children only if the execution opened it. An opened
   * {@link DirectoryNode} has its totals as {@code entries}.
   *
   * @param usedHeight 0 if no recorded height used the node
   * @param minUsedHeight the minimum over the opened nodes of the subtree
   */
  @SuppressWarnings("ArrayRecordComponent") // Nodes are never compared.
  record Node(
      TrieNode summary,
      long usedHeight,
      long minUsedHeight,
      byte @Nullable [] entries,
      @Nullable Node left,
      @Nullable Node right) {
    boolean isOpened() {
      return entries != null || left != null;
    }
  }

  private final long height;
  private final long streamStartHeight;
  private final Node root;
  private final long byteCount;

  RecordedProof(long height, long streamStartHeight, Node root) {
    this.height = height;
    this.streamStartHeight = streamStartHeight;
    this.root = root;
    byteCount = countBytes(root);
  }

  public long getHeight() {
    return height;
  }

  /** Returns the memory that the nodes take, which exceeds the size of any encoding. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the base height for a receiver that has executed the heights from the given one. */
  public long selectBaseHeight(long firstExecutedHeight) {
    return Math.clamp(firstExecutedHeight, streamStartHeight, height);
  }

  /**
   * Encodes the nodes that no execution from {@code baseHeight} on has opened or computed, for
   * {@link ObjectState#extendWithProof}. With this proof's height as the base, {@link
   * ObjectState#decodeProof} accepts the result too.
   */
  public ByteString encodeProof(long baseHeight) {
    List<TrieCodec.Item> items = new ArrayList<>();
    collectItems(root, /* isParentKept= */ false, selectBaseHeight(baseHeight), items);
    return TrieCodec.encodeItems(items);
  }

  private static void collectItems(
      @Nullable Node node, boolean isParentKept, long baseHeight, List<TrieCodec.Item> items) {
    if (node == null) {
      return;
    }
    byte marker;
    if (node.summary.entryCount == 0) {
      marker = TrieCodec.EMPTY_MARKER;
    } else if (node.isOpened() ? node.minUsedHeight >= baseHeight : isParentKept) {
      marker = TrieCodec.KEPT_MARKER;
    } else if (node.isOpened()) {
      marker = TrieCodec.getOpenedMarker(node.summary);
    } else {
      marker = TrieCodec.STUB_MARKER;
    }
    boolean isExpanded = marker == TrieCodec.getOpenedMarker(node.summary);
    items.add(new TrieCodec.Item(marker, node.summary, isExpanded ? node.entries : null));
    if (isExpanded) {
      collectItems(node.left, node.usedHeight >= baseHeight, baseHeight, items);
      collectItems(node.right, node.usedHeight >= baseHeight, baseHeight, items);
    }
  }

  private static long countBytes(@Nullable Node node) {
    return node == null
        ? 0
        : TrieNode.MEMORY_BYTES
            + (node.entries == null ? 0 : node.entries.length)
            + countBytes(node.left)
            + countBytes(node.right);
  }
}
