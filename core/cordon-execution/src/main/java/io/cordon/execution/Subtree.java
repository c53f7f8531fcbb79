package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A node with its position, for traversals. What it loads bypasses the {@link NodeCache}, so a scan
 * of a stored state evicts nothing and holds only its current path.
 */
public final class Subtree {
  /** The record of a subtree's top node, and the nodes of that record's children. */
  public final class Content {
    private final List<TrieNode> children = new ArrayList<>(NodeRecord.MAX_CHILD_COUNT);
    private final byte[] slots = new byte[NodeRecord.MAX_CHILD_COUNT];
    private final NodeRecord nodeRecord;

    private Content() {
      if (node instanceof Page) {
        nodeRecord = NodeRecord.encodePage(readEntries());
      } else {
        Children top = readChildren();
        collectChildren(top.left.node, position.depth + 1, 2 * NodeRecord.TOP_SLOT);
        collectChildren(top.right.node, position.depth + 1, 2 * NodeRecord.TOP_SLOT + 1);
        nodeRecord =
            node instanceof DirectoryNode directory
                ? NodeRecord.encodeDirectoryGroup(slots, children, listResults(top), directory.slot)
                : NodeRecord.encodeGroup(slots, children);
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
      if (descendant instanceof DirectoryNode inner
          && !NodeRecord.startsRecord(inner, DirectoryNode.getDepth(inner.slot))) {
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
      return new Subtree(children.get(index), nodeRecord.getChildPosition(position, index), reader);
    }

    /** Only the top branch of a group is ever evicted. */
    private void collectChildren(TrieNode descendant, int depth, int slot) {
      if (descendant instanceof Branch branch && !NodeRecord.startsRecord(branch, depth)) {
        collectChildren(Objects.requireNonNull(branch.left), depth + 1, 2 * slot);
        collectChildren(Objects.requireNonNull(branch.right), depth + 1, 2 * slot + 1);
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

  /** Tells the node the {@link PageStore#readRecordAt locator} of its new record. */
  public void setLocator(long locator) {
    node.setLocator(locator);
  }

  public Content readContent() {
    return new Content();
  }

  /** The node must be a page. */
  byte[] readEntries() {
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
    return branch.left instanceof TrieNode left && branch.right instanceof TrieNode right
        ? new Children(
            new Subtree(left, position.getChild(/* isRight= */ false), reader),
            new Subtree(right, position.getChild(/* isRight= */ true), reader))
        : readCopy().readChildren();
  }

  private Subtree readCopy() {
    return new Subtree(reader.readCopy(position, getHash()), position, reader);
  }
}
