package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.replica.execution.ExecutionPipeline;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the passes over one copy's chain, each from its head backwards. The first pass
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

  /** The last block that no host has supplied, or null. */
  @Nullable Position gap;

  /** Whether a pass has ended, and the host has lacked no block but the gap since. */
  boolean checked;

  boolean reading;
  int readCount;
  long nextReadMs = Long.MIN_VALUE;

  ChainWalk(int object, ExecutionPipeline execution, long startTimeMs) {
    this.object = object;
    this.execution = execution;
    this.startTimeMs = startTimeMs;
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
