package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import io.cordon.execution.ChunkReader;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.InvalidMessageException;
import java.io.IOException;
import java.util.Optional;
import java.util.function.IntFunction;

/** Supplies the states that operators have installed: those of height 0, and restored ones. */
@FunctionalInterface
public interface InitialStateSource {
  /** The source of a host that has no preloaded data. */
  InitialStateSource NONE = createFromStates(_ -> Optional.empty());

  /** Returns a source of states that are in memory. */
  static InitialStateSource createFromStates(IntFunction<Optional<ObjectState>> statesByShard) {
    return shard ->
        new ChunkReader() {
          private int nextIndex;

          @Override
          public ByteString readNextChunk() throws IOException {
            return statesByShard
                .apply(shard)
                .orElseThrow(() -> new IOException("shard " + shard + " has no installed state"))
                .exportChunk(nextIndex++);
          }
        };
  }

  /**
   * Returns a reader without blocking. A state that is unreadable or has another root is fetched
   * from peers.
   */
  ChunkReader openState(int shard);

  /** Returns whether the first chunk is one of {@code root}. It runs off the event loop. */
  default boolean hasState(int shard, ByteString root) {
    try {
      StateChunk.verifyChunk(root, /* index= */ 0, openState(shard).readNextChunk());
      return true;
    } catch (IOException | InvalidMessageException _) {
      return false;
    }
  }
}
