package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.client.VerifiedState;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.Views;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Builds the operator change that restores lost shards of a running cluster.
 *
 * @param statuses the hosts that answered, by index
 * @param stateDirectory receives the state files that the backup does not have as they are
 * @param discardsMembers whether to restore although copies remain that may have newer data
 */
public record ObjectRestorer(
    VerifiedState state,
    Map<Integer, HostStatus> statuses,
    RestoreSource source,
    Path stateDirectory,
    boolean discardsMembers,
    Consumer<String> progress) {
  /** A shard's state in {@code file}, which has every write up to {@code height}. */
  private record PreparedState(Path file, ByteString root, long height) {}

  /**
   * Returns the unsigned change. {@code objectListener} receives each verified object.
   *
   * @throws IllegalArgumentException if {@code objects} has only some objects of a shard
   */
  public OperatorChange buildChange(List<Integer> objects, Consumer<ObjectBackup> objectListener)
      throws IOException {
    OperatorChange.Builder change =
        OperatorChange.newBuilder().setSequence(state.getGlobalState().getOperatorSequence());
    List<View> views =
        listShards(state.getShardMap(), objects).stream().map(state::getView).toList();
    for (View view : views) {
      checkShardIsLost(view);
    }
    source.prepareObjects(getScratchDirectory());
    for (View view : views) {
      PreparedState prepared =
          view.getObjectRangesCount() == 0
              ? prepareObject(view, objectListener)
              : prepareDirectory(view, objectListener);
      change.addActionsBuilder().setRestoreObject(buildRestore(view, prepared));
    }
    return change.build();
  }

  /**
   * A restore replaces a shard's whole state, so operators must name every object that it affects.
   */
  private static List<Integer> listShards(ShardMap map, List<Integer> objects) {
    List<Integer> shards = objects.stream().map(map::getShardOf).distinct().toList();
    BitSet otherObjects = new BitSet();
    shards.forEach(shard -> otherObjects.or(map.getObjects(shard).toBits()));
    objects.forEach(otherObjects::clear);
    if (!otherObjects.isEmpty()) {
      throw new IllegalArgumentException(
          "a restore replaces every object of a shard, so --object must also name "
              + ObjectSet.ofBits(otherObjects));
    }
    return shards;
  }

  private Path getScratchDirectory() {
    return requireNonNull(stateDirectory.toAbsolutePath().getParent());
  }

  private void checkShardIsLost(View view) throws IOException {
    if (Views.hasQuorum(view)) {
      throw new IOException(NewerCopies.describeShard(view) + " has a quorum, so it is not lost");
    }
    if (!discardsMembers) {
      NewerCopies.checkNoMember(view);
    }
  }

  private PreparedState prepareObject(View view, Consumer<ObjectBackup> objectListener)
      throws IOException {
    int object = view.getShard();
    return source.readObject(
        object,
        getScratchDirectory(),
        restored -> {
          objectListener.accept(restored.backup());
          ObjectState objectState = restored.state();
          checkRestore(view, restored.height(), objectState.getChunkCount());
          Path file = StateFile.getPath(source.getBackups().directory(), object);
          if (!Files.exists(file) || !objectState.hasRoot(restored.backup().root())) {
            file = StateFile.getPath(stateDirectory, object);
            StateFile.writeState(file, objectState);
          }
          return new PreparedState(file, objectState.getRoot(), restored.height());
        });
  }

  /** The objects can be of different heights, and of several shards at the time of the backup. */
  private PreparedState prepareDirectory(View view, Consumer<ObjectBackup> objectListener)
      throws IOException {
    try (StagingDirectory staging = new StagingDirectory(stateDirectory)) {
      SortedMap<Integer, ByteString> rootsByObject = new TreeMap<>();
      long minHeight = Long.MAX_VALUE;
      for (int object : Views.getObjects(view).streamObjects().toArray()) {
        long height =
            source.readObject(
                object,
                staging.getPath(),
                restored -> {
                  objectListener.accept(restored.backup());
                  StateFile.writeState(
                      StateFile.getPath(staging.getPath(), object), restored.state());
                  rootsByObject.put(object, restored.state().getRoot());
                  return restored.height();
                });
        minHeight = Math.min(minHeight, height);
      }
      ShardFile staged = ShardFile.mergeObjects(staging.getPath(), view.getShard(), rootsByObject);
      checkRestore(view, minHeight, staged.chunkCount());
      Path file = stateDirectory.resolve(staged.path().getFileName());
      Files.move(staged.path(), file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncWithParent(file);
      return new PreparedState(file, staged.root(), minHeight);
    }
  }

  private void checkRestore(View view, long height, int chunkCount) throws IOException {
    if (!discardsMembers) {
      NewerCopies.checkNoNewerCopy(state.getRoster(), statuses, view, height);
    }
    RestoreCapacity.checkStateFits(
        state.getRoster(), statuses, view, (long) chunkCount * StateChunk.SPAN_BYTES);
  }

  private RestoreObject buildRestore(View view, PreparedState prepared) {
    long height = state.getHead(view.getShard()).getHeight();
    progress.accept(
        "The restore discards %d later heights. Before submitting, copy %s into %s/ of every host directory."
            .formatted(
                Math.max(0, height - prepared.height()),
                prepared.file(),
                HostDirectory.INITIAL_STATE_DIRECTORY_NAME));
    RestoreObject.Builder restore =
        RestoreObject.newBuilder()
            .setObject(Views.getObjects(view).getFirstObject())
            .setExpectedHeight(height)
            .setStateRoot(prepared.root());
    if (!discardsMembers) {
      restore.setBackupHeight(prepared.height());
    }
    return restore.build();
  }
}
