package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Environment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes some of one copy's checkpoint states to its page store, and deletes the versions that no
 * state in memory needs. A state reads the nearest version at or below its height, and the nearest
 * one above. Only written pages can leave the memory.
 */
public final class StateVersions {
  /** A version is due after this much log. Replaying it is most of a restart. */
  static final long DUE_LOG_BYTES = 256 << 10;

  /** Approximates the size of one height's entry, header and index records. */
  private static final int HEIGHT_OVERHEAD_BYTES = 768;

  /** Execution units bound the size of the pages that a batch has changed. */
  private static final long DUE_UNITS = 16 << 20;

  /**
   * A busy state changes the same pages and groups again within this time, and a version writes
   * each once. A replay grows by at most this much of the copy's load. See journal/batch-cost.md.
   */
  private static final long MIN_WRITE_INTERVAL_MS = 4_000;

  /** Fewer bytes do not justify a version or a request on a disk that is short of space. */
  private static final long MIN_RECLAIMABLE_BYTES = 1 << 20;

  private static final long WRITE_RETRY_DELAY_MS = 500;

  /** Lets a worker finish with a state that the copy has just dropped. */
  private static final long DELETION_DELAY_MS = 1_000;

  /** A checkpoint state, with the totals of all heights up to it. */
  private record Candidate(ResultHeader header, ObjectState state, long logBytes, long units) {}

  /** The base state has no {@code header}, because it is the snapshot already. */
  private record Version(ByteString root, @Nullable ResultHeader header) {}

  private final Environment environment;
  private final SnapshotStore snapshots;
  private final TreeMap<Long, Version> versionsByHeight = new TreeMap<>();
  private final Map<Long, Long> leaseEndsMsByHeight = new HashMap<>();
  private @Nullable Candidate newestUnwritten;
  private long logBytes;
  private long units;
  private long writtenLogBytes;
  private long writtenUnits;
  private long stateBytes;
  private long writtenStateBytes;

  /** The retention of the last batch, or 0 before the first. */
  private long retentionMs;

  private long nextWriteMs = Long.MIN_VALUE;
  private long firstFailureMs = Long.MAX_VALUE;
  private boolean writing;

  StateVersions(Environment environment, SnapshotStore snapshots) {
    this.environment = environment;
    this.snapshots = snapshots;
  }

  public void addBaseState(long height, ObjectState state) {
    versionsByHeight.put(height, new Version(state.getRoot(), /* header= */ null));
    stateBytes = state.getByteCount();
    writtenStateBytes = stateBytes;
  }

  public void recordExecuted(OrderEntry entry, ExecutedBatch executed, int batchBytes) {
    logBytes += HEIGHT_OVERHEAD_BYTES + batchBytes;
    units += executed.usedUnits();
    stateBytes = executed.state().getByteCount();
    retentionMs = entry.getLogTimeMs() - executed.horizonMs();
    if (entry.getCheckpoint()) {
      newestUnwritten = new Candidate(executed.header(), executed.state(), logBytes, units);
    }
  }

  /** Returns an estimate of the pages of the newest state that are only in memory. */
  public long getUnwrittenBytes() {
    return Math.min(units - writtenUnits, stateBytes);
  }

  /** Returns whether a write would free memory. */
  public boolean hasUnwrittenCheckpoint() {
    return newestUnwritten != null;
  }

  /** Returns whether further checkpoints can free disk space. */
  boolean hasReclaimableVersion() {
    return versionsByHeight.size() > 1 || hasShrunk();
  }

  /** Returns whether the newest state is much smaller than the newest version. */
  public boolean hasShrunk() {
    return writtenStateBytes - stateBytes >= MIN_RECLAIMABLE_BYTES;
  }

  /**
   * Returns whether a batch can purge more of {@code state} than a few requests leave to expire,
   * and {@code extraBytes}.
   */
  boolean hasExpiredData(ObjectState state, long logTimeMs, long extraBytes) {
    long minBytes = MIN_RECLAIMABLE_BYTES + extraBytes;
    return state.hasPurgeableEntries(logTimeMs - retentionMs, minBytes)
        || (state.getStoredResultBytes() >= minBytes && state.hasPurgeableResult(logTimeMs));
  }

  /** Returns for how long every write of a version has failed, or 0. */
  public long getFailingMs() {
    return firstFailureMs == Long.MAX_VALUE ? 0 : environment.getMonotonicTimeMs() - firstFailureMs;
  }

  /** Returns the height of the newest version, or -1 until the base state is loaded. */
  public long getWrittenHeight() {
    return versionsByHeight.isEmpty() ? -1 : versionsByHeight.lastKey();
  }

  /** Writes the newest checkpoint state if that is due or {@code isForced}. */
  public void writeDueVersion(boolean isForced) {
    if (!writing
        && newestUnwritten instanceof Candidate candidate
        && (isForced || (isDue(candidate) && environment.getMonotonicTimeMs() >= nextWriteMs))) {
      writing = true;
      nextWriteMs = environment.getMonotonicTimeMs() + MIN_WRITE_INTERVAL_MS;
      CopyPages pages = snapshots.getPages();
      deleteUnlistedVersions();
      pages.queueWrite(
          () -> pages.states.writeState(candidate.state),
          _ -> addVersion(candidate),
          () -> environment.schedule(WRITE_RETRY_DELAY_MS, this::allowRetry));
    }
  }

  /** Writes the newest checkpoint state if it is that of {@code height}. */
  public void writeVersionAt(long height) {
    if (newestUnwritten instanceof Candidate candidate && candidate.header.getHeight() == height) {
      writeDueVersion(/* isForced= */ true);
    }
  }

  /** Makes the newest version up to {@code maxHeight} the snapshot. */
  public void advanceSnapshot(long maxHeight) {
    if (versionsByHeight.floorEntry(maxHeight) instanceof Map.Entry<Long, Version> entry
        && entry.getValue().header instanceof ResultHeader header
        && header.getHeight() > snapshots.getCommittedHeight()) {
      Checkpoint checkpoint =
          Checkpoint.newBuilder()
              .setHeight(header.getHeight())
              .setView(header.getView())
              .setOrderHash(header.getOrderHash())
              .setStateRoot(header.getStateRoot())
              .build();
      snapshots.commitSnapshot(checkpoint, header, () -> {});
    }
  }

  /** Keeps the state at {@code height} readable for {@code durationMs}, if it is readable now. */
  public void retainState(long height, long durationMs) {
    leaseEndsMsByHeight.merge(height, environment.getMonotonicTimeMs() + durationMs, Math::max);
  }

  /** Keeps the snapshot, the newest version, and those of the retained and the held states. */
  public void deleteUnusedVersions(Collection<Long> heldHeights) {
    heldHeights.forEach(height -> retainState(height, DELETION_DELAY_MS));
    long nowMs = environment.getMonotonicTimeMs();
    leaseEndsMsByHeight
        .entrySet()
        .removeIf(lease -> lease.getValue() < nowMs && !heldHeights.contains(lease.getKey()));
    if (versionsByHeight.isEmpty() || !snapshots.isDurable()) {
      return;
    }
    List<Long> usedHeights =
        Stream.concat(
                Stream.of(snapshots.getCommittedHeight(), Long.MAX_VALUE),
                leaseEndsMsByHeight.keySet().stream())
            .flatMap(
                height ->
                    Stream.of(
                        versionsByHeight.floorKey(height), versionsByHeight.ceilingKey(height)))
            .filter(Objects::nonNull)
            .toList();
    versionsByHeight.keySet().retainAll(usedHeights);
    deleteUnlistedVersions();
  }

  /** After a reopening, the store can have an unlisted version that the durable snapshot names. */
  private void deleteUnlistedVersions() {
    if (snapshots.isDurable()) {
      snapshots
          .getPages()
          .retainVersions(versionsByHeight.values().stream().map(Version::root).toList());
    }
  }

  /** A failed write is repeated, because only a success resets {@link #getFailingMs}. */
  private boolean isDue(Candidate candidate) {
    return firstFailureMs != Long.MAX_VALUE
        || candidate.logBytes - writtenLogBytes >= DUE_LOG_BYTES
        || candidate.units - writtenUnits >= DUE_UNITS;
  }

  private void allowRetry() {
    firstFailureMs = Math.min(firstFailureMs, environment.getMonotonicTimeMs());
    writing = false;
    nextWriteMs = Long.MIN_VALUE;
  }

  private void addVersion(Candidate candidate) {
    writing = false;
    firstFailureMs = Long.MAX_VALUE;
    writtenLogBytes = candidate.logBytes;
    writtenUnits = candidate.units;
    writtenStateBytes = candidate.state.getByteCount();
    versionsByHeight.put(
        candidate.header.getHeight(), new Version(candidate.state.getRoot(), candidate.header));
    if (candidate.equals(newestUnwritten)) {
      newestUnwritten = null;
    }
  }
}
