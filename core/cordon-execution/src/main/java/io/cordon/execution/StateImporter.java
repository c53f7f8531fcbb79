package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes a state to a store from parts that arrive in any order: chunks, or the replies to {@link
 * #takeMissingPositions}. It keeps only incomplete subtrees in the heap, and takes every subtree
 * that the store's last version has at the same position from there. So a copy that was away
 * fetches what has changed, and a damaged one what is damaged.
 *
 * <p>It is for one thread at a time, and nothing else may write or delete a version of the store
 * meanwhile. After an {@link IOException} or a {@link StateReadException}, which names a further
 * damaged position, the import must start again.
 */
public final class StateImporter {
  /**
   * A smaller group waits for its parent, which saves calls of the store. So does a page of any
   * size: {@link #saveProgress} omits a page without siblings, which must then still be in memory.
   */
  private static final int MIN_STAGED_BYTES = 16 << 10;

  private final StoredStates states;
  private final ByteString root;
  private final TreeSet<NodePosition> damagedPositions;

  /** The roots of the largest subtrees that lack nothing. */
  private final Set<NodePosition> completePositions = new HashSet<>();

  private final Set<NodePosition> takenPositions = new HashSet<>();
  private long takenPageBytes;
  private @Nullable TrieNode rootNode;

  /** The store's subtrees at {@code damagedPositions} are fetched and written again. */
  public StateImporter(
      StoredStates states, ByteString root, Collection<NodePosition> damagedPositions) {
    this.states = states;
    this.root = root;
    this.damagedPositions = new TreeSet<>(damagedPositions);
    states.store.discardStagedSubtrees();
  }

  /** Adds a chunk that was verified against this root, and takes ownership of it. */
  public void addChunk(StateChunk chunk) throws IOException {
    addPart(chunk.partialState);
  }

  /** Adds a result of {@link ObjectState#decodeProof} for this root, and takes ownership of it. */
  public void addPart(ObjectState part) throws IOException {
    checkInvariant(part.hasRoot(root), "the part has another root");
    if (rootNode == null) {
      rootNode = part.rootNode;
    }
    mergeNode(rootNode, part.rootNode, NodePosition.ROOT, openLocalRoot());
  }

  public boolean isComplete() {
    return completePositions.contains(NodePosition.ROOT);
  }

  /**
   * Returns an input of {@link ObjectState#exportSubtrees}: the leftmost subtrees that differ from
   * the local ones, have not arrived, and were not returned before.
   */
  public List<NodePosition> takeMissingPositions(int maxCount) {
    List<NodePosition> positions = new ArrayList<>();
    takenPageBytes = 0;
    collectMissingPositions(rootNode, NodePosition.ROOT, maxCount, positions);
    takenPositions.addAll(positions);
    return positions;
  }

  /**
   * Writes a version that has the complete subtrees, and elsewhere those of the last version. It
   * replaces the store's versions, so an import of any root that follows an interruption fetches
   * only the rest.
   */
  public void saveProgress() throws IOException {
    if (damagedPositions.isEmpty()) {
      TrieNode saved = combineCompleteNodes(rootNode, NodePosition.ROOT, openLocalRoot());
      states.store.writeVersion(new Subtree(saved, NodePosition.ROOT, TrieReader.UNRECORDED));
      states.store.listRoots().reversed().stream().skip(1).forEach(states.store::deleteVersion);
    }
  }

  /** Makes the complete state durable, and opens it. */
  public ObjectState commitState() throws IOException {
    checkInvariant(isComplete(), "the state is incomplete");
    return states.writeState(
        new ObjectState(Objects.requireNonNull(rootNode), TrieReader.UNRECORDED));
  }

  private TrieNode combineCompleteNodes(
      @Nullable TrieNode node, NodePosition position, @Nullable Subtree local) {
    if (node != null && completePositions.contains(position)) {
      return node;
    }
    if (node instanceof Branch branch && branch.isLoaded()) {
      Subtree.Children children = readLocalChildren(branch, local);
      TrieNode combined =
          branch.replaceChildren(
              combineCompleteNodes(
                  branch.left,
                  position.getChild(/* isRight= */ false),
                  children == null ? null : children.left()),
              combineCompleteNodes(
                  branch.right,
                  position.getChild(/* isRight= */ true),
                  children == null ? null : children.right()));
      // A smaller branch would not be canonical, and has no staged subtree.
      if (branch instanceof DirectoryNode
          || !TrieNode.fitsPage(combined.entryCount, combined.byteCount)) {
        return combined;
      }
    }
    return local == null ? Page.EMPTY : local.node;
  }

  private void collectMissingPositions(
      @Nullable TrieNode node, NodePosition position, int maxCount, List<NodePosition> output) {
    if (output.size() == maxCount
        || takenPageBytes > StateChunk.SPAN_BYTES
        || completePositions.contains(position)) {
      return;
    }
    if (node instanceof Branch branch && branch.isLoaded()) {
      collectMissingPositions(
          branch.left, position.getChild(/* isRight= */ false), maxCount, output);
      collectMissingPositions(
          branch.right, position.getChild(/* isRight= */ true), maxCount, output);
    } else if (!takenPositions.contains(position)) {
      takenPageBytes += node instanceof Page ? node.byteCount : 0;
      if (takenPageBytes <= StateChunk.SPAN_BYTES) {
        output.add(position);
      }
    }
  }

  /** Adds the content of {@code part} to {@code node}, and returns whether that is complete. */
  private boolean mergeNode(
      TrieNode node, TrieNode part, NodePosition position, @Nullable Subtree local)
      throws IOException {
    if (completePositions.contains(position)) {
      return true;
    }
    boolean isDamaged = damagedPositions.contains(position);
    if (local != null && local.node.equals(node) && !position.containsAny(damagedPositions)) {
      if (!NodeRecord.startsRecord(node, position.depth)) {
        // The record of the enclosing group lists this branch's descendants.
        node.copyContent(local.node);
      }
    } else if (node.entryCount != 0) {
      if (!part.isLoaded()) {
        return false;
      }
      if (!node.isLoaded()) {
        node.copyContent(part);
        takenPositions.remove(position);
      }
      if (node instanceof Branch branch
          && !mergeChildren(branch, (Branch) part, position, isDamaged ? null : local)) {
        return false;
      }
      if (NodeRecord.startsRecord(node, position.depth)
          && (isDamaged || (node instanceof Branch && node.byteCount >= MIN_STAGED_BYTES))) {
        states.store.stageSubtree(
            new Subtree(node, position, TrieReader.UNRECORDED),
            /* sharesRecords= */ local != null && !isDamaged);
        node.dropContent();
      }
    }
    completePositions.add(position);
    return true;
  }

  private boolean mergeChildren(
      Branch branch, Branch part, NodePosition position, @Nullable Subtree local)
      throws IOException {
    Subtree.Children localChildren = readLocalChildren(branch, local);
    boolean isComplete = true;
    for (boolean isRight : new boolean[] {false, true}) {
      isComplete &=
          mergeNode(
              Objects.requireNonNull(branch.getChild(isRight)),
              Objects.requireNonNull(part.getChild(isRight)),
              position.getChild(isRight),
              localChildren == null ? null : localChildren.getChild(isRight));
    }
    if (isComplete) {
      completePositions.remove(position.getChild(/* isRight= */ false));
      completePositions.remove(position.getChild(/* isRight= */ true));
    }
    return isComplete;
  }

  /** A local state of the other layout has nothing to share. */
  private static Subtree.@Nullable Children readLocalChildren(
      Branch branch, @Nullable Subtree local) {
    return local != null && local.node.getClass() == branch.getClass()
        ? local.readChildren()
        : null;
  }

  private @Nullable Subtree openLocalRoot() {
    List<ByteString> roots = states.store.listRoots();
    return roots.isEmpty() || damagedPositions.contains(NodePosition.ROOT)
        ? null
        : states.openState(roots.getLast()).getRootSubtree();
  }
}
