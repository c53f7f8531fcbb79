package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.proto.Genesis;
import io.cordon.replica.host.InitialStateSource;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An initial state that takes several chunks to transfer. No request of the workload touches it.
 */
final class PreloadedState {
  private static final int ENTRY_COUNT = 1_200;
  private static final int LARGE_ENTRY_COUNT = 7_000;
  private static final int VALUE_BYTES = 1_000;
  private static final ObjectState STATE = buildState(ENTRY_COUNT);
  private static final ObjectState LARGE_STATE = buildState(LARGE_ENTRY_COUNT);

  private PreloadedState() {}

  static ByteString getRoot() {
    return STATE.getRoot();
  }

  static ByteString getLargeRoot() {
    return LARGE_STATE.getRoot();
  }

  static void preloadFirstObject(Genesis.Builder genesis, ByteString root) {
    if (genesis.getShardsCount() == 0) {
      genesis.getObjectsBuilder(0).setInitialStateRoot(root);
    }
  }

  /** Returns a source that has the state of each object whose genesis root is one of these. */
  static InitialStateSource createSource(Genesis genesis) {
    return InitialStateSource.createFromStates(object -> findState(genesis, object));
  }

  static Optional<ObjectState> findState(Genesis genesis, int object) {
    return Stream.of(STATE, LARGE_STATE)
        .filter(state -> state.hasRoot(genesis.getObjects(object).getInitialStateRoot()))
        .findFirst();
  }

  private static ObjectState buildState(int entryCount) {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < entryCount; index++) {
      builder.put(("preloaded-" + index).getBytes(StandardCharsets.UTF_8), new byte[VALUE_BYTES]);
    }
    ObjectState state = builder.buildState();
    Invariants.checkInvariant(state.getChunkCount() > 1, "the preloaded state fits in one chunk");
    return state;
  }
}
