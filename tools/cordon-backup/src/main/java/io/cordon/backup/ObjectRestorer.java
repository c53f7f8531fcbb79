package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.client.VerifiedState;
import io.cordon.execution.StateChunk;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.StateFile;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Builds the operator change that restores lost objects of a running cluster.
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
  /** Returns the unsigned change. {@code objectListener} receives each verified object. */
  public OperatorChange buildChange(List<Integer> objects, Consumer<ObjectBackup> objectListener)
      throws IOException {
    OperatorChange.Builder change =
        OperatorChange.newBuilder().setSequence(state.getGlobalState().getOperatorSequence());
    for (int object : objects) {
      checkObjectIsLost(object);
    }
    source.prepareObjects(getScratchDirectory());
    for (int object : objects) {
      change.addActionsBuilder().setRestoreObject(buildRestore(object, objectListener));
    }
    return change.build();
  }

  private Path getScratchDirectory() {
    return requireNonNull(stateDirectory.toAbsolutePath().getParent());
  }

  private void checkObjectIsLost(int object) throws IOException {
    View view = state.getView(object);
    if (Views.hasQuorum(view)) {
      throw new IOException("object " + object + " has a quorum, so it is not lost");
    }
    if (!discardsMembers) {
      NewerCopies.checkNoMember(view);
    }
  }

  private RestoreObject buildRestore(int object, Consumer<ObjectBackup> objectListener)
      throws IOException {
    return source.readObject(
        object,
        getScratchDirectory(),
        restored -> {
          objectListener.accept(restored.backup());
          return prepareRestore(state.getView(object), restored);
        });
  }

  private RestoreObject prepareRestore(View view, RestoreSource.RestoredObject restored)
      throws IOException {
    int object = view.getShard();
    if (!discardsMembers) {
      NewerCopies.checkNoNewerCopy(state.getRoster(), statuses, object, restored.height());
    }
    long stateBytes = (long) restored.state().getChunkCount() * StateChunk.SPAN_BYTES;
    RestoreCapacity.checkStateFits(state.getRoster(), statuses, view, stateBytes);
    Path stateFile = StateFile.getPath(source.getBackups().directory(), object);
    if (!Files.exists(stateFile) || !restored.state().hasRoot(restored.backup().root())) {
      stateFile = StateFile.getPath(stateDirectory, object);
      StateFile.writeState(stateFile, restored.state());
    }
    long height = state.getHead(object).getHeight();
    progress.accept(
        "The restore discards %d later heights. Before submitting, copy %s into %s/ of every host directory."
            .formatted(
                Math.max(0, height - restored.height()),
                stateFile,
                HostDirectory.INITIAL_STATE_DIRECTORY_NAME));
    RestoreObject.Builder restore =
        RestoreObject.newBuilder()
            .setObject(object)
            .setExpectedHeight(height)
            .setStateRoot(restored.state().getRoot());
    if (!discardsMembers) {
      restore.setBackupHeight(restored.height());
    }
    return restore.build();
  }
}
