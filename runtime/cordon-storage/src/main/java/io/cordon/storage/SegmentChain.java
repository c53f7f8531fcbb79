package io.cordon.storage;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The open segments of one store: complete ones, the active one, and at most one empty successor.
 * It is thread-safe. The writer advances it and the compactor does all file creation and removal,
 * so a commit waits for a directory change only if the compactor is a whole segment behind.
 */
final class SegmentChain implements Closeable {
  private final Deque<Segment> completeSegments = new ArrayDeque<>();
  private Segment activeSegment;
  private @Nullable Segment nextSegment;

  SegmentChain(Segment firstSegment) {
    activeSegment = firstSegment;
  }

  synchronized Segment getActiveSegment() {
    return activeSegment;
  }

  /** The lock keeps the segment active, so the compactor cannot remove it during the check. */
  synchronized void checkActiveSegmentAttached() {
    activeSegment.checkAttached();
  }

  synchronized List<Segment> listSegments() {
    List<Segment> segments = new ArrayList<>(completeSegments);
    segments.add(activeSegment);
    if (nextSegment != null) {
      segments.add(nextSegment);
    }
    return segments;
  }

  synchronized boolean hasNextSegment() {
    return nextSegment != null;
  }

  synchronized void setNextSegment(Segment segment) {
    checkInvariant(
        nextSegment == null && segment.getId() == activeSegment.getId() + 1,
        "segment %d cannot follow segment %d",
        segment.getId(),
        activeSegment.getId());
    nextSegment = segment;
  }

  synchronized void activateNextSegment() {
    completeSegments.add(activeSegment);
    activeSegment = requireNonNull(nextSegment);
    nextSegment = null;
  }

  synchronized @Nullable Segment getOldestCompleteSegment() {
    return completeSegments.peekFirst();
  }

  synchronized void removeOldestSegment() {
    completeSegments.removeFirst();
  }

  synchronized long getCompleteBytes() {
    return completeSegments.stream().mapToLong(Segment::getEndOffset).sum();
  }

  synchronized long getLargestSegmentBytes() {
    return completeSegments.stream()
        .mapToLong(Segment::getEndOffset)
        .reduce(activeSegment.getEndOffset(), Math::max);
  }

  @Override
  public synchronized void close() throws IOException {
    for (Segment segment : listSegments()) {
      segment.close();
    }
  }
}
