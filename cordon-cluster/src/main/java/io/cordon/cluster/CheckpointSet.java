package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.protocol.proto.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** One object's certified checkpoints, and the heights whose headers are still being collected. */
final class CheckpointSet {
  /** Allows for a slow log, and bounds the heights that a proof from a start header must cover. */
  private static final int MAX_JOINABLE_CHECKPOINTS = 6;

  /** Never empty. It includes recent checkpoints that are no longer listed but valid in a join. */
  final TreeMap<Long, CertifiedCheckpoint.Builder> certified = new TreeMap<>();

  final TreeMap<Long, PendingCheckpoint.Builder> pending = new TreeMap<>();

  CheckpointSet(GroupRecord record) {
    record
        .getCheckpointsList()
        .forEach(item -> certified.put(item.getCheckpoint().getHeight(), item.toBuilder()));
    record
        .getPendingCheckpointsList()
        .forEach(item -> pending.put(item.getCheckpoint().getHeight(), item.toBuilder()));
  }

  long getLatestHeight() {
    return certified.lastKey();
  }

  /** Returns the newest checkpoint that no member can still dispute. */
  Checkpoint getSettled() {
    var entry =
        pending.isEmpty() ? certified.lastEntry() : certified.lowerEntry(pending.firstKey());
    return (entry == null ? certified.firstEntry() : entry).getValue().getCheckpoint();
  }

  /** Returns the height from which every certified checkpoint is listed. */
  long getFirstRecentHeight() {
    long settledHeight = getSettled().getHeight();
    return Objects.requireNonNullElse(certified.lowerKey(settledHeight), settledHeight);
  }

  /** Returns the heights from {@code firstHeight} on that are recent enough for a join. */
  List<Long> listJoinableHeights(long firstHeight) {
    return certified.tailMap(firstHeight, true).descendingKeySet().stream()
        .limit(MAX_JOINABLE_CHECKPOINTS)
        .toList();
  }

  boolean hasDispute() {
    return pending.values().stream().anyMatch(item -> item.getDisputeEndMs() != 0);
  }

  boolean isCertified(long height, ByteString stateRoot) {
    CertifiedCheckpoint.Builder item = certified.get(height);
    return item != null && item.getCheckpoint().getStateRoot().equals(stateRoot);
  }
}
