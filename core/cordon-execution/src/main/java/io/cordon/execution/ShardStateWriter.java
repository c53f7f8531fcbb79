package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.execution.DirectoryNode.Child;
import io.cordon.protocol.InvalidMessageException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Converts the chunks of objects' states into those of their shard's state. It reads each object
 * once, in order, verifies it against its summary, and holds only the pages of about three chunks.
 * It is for one thread.
 */
public final class ShardStateWriter implements ChunkReader {
  /** A verified chunk of an object, whose span ends at {@code endOffset} of the shard's bytes. */
  private record Part(int object, Child child, long endOffset) {}

  private final NavigableMap<Integer, ObjectSummary> unreadSummaries;
  private final IntFunction<ChunkReader> readersByObject;
  private final ObjectState directory;
  private final Deque<Part> parts = new ArrayDeque<>();
  private ChunkReader objectReader = ChunkReader.createFromState(ObjectState.EMPTY);
  private int objectChunkIndex;
  private long readBytes;
  private int nextIndex;

  /** {@code readersByObject} is called once for each object that has an entry. */
  public ShardStateWriter(
      Map<Integer, ObjectSummary> summariesByObject, IntFunction<ChunkReader> readersByObject) {
    this.readersByObject = readersByObject;
    directory = buildDirectory(summariesByObject);
    unreadSummaries = new TreeMap<>(summariesByObject);
    unreadSummaries.values().removeIf(summary -> summary.getEntryCount() == 0);
  }

  /** Returns the root of a shard that has these objects. Empty ones can be omitted. */
  public static ByteString computeRoot(Map<Integer, ObjectSummary> summariesByObject) {
    return buildDirectory(summariesByObject).getRoot();
  }

  public ByteString getRoot() {
    return directory.getRoot();
  }

  public int getChunkCount() {
    return directory.getChunkCount();
  }

  @Override
  public ByteString readNextChunk() throws IOException {
    long startOffset = (long) nextIndex * StateChunk.SPAN_BYTES;
    parts.removeIf(part -> part.endOffset <= startOffset);
    while (!unreadSummaries.isEmpty() && readBytes < startOffset + StateChunk.SPAN_BYTES) {
      readPart(unreadSummaries.firstKey(), unreadSummaries.firstEntry().getValue());
    }
    NavigableMap<Integer, Child> children = new TreeMap<>();
    for (Part part : parts) {
      children.merge(
          part.object,
          part.child,
          (first, second) ->
              new Child(StateAssembler.mergeNodes(first.node(), second.node()), first.results()));
    }
    return directory.replaceObjects(children).exportChunk(nextIndex++);
  }

  private void readPart(int object, ObjectSummary summary) throws IOException {
    if (objectChunkIndex == 0) {
      objectReader = readersByObject.apply(object);
    }
    ObjectState state;
    try {
      state =
          StateChunk.verifyChunk(summary.getRoot(), objectChunkIndex, objectReader.readNextChunk())
              .partialState;
      if (!state.hasLayout(/* hasDirectory= */ false)
          || !ObjectSummary.summarizeState(state).equals(summary)) {
        throw new InvalidMessageException("it does not match its summary");
      }
    } catch (InvalidMessageException e) {
      throw new IOException("the state of object " + object + " is invalid: " + e.getMessage(), e);
    }
    long remainingBytes = state.getByteCount() - (long) objectChunkIndex * StateChunk.SPAN_BYTES;
    readBytes += Math.min(remainingBytes, StateChunk.SPAN_BYTES);
    parts.addLast(new Part(object, state.toDirectoryChild(), readBytes));
    if (++objectChunkIndex == state.getChunkCount()) {
      objectChunkIndex = 0;
      unreadSummaries.remove(object);
    }
  }

  private static ObjectState buildDirectory(Map<Integer, ObjectSummary> summariesByObject) {
    NavigableMap<Integer, Child> children = new TreeMap<>();
    summariesByObject.forEach(
        (object, summary) -> children.put(object, summary.toDirectoryChild()));
    return ObjectState.EMPTY.replaceObjects(children);
  }
}
