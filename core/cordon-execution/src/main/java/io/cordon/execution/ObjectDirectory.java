package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.execution.DirectoryNode.Child;
import io.cordon.protocol.InvalidMessageException;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The objects that have an entry in a shard's state, each with the summary that its root proves.
 */
public final class ObjectDirectory {
  /** Exceeds every result of {@link ObjectState#exportDirectory}. */
  public static final int MAX_ENCODED_BYTES = Directories.MAX_PROOF_BYTES;

  private final SortedMap<Integer, ObjectSummary> summaries = new TreeMap<>();

  private ObjectDirectory() {}

  /** Verifies an untrusted result of {@link ObjectState#exportDirectory}. */
  public static ObjectDirectory verifyDirectory(ByteString shardRoot, ByteString encoding)
      throws InvalidMessageException {
    if (encoding.size() > MAX_ENCODED_BYTES) {
      throw new InvalidMessageException(
          "directory has %d bytes, limit %d", encoding.size(), MAX_ENCODED_BYTES);
    }
    ObjectState state = ObjectState.decodeProof(shardRoot, encoding);
    if (!state.hasLayout(/* hasDirectory= */ true)) {
      throw new InvalidMessageException("the state is one object's, and has no directory");
    }
    ObjectDirectory directory = new ObjectDirectory();
    directory.addObjects(DirectoryNode.ROOT_SLOT, new Child(state.rootNode, ResultTotals.NONE));
    return directory;
  }

  /** Returns the state of a shard whose objects have these states, which must be in memory. */
  public static ObjectState combineStates(Map<Integer, ObjectState> statesByObject) {
    NavigableMap<Integer, Child> children = new TreeMap<>();
    statesByObject.forEach(
        (object, state) -> {
          checkInvariant(state.reader.store == null, "the state of object %d is stored", object);
          children.put(object, state.toDirectoryChild());
        });
    return ObjectState.EMPTY.replaceObjects(children);
  }

  /** Omits the empty objects. */
  public SortedMap<Integer, ObjectSummary> getSummaries() {
    return Collections.unmodifiableSortedMap(summaries);
  }

  /** Returns the root of {@link ObjectState#EMPTY} for an object without an entry. */
  public ByteString getObjectRoot(int object) {
    return summaries.get(object) instanceof ObjectSummary summary
        ? summary.getRoot()
        : ObjectState.EMPTY.getRoot();
  }

  private void addObjects(int slot, Child child) throws InvalidMessageException {
    if (child.node() instanceof DirectoryNode directory) {
      if (!directory.isLoaded()) {
        throw new InvalidMessageException("directory omits slot %d", slot);
      }
      addObjects(2 * slot, directory.openChild(TrieReader.UNRECORDED, /* isRight= */ false));
      addObjects(2 * slot + 1, directory.openChild(TrieReader.UNRECORDED, /* isRight= */ true));
    } else if (child.node().entryCount != 0) {
      summaries.put(slot - DirectoryNode.FIRST_OBJECT_SLOT, new ObjectSummary(child));
    }
  }
}
