package io.cordon.manager;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.proto.Genesis;
import io.cordon.replica.host.InitialStateSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads initial states from a directory of {@link StateFile}s, against the genesis roots. */
record InitialStateFiles(Path directory, Genesis genesis) implements InitialStateSource {
  private static final Logger LOG = LoggerFactory.getLogger(InitialStateFiles.class);

  @Override
  public Optional<ObjectState> loadState(int object) {
    return loadRestoredState(object, genesis.getObjects(object).getInitialStateRoot());
  }

  @Override
  public boolean hasState(int object, ByteString root) {
    return getStateBytes(object, root) > 0;
  }

  @Override
  public long getStateBytes(int object, ByteString root) {
    return StateFile.readStateBytes(StateFile.getPath(directory, object), root);
  }

  @Override
  public Optional<ObjectState> loadRestoredState(int object, ByteString root) {
    try {
      return Optional.of(StateFile.readState(StateFile.getPath(directory, object), root));
    } catch (IOException e) {
      LOG.atWarn()
          .addKeyValue("object", object)
          .addKeyValue("reason", e.toString())
          .log("no valid initial state file; fetching the state from peers");
      return Optional.empty();
    }
  }
}
