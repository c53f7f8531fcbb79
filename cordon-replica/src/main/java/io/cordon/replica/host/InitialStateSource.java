package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import java.util.Optional;

/** Supplies the height-0 state of objects whose specification has an initial state root. */
@FunctionalInterface
public interface InitialStateSource {
  /** The source of a host that has no preloaded data. */
  InitialStateSource NONE = object -> Optional.empty();

  /**
   * Returns the state, or empty if this host lacks it. It runs off the event loop, possibly for
   * several objects at once. A state that is absent or has another root is fetched from peers.
   */
  Optional<ObjectState> loadState(int object);

  /**
   * Returns the state that operators have restored to {@code root}, or empty if this host lacks it.
   */
  default Optional<ObjectState> loadRestoredState(int object, ByteString root) {
    return Optional.empty();
  }

  /**
   * Returns the size of the state with {@code root} without loading it, or 0 if that is unknown. It
   * runs off the event loop.
   */
  default long getStateBytes(int object, ByteString root) {
    return 0;
  }

  /** Returns whether a state with {@code root} is likely to load. It runs off the event loop. */
  default boolean hasState(int object, ByteString root) {
    return loadRestoredState(object, root)
        .or(() -> loadState(object))
        .filter(state -> state.hasRoot(root))
        .isPresent();
  }
}
