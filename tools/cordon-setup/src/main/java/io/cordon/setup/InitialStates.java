package io.cordon.setup;

import io.cordon.cluster.state.Placement;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.StateFile;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Installs the data with which the shards of a new cluster start. */
public final class InitialStates {
  /** Writes the state file of one shard. */
  public interface StateWriter {
    void writeState(int shard, Path file) throws IOException;
  }

  private InitialStates() {}

  /**
   * Gives each initial member and learner its shard's state. The hosts' copies are hard links to
   * one file.
   */
  public static void writeInitialStates(ClusterDirectory directory, StateWriter writer)
      throws IOException {
    Genesis genesis = directory.readGenesis();
    Placement placement;
    try {
      placement = Placement.createPlacement(genesis);
    } catch (InvalidMessageException e) {
      throw new IllegalStateException("a validated genesis has no placement", e);
    }
    for (View view : placement.getInitialViews()) {
      Path firstFile = null;
      for (Member member : placement.listInitialHolders(view.getShard())) {
        Path hostDirectory =
            directory.getHostDirectory(
                genesis.getMembership().getHosts(member.getHost()).getName());
        Path stateDirectory =
            DurableFiles.createDirectories(
                hostDirectory.resolve(HostDirectory.INITIAL_STATE_DIRECTORY_NAME),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path file =
            StateFile.getShardPath(stateDirectory, view.getShard(), genesis.getShardsCount() > 0);
        if (firstFile == null) {
          writer.writeState(view.getShard(), file);
          firstFile = file;
        } else {
          Files.createLink(file, firstFile);
        }
        DurableFiles.syncWithParent(file);
      }
    }
  }
}
