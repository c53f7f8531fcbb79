package io.cordon.testkit.report;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ShardSplit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A split of the management history.
 *
 * @param objects the child's first objects, as in {@code 4-7}
 * @param quorumMs the log time from the split until the child had a quorum, or null
 */
public record Split(long atMs, int parent, int child, String objects, @Nullable Long quorumMs) {
  /** {@code startMs} is the Unix time from which {@code atMs} counts. */
  static List<Split> listSplits(ManagementHistory history, long startMs) {
    return history.getRecords().stream()
        .filter(ManagementRecord::hasShardSplit)
        .map(record -> createSplit(history, record, startMs))
        .toList();
  }

  private static Split createSplit(
      ManagementHistory history, ManagementRecord record, long startMs) {
    ShardSplit split = record.getShardSplit();
    List<ManagementHistory.ViewSpan> views = history.listViewsOfShard(split.getChild());
    return new Split(
        record.getLogTimeMs() - startMs,
        split.getParent(),
        split.getChild(),
        views.isEmpty() ? "" : Views.getObjects(views.getFirst().view()).toString(),
        views.stream()
            .filter(span -> Views.hasQuorum(span.view()))
            .findFirst()
            .map(span -> span.startMs() - record.getLogTimeMs())
            .orElse(null));
  }
}
