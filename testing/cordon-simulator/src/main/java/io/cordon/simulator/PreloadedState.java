package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.proto.Genesis;
import io.cordon.replica.host.InitialStateSource;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * An initial state that takes several chunks to transfer. No request of the workload touches it.
 */
final class PreloadedState {
  private static final int ENTRY_COUNT = 1_200;
  private static final int VALUE_BYTES = 1_000;
  private static final ObjectState STATE = buildState();

  private PreloadedState() {}

  static ByteString getRoot() {
    return STATE.getRoot();
  }

  /** Returns a source that has the state of each object whose genesis root is {@link #getRoot}. */
  static InitialStateSource createSource(Genesis genesis) {
    return InitialStateSource.createFromStates(
        object ->
            Optional.of(STATE)
                .filter(state -> state.hasRoot(genesis.getObjects(object).getInitialStateRoot())));
  }

  private static ObjectState buildState() {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < ENTRY_COUNT; index++) {
      builder.put(("preloaded-" + index).getBytes(StandardCharsets.UTF_8), new byte[VALUE_BYTES]);
    }
    ObjectState state = builder.buildState();
    Invariants.checkInvariant(state.getChunkCount() > 1, "the preloaded state fits in one chunk");
    return state;
  }
}
