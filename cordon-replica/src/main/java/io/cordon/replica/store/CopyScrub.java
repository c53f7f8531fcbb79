package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StateScrubber;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether one copy's pages are damaged. A slow pass verifies them in the background. Any
 * failed read starts a fast pass a little later, which outlasts a transient error, and finds all
 * damage, so that one repair suffices.
 */
final class CopyScrub {
  private static final Logger LOG = LoggerFactory.getLogger(CopyScrub.class);
  private static final long FIRST_PASS_DELAY_MS = 60_000;
  private static final long SLOW_PASS_INTERVAL_MS = 3_600_000;
  private static final long FAST_PASS_DELAY_MS = 1_000;

  /** Beyond this, the whole state counts as damaged. */
  private static final int MAX_DAMAGED_POSITIONS = 1 << 16;

  private final CopyPages pages;
  private final List<StateReadException> failures = new ArrayList<>();
  private List<NodePosition> damagedPositions = List.of();
  private StateScrubber scrubber;
  private long knownFailureCount;
  private long nextPassMs;
  private boolean fast;

  CopyScrub(CopyPages pages, long nowMs) {
    this.pages = pages;
    scrubber = new StateScrubber(pages.states);
    nextPassMs = nowMs + FIRST_PASS_DELAY_MS;
  }

  /** Returns the unreadable subtrees, or none while no fast pass has confirmed any. */
  List<NodePosition> getDamagedPositions() {
    return damagedPositions;
  }

  boolean isFast() {
    return fast;
  }

  long getNextPassMs() {
    return nextPassMs;
  }

  /** Schedules a fast pass if a read has failed. No step may be running. */
  void checkFailedReads(long nowMs) {
    if (!fast && damagedPositions.isEmpty() && pages.getFailedReadCount() > knownFailureCount) {
      fast = true;
      scrubber = new StateScrubber(pages.states);
      nextPassMs = nowMs + FAST_PASS_DELAY_MS;
    }
  }

  /** It runs between the copy's writes, which could otherwise delete the version. */
  StateScrubber.Step runStep(long maxBytes) {
    List<ByteString> roots = pages.store.listRoots();
    return scrubber.verifyNextRecords(
        roots.isEmpty() ? ByteString.EMPTY : roots.getLast(), maxBytes);
  }

  void acceptStep(StateScrubber.Step step, long nowMs) {
    if (fast) {
      failures.addAll(step.failures());
    }
    boolean isExcessive = failures.size() > MAX_DAMAGED_POSITIONS;
    if (!step.isLast() && !isExcessive) {
      return;
    }
    if (fast) {
      knownFailureCount = pages.getFailedReadCount();
    }
    fast = false;
    nextPassMs = failures.isEmpty() ? nowMs + SLOW_PASS_INTERVAL_MS : Long.MAX_VALUE;
    if (!failures.isEmpty()) {
      LOG.atError()
          .addKeyValue("object", pages.object)
          .addKeyValue("record_count", failures.size())
          .addKeyValue("reason", failures.getFirst().getMessage())
          .log("pages are damaged");
      damagedPositions =
          isExcessive
              ? List.of(NodePosition.ROOT)
              : failures.stream().map(StateReadException::getPosition).toList();
      failures.clear();
    }
  }
}
