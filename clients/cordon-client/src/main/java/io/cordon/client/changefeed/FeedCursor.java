package io.cordon.client.changefeed;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.FeedCursorRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A consumer's position in every object of one cluster. */
public record FeedCursor(ByteString clusterId, List<ObjectCursor> objects) {
  private static final int FORMAT_VERSION = 1;

  public FeedCursor {
    objects = List.copyOf(objects);
  }

  /** Returns the position before each object's first recorded change, whatever data it had then. */
  public static FeedCursor createAtFirstChange(ClusterIdentity cluster) {
    return createAfterTime(cluster, 0);
  }

  /** Returns the position after the past {@code logTimeMs}. The feed needs no earlier block. */
  public static FeedCursor createAfterTime(ClusterIdentity cluster, long logTimeMs) {
    return new FeedCursor(
        cluster.getClusterId(),
        Collections.nCopies(
            cluster.getObjectCount(),
            new ObjectCursor(0, ByteString.EMPTY, Math.max(0, logTimeMs))));
  }

  /**
   * As {@link #createAtFirstChange}, but the feed fails with {@link FeedException.Reason#DIVERGED}
   * if an object had data before, from an import, a restore or an earlier release.
   */
  public static FeedCursor createAtEmptyState(ClusterIdentity cluster) {
    ByteString clusterId = cluster.getClusterId();
    return new FeedCursor(
        clusterId,
        IntStream.range(0, cluster.getObjectCount())
            .mapToObj(object -> ChangeChains.createOrigin(clusterId, object, ByteString.EMPTY))
            .map(ObjectCursor::fromHead)
            .toList());
  }

  public static FeedCursor fromRecord(FeedCursorRecord record) throws InvalidMessageException {
    if (record.getFormatVersion() != FORMAT_VERSION) {
      throw new InvalidMessageException(
          "cursor has format_version %d, expected %d", record.getFormatVersion(), FORMAT_VERSION);
    }
    if (record.getObjectsList().stream()
        .anyMatch(
            item ->
                item.getSequence() < 0 || (item.getSequence() > 0 && item.getDigest().isEmpty()))) {
      throw new InvalidMessageException(
          "cursor has a sequence of 2^63 or more, or one without a digest");
    }
    return new FeedCursor(
        record.getClusterId(),
        record.getObjectsList().stream()
            .map(
                item ->
                    new ObjectCursor(item.getSequence(), item.getDigest(), item.getWatermarkMs()))
            .toList());
  }

  public FeedCursorRecord toRecord() {
    FeedCursorRecord.Builder record =
        FeedCursorRecord.newBuilder().setFormatVersion(FORMAT_VERSION).setClusterId(clusterId);
    for (ObjectCursor cursor : objects) {
      record
          .addObjectsBuilder()
          .setSequence(cursor.sequence())
          .setDigest(cursor.digest())
          .setWatermarkMs(cursor.watermarkMs());
    }
    return record.build();
  }

  public FeedCursor withObject(int object, ObjectCursor cursor) {
    List<ObjectCursor> updated = new ArrayList<>(objects);
    updated.set(object, cursor);
    return new FeedCursor(clusterId, updated);
  }

  /** Returns the log time up to which the changes of every object have been consumed, or 0. */
  public long getWatermarkMs() {
    return objects.stream().mapToLong(ObjectCursor::watermarkMs).min().orElse(0);
  }

  public void checkCluster(ClusterIdentity cluster) throws FeedException {
    if (!clusterId.equals(cluster.getClusterId()) || objects.size() != cluster.getObjectCount()) {
      throw new FeedException(
          FeedException.Reason.FOREIGN_CURSOR,
          "the cursor is of cluster %s with %d objects, expected %s with %d; a restored cluster needs a new cursor"
              .formatted(
                  Digests.formatHex(clusterId),
                  objects.size(),
                  Digests.formatHex(cluster.getClusterId()),
                  cluster.getObjectCount()));
    }
  }
}
