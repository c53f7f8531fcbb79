package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node with its position, for traversals. What it loads bypasses the {@link NodeCache}, so a scan
 * of a stored state evicts nothing and holds only its current path.
 */
public final class Subtree {
  /** The record of a subtree's top node, and the nodes of that record's children. */
  public final class Content {
    private final List<TrieNode> children = new ArrayList<>();
    private final @Nullable PackedGroup group;
    private final NodeRecord nodeRecord;

    private Content() {
      if (node instanceof Page) {
        group = null;
        nodeRecord = NodeRecord.encodePage(readEntries());
      } else if (node instanceof DirectoryNode directory) {
        group = null;
        byte[] slots = new byte[NodeRecord.MAX_CHILD_COUNT];
        Children top = readChildren();
        collectChildren(top.left.node, 2 * NodeRecord.TOP_SLOT, slots);
        collectChildren(top.right.node, 2 * NodeRecord.TOP_SLOT + 1, slots);
        nodeRecord =
            NodeRecord.encodeDirectoryGroup(slots, children, listResults(top), directory.slot);
      } else {
        group = readGroup();
        nodeRecord = group.encodeRecord();
      }
    }

    /** Returns an earlier record of this store or another, from which this group derives. */
    public @Nullable NodeRecord findOrigin() {
      return group == null ? null : group.getOrigin();
    }

    /** Tells the node the record that the store has written for it, with its locators. */
    public void setWrittenRecord(NodeRecord written) {
      node.setLocator(written.getLocator());
      if (group != null) {
        group.writtenRecord = written;
      }
    }

    private List<ResultTotals> listResults(Children top) {
      List<ResultTotals> results = new ArrayList<>();
      byte[] totals = readTotals();
      collectResults(top.left.node, ResultTotals.readTotals(totals, 0), results);
      collectResults(top.right.node, ResultTotals.readTotals(totals, ResultTotals.BYTES), results);
      return results;
    }

    private void collectResults(
        TrieNode descendant, ResultTotals totals, List<ResultTotals> output) {
      if (descendant instanceof DirectoryNode inner && !inner.startsRecord()) {
        for (boolean isRight : new boolean[] {false, true}) {
          collectResults(
              Objects.requireNonNull(inner.getChild(isRight)),
              inner.getChildResults(isRight),
              output);
        }
      } else {
        output.add(totals);
      }
    }

    public NodeRecord getRecord() {
      return nodeRecord;
    }

    public Subtree getChild(int index) {
      TrieNode child =
          group == null ? children.get(index) : group.getChild(nodeRecord.getSlot(index));
      return new Subtree(child, nodeRecord.getChildPosition(position, index), reader);
    }

    /** Only the top branch of a group is ever evicted. */
    private void collectChildren(TrieNode descendant, int slot, byte[] slots) {
      if (descendant instanceof DirectoryNode inner && !inner.startsRecord()) {
        collectChildren(Objects.requireNonNull(inner.left), 2 * slot, slots);
        collectChildren(Objects.requireNonNull(inner.right), 2 * slot + 1, slots);
      } else {
        slots[children.size()] = (byte) slot;
        children.add(descendant);
      }
    }
  }

  record Children(Subtree left, Subtree right) {
    Subtree getChild(boolean isRight) {
      return isRight ? right : left;
    }
  }

  private static final long MIN_SHORT_LIVED_GROUP_BYTES = 512 << 10;

  final TrieNode node;
  private final NodePosition position;
  private final TrieReader reader;

  Subtree(TrieNode node, NodePosition position, TrieReader reader) {
    this.node = node;
    this.position = position;
    this.reader = reader;
  }

  public NodePosition getPosition() {
    return position;
  }

  public ByteString getHash() {
    return node.getHash();
  }

  public long getByteCount() {
    return node.byteCount;
  }

  /** An empty subtree is never read from a store, so it needs no record. */
  public boolean isEmpty() {
    return node.entryCount == 0;
  }

  public Content readContent() {
    return new Content();
  }

  /**
   * Returns whether writes are likely to replace this node's record soon, because many keys lie
   * below it or it has only stored results.
   */
  public boolean isShortLived() {
    return node instanceof Page page
        ? page.bytes instanceof byte[] entries
            && entries.length > 0
            && !KeyHash.isServiceKey(entries, 0)
        : node.byteCount >= MIN_SHORT_LIVED_GROUP_BYTES;
  }

  public boolean isPage() {
    return node instanceof Page;
  }

  /** Tells a page the {@link PageStore#readRecordAt locator} of its new record. */
  public void setLocator(long locator) {
    node.setLocator(locator);
  }

  /** The node must be a page. The caller must not modify the array. */
  public byte[] readEntries() {
    return ((Page) node).bytes instanceof byte[] bytes ? bytes : readCopy().readEntries();
  }

  /** The node must be a {@link DirectoryNode}. */
  byte[] readTotals() {
    return ((DirectoryNode) node).totals instanceof byte[] totals
        ? totals
        : readCopy().readTotals();
  }

  /** The node must be a branch. */
  Children readChildren() {
    Branch branch = (Branch) node;
    return branch.getChild(/* isRight= */ false) instanceof TrieNode left
            && branch.getChild(/* isRight= */ true) instanceof TrieNode right
        ? new Children(
            new Subtree(left, position.getChild(/* isRight= */ false), reader),
            new Subtree(right, position.getChild(/* isRight= */ true), reader))
        : readCopy().readChildren();
  }

  /** Leaves a branch without a group as it is, because its state may be in memory. */
  private PackedGroup readGroup() {
    Branch branch = (Branch) node;
    if (branch.left instanceof TrieNode left && branch.right instanceof TrieNode right) {
      return PackedGroup.packNodes(branch, left, right);
    }
    return branch.group instanceof PackedGroup group ? group : readCopy().readGroup();
  }

  private Subtree readCopy() {
    return new Subtree(reader.readCopy(position, node), position, reader);
  }
}
