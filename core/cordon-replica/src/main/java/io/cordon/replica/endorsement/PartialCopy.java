package io.cordon.replica.endorsement;

import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import org.jspecify.annotations.Nullable;

/**
 * An endorser's state at {@code height}. It has the nodes that the executions from {@code
 * baseHeight} on opened or computed.
 *
 * @param byteCount an estimate of their memory
 */
record PartialCopy(long baseHeight, long height, ObjectState state, long byteCount) {
  /** {@code start} is null if the execution began with a self-contained proof. */
  static PartialCopy createAfter(@Nullable PartialCopy start, ExecutedBatch executed) {
    long height = executed.header().getHeight();
    ObjectState state = executed.state();
    return start == null
        ? new PartialCopy(height, height, state, state.subtractMemoryBytes(ObjectState.EMPTY))
        : new PartialCopy(
            start.baseHeight,
            height,
            state,
            start.byteCount + state.subtractMemoryBytes(start.state));
  }
}
