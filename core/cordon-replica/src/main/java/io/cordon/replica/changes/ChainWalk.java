package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.PrecedingBlock;
import io.cordon.replica.execution.ExecutionPipeline;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the passes over one object's chain, each from its head backwards. The first pass
 * establishes that the host has the chain. Later ones are audits, which find damage.
 */
final class ChainWalk {
  /** The next block to check. */
  record Position(long sequence, ByteString digest, long timeMs) {}

  final int object;
  final ExecutionPipeline execution;
  final long startTimeMs;

  /** The hosts that have supplied blocks of this chain. */
  final Set<Integer> sourceHosts = new TreeSet<>();

  /** Null between two passes. */
  @Nullable Position position;

  /** Non-null while the host lacks the block at the position. */
  @Nullable BlockSearch search;

  /** Non-null while the chain is checked and has a gap. */
  @Nullable GapAudit audit;

  /** Whether a host has not denied a gap since the searches last started at the newest one. */
  boolean hasUndecidedGap;

  /** The block that no host has supplied and that is searched or was searched last, or null. */
  @Nullable Position gap;

  /** By sequence, the blocks that passes have skipped. */
  final TreeMap<Long, Position> gapsBySequence = new TreeMap<>();

  /** By sequence, the hosts that had not denied a gap when it was skipped, and have not since. */
  final Map<Long, Set<Integer>> gapSourcesBySequence = new TreeMap<>();

  /** Non-null while the pass continues before this block, which no host has supplied. */
  @Nullable Position skippedGap;

  /** The pass has found every block between this one and the position. */
  Position segmentStart = new Position(0, ByteString.EMPTY, 0);

  /**
   * By sequence, the blocks that the head, the blocks on the paths to gaps, or f + 1 domains name.
   */
  final TreeMap<Long, Position> linkTargets = new TreeMap<>();

  /** Whether a pass has ended, and the host has lacked no block but the gaps since. */
  boolean checked;

  boolean reading;
  int readCount;
  long nextReadMs = Long.MIN_VALUE;

  ChainWalk(int object, ExecutionPipeline execution, long startTimeMs) {
    this.object = object;
    this.execution = execution;
    this.startTimeMs = startTimeMs;
  }

  boolean isComplete() {
    return checked && gap == null;
  }

  /** Lists a host once for each gap that it may be able to fill. */
  Stream<Integer> streamGapSources() {
    return gapsBySequence.keySet().stream()
        .flatMap(sequence -> gapSourcesBySequence.getOrDefault(sequence, Set.of()).stream());
  }

  /** Returns the position of the last block of {@code head}. */
  Position startPass(ChangeHead head) {
    linkTargets.clear();
    for (int level = 0; level < head.getDigestsCount(); level++) {
      long sequence = head.getSequence() - head.getSequence() % ChangeChains.getDistance(level);
      linkTargets.put(
          sequence, new Position(sequence, head.getDigests(level), head.getLogTimesMs(level)));
    }
    segmentStart = getHeadPosition(head);
    return segmentStart;
  }

  static Position getHeadPosition(ChangeHead head) {
    return new Position(head.getSequence(), head.getDigests(0), head.getLogTimesMs(0));
  }

  /** Returns the nearest block before {@code skipped} that a link names, or the chain's origin. */
  Position findTargetBefore(Position skipped) {
    Map.Entry<Long, Position> target = linkTargets.lowerEntry(skipped.sequence);
    return target == null ? new Position(0, skipped.digest, 0) : target.getValue();
  }

  /** Moves to the nearest gap before {@code sequence}, and returns whether there is one. */
  boolean tryMoveToOlderGap(long sequence) {
    Long olderSequence = gapsBySequence.lowerKey(sequence);
    if (olderSequence == null || !(gapsBySequence.get(olderSequence) instanceof Position older)) {
      return false;
    }
    skippedGap = skippedGap == null ? gap : skippedGap;
    position = older;
    segmentStart = older;
    search = null;
    return true;
  }

  void moveToNewestGap() {
    position = skippedGap == null ? gap : skippedGap;
    segmentStart = Objects.requireNonNull(position);
    skippedGap = null;
    search = null;
    hasUndecidedGap = false;
  }

  void addLinkTarget(PrecedingBlock block) {
    linkTargets.put(
        block.getSequence(),
        new Position(block.getSequence(), block.getDigest(), block.getLogTimeMs()));
  }

  void addLinkTargets(ChangeBlock block) {
    for (int level = 1; level < block.getPreviousDigestsCount(); level++) {
      Position target = getLinkTarget(block, level);
      linkTargets.put(target.sequence, target);
    }
  }

  static Position getLinkTarget(ChangeBlock block, int level) {
    return new Position(
        block.getSequence() - ChangeChains.getDistance(level),
        block.getPreviousDigests(level),
        block.getLogTimeMs() - block.getPreviousAgesMs(level));
  }

  ChangePath createPath(Position first, long afterSequence, long afterTimeMs) {
    return ChangePath.newBuilder()
        .setObject(object)
        .setSequence(first.sequence)
        .setDigest(first.digest)
        .setAfterSequence(Math.max(0, afterSequence))
        .setAfterTimeMs(afterTimeMs)
        .build();
  }
}
