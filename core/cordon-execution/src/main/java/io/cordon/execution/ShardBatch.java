package io.cordon.execution;

import io.cordon.execution.DirectoryNode.Child;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.OrderEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A shard's state while a batch executes. It touches only the objects that the batch opens. */
final class ShardBatch {
  /** The horizon, the head of the changes, and a root page. */
  private static final int MAX_OPENING_UNITS = 3 * ExecutionLimits.MAX_ACCESS_UNITS;

  /** {@code recorder} is null if the order entry records no changes. */
  record OpenObject(BatchState state, @Nullable ChangeRecorder recorder) {}

  private final ClusterIdentity cluster;
  private final OrderEntry entry;
  private final ExecutionConfig config;
  private final ObjectSet objects;
  private final ObjectState startState;
  private final TrieReader batchReader;
  private final NavigableMap<Integer, OpenObject> openObjects = new TreeMap<>();
  private final List<EncodedBlock> changeBlocks = new ArrayList<>();
  private OptionalLong retentionMs = OptionalLong.empty();
  private long usedUnits;
  private long usedExtraPurgeUnits;

  /**
   * Drops the objects that {@code entry} does not list. Evidence can carry a state of the layout
   * that the cluster does not have. Such a state has no object, and never changes.
   */
  ShardBatch(ClusterIdentity cluster, ObjectState state, OrderEntry entry, ExecutionConfig config) {
    this.cluster = cluster;
    this.entry = entry;
    this.config = config;
    batchReader = state.reader.withLoadedNodes();
    if (!state.hasLayout(cluster.hasObjectDirectories())) {
      objects = ObjectSet.ofRange(0, 0);
      startState = state;
    } else if (cluster.hasObjectDirectories()) {
      objects = ObjectSet.decodeRanges(entry.getShard(), entry.getObjectRangesList());
      startState =
          new ObjectState(
              Directories.retainObjects(state.reader, state.rootNode, objects), state.reader);
    } else {
      objects = ObjectSet.ofObject(entry.getShard());
      startState = state;
    }
  }

  /** Returns the state before the first request. */
  ObjectState getStartState() {
    return startState;
  }

  /** Returns the start state for reads that join no proof, and whose records the requests reuse. */
  ObjectState getUnrecordedState() {
    return new ObjectState(startState.rootNode, batchReader.withoutRecorder());
  }

  boolean hasObject(int object) {
    return objects.contains(object);
  }

  /** Precedes the first request. A shard without a directory opens its object in every batch. */
  void startRequests(OptionalLong serviceRetentionMs) {
    retentionMs = serviceRetentionMs;
    if (!cluster.hasObjectDirectories() && hasObject(entry.getShard())) {
      openObject(entry.getShard());
    }
  }

  /** Returns the units of the opened objects, without those of their requests. */
  long getUsedUnits() {
    return usedUnits + usedExtraPurgeUnits;
  }

  /** Returns the proof bytes of the directory, of the next request's object and of an idle one. */
  long getReservedUnits() {
    return cluster.hasObjectDirectories() ? Directories.MAX_PROOF_BYTES + 2 * MAX_OPENING_UNITS : 0;
  }

  /** Returns the horizon of the only object, or one that no object's horizon precedes. */
  long getHorizonMs() {
    if (!cluster.hasObjectDirectories() && !openObjects.isEmpty()) {
      return openObjects.firstEntry().getValue().state.getHorizonMs();
    }
    return retentionMs.isEmpty()
        ? entry.getLogTimeMs()
        : Math.max(
            entry.getLogTimeMs() - retentionMs.getAsLong(), ExpiryHorizon.getMinHorizonMs(config));
  }

  List<EncodedBlock> getChangeBlocks() {
    return List.copyOf(changeBlocks);
  }

  OpenObject openObject(int object) {
    if (openObjects.get(object) instanceof OpenObject open) {
      return open;
    }
    BatchState state =
        new BatchState(startState.getObjectState(object), entry.getLogTimeMs(), batchReader);
    usedUnits += state.applyRetention(retentionMs, ExpiryHorizon.getMinHorizonMs(config));
    ChangeRecorder recorder =
        entry.getRecordsChanges()
            ? new ChangeRecorder(state, cluster.getClusterId(), object)
            : null;
    usedUnits += recorder == null ? 0 : recorder.getUsedUnits();
    usedUnits += cluster.hasObjectDirectories() ? TrieNode.PAGE_BYTES : 0;
    OpenObject open = new OpenObject(state, recorder);
    openObjects.put(object, open);
    return open;
  }

  /** Returns the new state. The objects share one limit of purging, and the extra units. */
  ObjectState commitWrites(long extraPurgeUnits) {
    if (cluster.hasObjectDirectories()) {
      openIdleObject();
    }
    NavigableMap<Integer, Child> children = new TreeMap<>();
    long maxPurgeUnits = ExecutionLimits.MAX_PURGE_UNITS;
    for (var open : openObjects.entrySet()) {
      BatchState state = open.getValue().state;
      if (open.getValue().recorder instanceof ChangeRecorder recorder
          && recorder.finishBlock(entry, config.getService(), state.getHorizonMs())
              instanceof EncodedBlock block) {
        changeBlocks.add(block);
      }
      long unusedExtraUnits =
          extraPurgeUnits == 0 ? 0 : Math.max(1, extraPurgeUnits - usedExtraPurgeUnits);
      ObjectState committed = state.commitWrites(unusedExtraUnits, maxPurgeUnits);
      usedExtraPurgeUnits += state.getUsedExtraPurgeUnits();
      maxPurgeUnits -= state.getUsedPurgeUnits();
      if (!cluster.hasObjectDirectories()) {
        return committed;
      }
      children.put(open.getKey(), committed.toDirectoryChild());
    }
    return children.isEmpty() ? startState : startState.replaceObjects(children);
  }

  /**
   * Opens one object that no request names and that has an entry to purge. The height rotates the
   * search, so that objects which keep expiring entries cannot starve another.
   */
  private void openIdleObject() {
    long resultTimeMs = subtractPurgeDelay(entry.getLogTimeMs());
    long serviceTimeMs = Math.min(resultTimeMs, subtractPurgeDelay(getHorizonMs()));
    int object =
        Directories.findMatchingObject(
            startState.reader,
            startState.rootNode,
            child ->
                child.results().minExpiryMs() <= resultTimeMs
                    || child.node().minExpiryMs <= serviceTimeMs,
            openObjects.keySet(),
            (int) entry.getHeight());
    if (object != Directories.NO_OBJECT) {
      openObject(object);
    }
  }

  private static long subtractPurgeDelay(long timeMs) {
    return Math.max(timeMs, Long.MIN_VALUE + BatchState.PURGE_DELAY_MS) - BatchState.PURGE_DELAY_MS;
  }
}
