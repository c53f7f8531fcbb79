package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StateScrubber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether one copy's pages are damaged. A slow pass verifies them in the background. Any
 * failed read starts a fast pass a little later, which outlasts a transient error, and finds all
 * damage, so that one repair suffices. The error can still end, so a damaged copy probes its first
 * damaged position periodically, and gets another fast pass once that is readable.
 */
final class CopyScrub {
  private static final Logger LOG = LoggerFactory.getLogger(CopyScrub.class);
  private static final long FIRST_PASS_DELAY_MS = 60_000;
  private static final long SLOW_PASS_INTERVAL_MS = 3_600_000;
  private static final long FAST_PASS_DELAY_MS = 1_000;
  private static final long PROBE_INTERVAL_MS = 2_000;

  /** Beyond this, the whole state counts as damaged. */
  private static final int MAX_DAMAGED_POSITIONS = 1 << 16;

  private enum Pass {
    /** It takes 17 hours for 32 GB, and about 400 reads a second. */
    SLOW(256 << 10),
    FAST(4 << 20),
    /** A single step, which reads one page. */
    PROBE(1);

    private final long stepBytes;

    Pass(long stepBytes) {
      this.stepBytes = stepBytes;
    }
  }

  private final CopyPages pages;
  private final List<StateReadException> failures = new ArrayList<>();
  private List<NodePosition> damagedPositions = List.of();
  private NodePosition probedPosition = NodePosition.ROOT;
  private StateScrubber scrubber;
  private long knownFailureCount;
  private long nextPassMs;
  private Pass pass = Pass.SLOW;

  CopyScrub(CopyPages pages, long nowMs) {
    this.pages = pages;
    scrubber = new StateScrubber(pages.states);
    nextPassMs = nowMs + FIRST_PASS_DELAY_MS;
  }

  /** Returns the subtrees that the last fast pass could not read. */
  List<NodePosition> getDamagedPositions() {
    return damagedPositions;
  }

  boolean isUrgent() {
    return pass != Pass.SLOW;
  }

  long getNextPassMs() {
    return nextPassMs;
  }

  /** Schedules a fast pass if a read has failed. No step may be running. */
  void checkFailedReads(long nowMs) {
    if (pass == Pass.SLOW && pages.getFailedReadCount() > knownFailureCount) {
      schedulePass(Pass.FAST, nowMs + FAST_PASS_DELAY_MS);
    }
  }

  /** It runs between the copy's writes, which could otherwise delete the version. */
  StateScrubber.Step runStep() {
    if (pages.store.findLostFile() instanceof IOException loss) {
      return new StateScrubber.Step(
          /* byteCount= */ 0,
          List.of(new StateReadException(NodePosition.ROOT, loss)),
          /* isLast= */ true);
    }
    List<ByteString> roots = pages.store.listRoots();
    return scrubber.verifyNextRecords(
        roots.isEmpty() ? ByteString.EMPTY : roots.getLast(), pass.stepBytes);
  }

  void acceptStep(StateScrubber.Step step, long nowMs) {
    switch (pass) {
      case SLOW -> {
        if (step.isLast()) {
          schedulePass(Pass.SLOW, nowMs + SLOW_PASS_INTERVAL_MS);
        }
      }
      case FAST -> {
        failures.addAll(step.failures());
        if (step.isLast() || failures.size() > MAX_DAMAGED_POSITIONS) {
          finishFastPass(nowMs);
        }
      }
      case PROBE -> {
        if (step.failures().isEmpty()) {
          schedulePass(Pass.FAST, nowMs);
        } else {
          schedulePass(Pass.PROBE, nowMs + PROBE_INTERVAL_MS);
        }
      }
    }
  }

  private void finishFastPass(long nowMs) {
    knownFailureCount = pages.getFailedReadCount();
    if (failures.isEmpty()) {
      if (!damagedPositions.isEmpty()) {
        LOG.atInfo().addKeyValue("shard", pages.shard).log("pages are readable again");
      }
      damagedPositions = List.of();
      schedulePass(Pass.SLOW, nowMs + SLOW_PASS_INTERVAL_MS);
      return;
    }
    LOG.atError()
        .addKeyValue("shard", pages.shard)
        .addKeyValue("record_count", failures.size())
        .addKeyValue("reason", failures.getFirst().getMessage())
        .log("pages are damaged");
    probedPosition = failures.getFirst().getPosition();
    damagedPositions =
        failures.size() > MAX_DAMAGED_POSITIONS
            ? List.of(NodePosition.ROOT)
            : failures.stream().map(StateReadException::getPosition).toList();
    failures.clear();
    schedulePass(Pass.PROBE, nowMs + PROBE_INTERVAL_MS);
  }

  private void schedulePass(Pass next, long startMs) {
    pass = next;
    nextPassMs = startMs;
    scrubber =
        new StateScrubber(pages.states, next == Pass.PROBE ? probedPosition : NodePosition.ROOT);
  }
}
