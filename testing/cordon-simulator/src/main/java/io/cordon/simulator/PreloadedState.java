package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectDirectory;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.proto.Genesis;
import io.cordon.replica.host.InitialStateSource;
import java.nio.charset.StandardCharsets;
import java.util.Map;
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

  /** {@code root} is the root of one of the two states. */
  static void preloadFirstObject(Genesis.Builder genesis, ByteString root) {
    genesis.getObjectsBuilder(0).setInitialStateRoot(root);
    if (genesis.getShardsCount() > 0) {
      genesis
          .getShardsBuilder(0)
          .setInitialStateRoot(findState(genesis.build(), 0).orElseThrow().getRoot());
    }
  }

  /** Returns a source that has the state of each shard whose genesis root is one of these. */
  static InitialStateSource createSource(Genesis genesis) {
    return InitialStateSource.createFromStates(shard -> findState(genesis, shard));
  }

  /** In a genesis that lists shards, only object 0 can have data. */
  static Optional<ObjectState> findState(Genesis genesis, int shard) {
    Optional<ObjectState> objectState =
        Stream.of(STATE, LARGE_STATE)
            .filter(state -> state.hasRoot(genesis.getObjects(shard).getInitialStateRoot()))
            .findFirst();
    return genesis.getShardsCount() == 0
        ? objectState
        : objectState.map(state -> ObjectDirectory.combineStates(Map.of(0, state)));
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
