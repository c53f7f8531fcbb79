package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.cluster.proto.RootReport;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.StepDemand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's certified checkpoints, and the heights whose reports are still being collected. */
public final class CheckpointSet {
  /** Allows for a slow log, and bounds the heights that a proof from a join must cover. */
  private static final int MAX_JOINABLE_CHECKPOINTS = 6;

  /** Never empty. It includes recent checkpoints that are no longer listed but valid in a join. */
  public final TreeMap<Long, CertifiedCheckpoint.Builder> certified = new TreeMap<>();

  /** Every checkpoint height above the final one, whether it is certified or not. */
  public final TreeMap<Long, PendingCheckpoint.Builder> pending = new TreeMap<>();

  /** Every checkpoint height from here on is certified or pending. */
  private long contiguousHeight;

  /** Null if the final checkpoint is settled. */
  private @Nullable Long settledHeight;

  public CheckpointSet(GroupRecord record) {
    contiguousHeight = record.getContiguousHeight();
    settledHeight = record.hasSettledHeight() ? record.getSettledHeight() : null;
    record
        .getCheckpointsList()
        .forEach(item -> certified.put(item.getCheckpoint().getHeight(), item.toBuilder()));
    record
        .getPendingCheckpointsList()
        .forEach(item -> pending.put(item.getCheckpoint().getHeight(), item.toBuilder()));
  }

  void addToRecord(GroupRecord.Builder record) {
    record.setContiguousHeight(contiguousHeight);
    if (settledHeight != null) {
      record.setSettledHeight(settledHeight);
    }
    certified.values().forEach(record::addCheckpoints);
    pending.values().forEach(record::addPendingCheckpoints);
  }

  /** Returns the newest final checkpoint of which enough domains have reported a complete copy. */
  public Checkpoint getSettled() {
    Checkpoint last = getFinal();
    return settledHeight != null
            && settledHeight < last.getHeight()
            && certified.get(settledHeight) instanceof CertifiedCheckpoint.Builder settled
        ? settled.getCheckpoint()
        : last;
  }

  /** Returns whether a final checkpoint waits for copies in order to settle. */
  public boolean awaitsCopies() {
    return settledHeight != null;
  }

  /** {@code height} is that of a certified checkpoint, up to the final one. */
  public void setSettledHeight(long height) {
    settledHeight = height < getFinal().getHeight() ? height : null;
  }

  public long getLatestHeight() {
    return certified.lastKey();
  }

  /** Returns the latest height that is certified or has {@code reportCount} reports. */
  public long getLatestReportedHeight(int reportCount) {
    for (var entry : pending.tailMap(getLatestHeight(), false).descendingMap().entrySet()) {
      if (entry.getValue().getReportsCount() >= reportCount) {
        return entry.getKey();
      }
    }
    return getLatestHeight();
  }

  /** Returns the certified height before the latest, which timely replicas have reported. */
  public long getPreviousHeight() {
    return Objects.requireNonNullElse(certified.lowerKey(getLatestHeight()), getLatestHeight());
  }

  /** Returns the newest checkpoint that no member can still dispute. */
  public Checkpoint getFinal() {
    var entry =
        pending.isEmpty() ? certified.lastEntry() : certified.lowerEntry(pending.firstKey());
    return (entry == null ? certified.firstEntry() : entry).getValue().getCheckpoint();
  }

  /** Returns the height from which every certified checkpoint is listed. */
  public long getFirstRecentHeight() {
    long finalHeight = getFinal().getHeight();
    return Objects.requireNonNullElse(certified.lowerKey(finalHeight), finalHeight);
  }

  /** Returns the heights from {@code firstHeight} on that are recent enough for a join. */
  List<Long> listJoinableHeights(long firstHeight) {
    return certified.tailMap(firstHeight, true).descendingKeySet().stream()
        .limit(MAX_JOINABLE_CHECKPOINTS)
        .toList();
  }

  public boolean isCertified(long height, ByteString stateRoot) {
    CertifiedCheckpoint.Builder item = certified.get(height);
    return item != null && item.getCheckpoint().getStateRoot().equals(stateRoot);
  }

  public List<Long> listDisputedHeights() {
    List<Long> heights = new ArrayList<>();
    for (PendingCheckpoint.Builder item : pending.values()) {
      if (item.getDisputeEndMs() != 0) {
        heights.add(item.getCheckpoint().getHeight());
      }
    }
    return heights;
  }

  long getLastUndisputedHeight() {
    for (PendingCheckpoint.Builder item : pending.values()) {
      if (item.getDisputeEndMs() != 0 || item.getUnconfirmed()) {
        return certified.headMap(item.getCheckpoint().getHeight()).lastKey();
      }
    }
    return certified.lastKey();
  }

  /** Returns the root that the replica reported for a pending height, or null. */
  public @Nullable ByteString findReportedRoot(long height, long replicaId) {
    if (pending.get(height) instanceof PendingCheckpoint.Builder item) {
      for (RootReport report : item.getReportsList()) {
        if (report.getReplicaId() == replicaId) {
          return report.getStateRoot();
        }
      }
    }
    return null;
  }

  /**
   * Returns whether a report of a pending height starts at the previous checkpoint, with the root
   * that the replica reported there or, if it reported none, with the certified root.
   */
  public boolean hasValidStart(CheckpointReport report) {
    long startHeight = getStartHeight(report.getHeight());
    return report.getStartHeight() == startHeight
        && (findReportedRoot(startHeight, report.getReplicaId()) instanceof ByteString root
            ? root.equals(report.getStartStateRoot())
            : isCertified(startHeight, report.getStartStateRoot()));
  }

  public void finalizeThrough(long height) {
    Set<Long> heights = pending.headMap(height, true).keySet();
    heights.stream().filter(other -> !certified.containsKey(other)).forEach(this::recordDiscarded);
    heights.clear();
  }

  public void recordDiscarded(long height) {
    contiguousHeight = Math.max(contiguousHeight, height + 1);
  }

  /** Returns the checkpoints that members can report again, each from the one before it. */
  public Collection<CertifiedCheckpoint.Builder> listVoidable() {
    return certified.tailMap(certified.tailMap(contiguousHeight).firstKey(), false).values();
  }

  /** Returns the last checkpoint height below {@code height}, which is above the final one. */
  public long getStartHeight(long height) {
    return Objects.requireNonNullElse(pending.lowerKey(height), getFinal().getHeight());
  }

  /** Returns the checkpoint whose reporters owe a step to {@code height}, or null. */
  public PendingCheckpoint.@Nullable Builder findStepDemand(long height) {
    var entry = pending.ceilingEntry(height);
    return entry != null && entry.getValue().getStepsDemanded() ? entry.getValue() : null;
  }

  void addDisputes(Group.Builder group) {
    pending.values().stream()
        .filter(PendingCheckpoint.Builder::getUnconfirmed)
        .findFirst()
        .ifPresent(item -> group.setFirstUnconfirmedHeight(item.getCheckpoint().getHeight()));
    for (long height : listDisputedHeights()) {
      group.addDisputedHeights(height);
      if (findStepDemand(height) instanceof PendingCheckpoint.Builder item) {
        StepDemand.Builder demand =
            group
                .getStepDemandBuilder()
                .clear()
                .setStartHeight(getStartHeight(height))
                .setEndHeight(height);
        item.getReportsList().stream()
            .filter(report -> report.getStepHeight() != height)
            .forEach(report -> demand.addReplicaIds(report.getReplicaId()));
      }
    }
  }
}
