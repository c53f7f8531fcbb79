package io.cordon.backup;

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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Builds the operator change that restores lost objects of a running cluster.
 *
 * @param statuses the hosts that answered, by index
 * @param discardsMembers whether to restore although copies remain that may have newer data
 */
public record ObjectRestorer(
    VerifiedState state,
    Map<Integer, HostStatus> statuses,
    BackupDirectory backups,
    boolean discardsMembers,
    Consumer<String> progress) {
  /** Returns the unsigned change. {@code objectListener} receives each verified object. */
  public OperatorChange buildChange(List<Integer> objects, Consumer<ObjectBackup> objectListener)
      throws IOException {
    OperatorChange.Builder change =
        OperatorChange.newBuilder().setSequence(state.getStanding().getOperatorSequence());
    for (int object : objects) {
      change.addActionsBuilder().setRestoreObject(buildRestore(object, objectListener));
    }
    return change.build();
  }

  private RestoreObject buildRestore(int object, Consumer<ObjectBackup> objectListener)
      throws IOException {
    View view = state.getView(object);
    if (Views.hasQuorum(view)) {
      throw new IOException("object " + object + " has a quorum, so it is not lost");
    }
    if (!discardsMembers) {
      NewerCopies.checkNoMember(view);
    }
    ObjectBackup backup = backups.readObject(object);
    objectListener.accept(backup);
    if (!discardsMembers) {
      NewerCopies.checkNoNewerCopy(state.getRoster(), statuses, object, backup.getHeight());
    }
    long stateBytes = (long) backup.state().getChunkCount() * StateChunk.SPAN_BYTES;
    RestoreCapacity.checkStateFits(state.getRoster(), statuses, view, stateBytes);
    long height = state.getHead(object).getHeight();
    progress.accept(
        "The restore discards %d later heights. Before submitting, copy %s into %s/ of every host directory."
            .formatted(
                Math.max(0, height - backup.getHeight()),
                StateFile.getPath(backups.directory(), object),
                HostDirectory.INITIAL_STATE_DIRECTORY_NAME));
    RestoreObject.Builder restore =
        RestoreObject.newBuilder()
            .setObject(object)
            .setExpectedHeight(height)
            .setStateRoot(backup.state().getRoot());
    if (!discardsMembers) {
      restore.setBackupHeight(backup.getHeight());
    }
    return restore.build();
  }
}
