package io.cordon.manager;

import io.cordon.execution.ChunkReader;
import io.cordon.replica.host.InitialStateSource;
import java.nio.file.Path;

/** Supplies initial states from a directory of {@link StateFile}s. */
record InitialStateFiles(Path directory, boolean hasObjectDirectories)
    implements InitialStateSource {
  @Override
  public ChunkReader openState(int shard) {
    return StateFile.createReader(StateFile.getShardPath(directory, shard, hasObjectDirectories));
  }
}
