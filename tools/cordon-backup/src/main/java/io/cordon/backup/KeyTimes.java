package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceEntries;
import io.cordon.execution.StateBuilder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The latest time of each routing key, in bounded memory. */
final class KeyTimes {
  private static final int MAX_RECENT_KEY_COUNT = 1 << 14;

  private final ScratchStore scratch;
  private final Map<ByteString, Long> recentTimesMs = new HashMap<>();
  private ObjectState olderTimes = ObjectState.EMPTY;

  KeyTimes(ScratchStore scratch) {
    this.scratch = scratch;
  }

  /** Returns the key's previous time, or 0. */
  long replaceTime(byte[] routingKey, long timeMs) {
    // A routing key can exceed the limit of a stored key.
    ByteString key = ServiceEntries.HashedEntry.hashKey(routingKey);
    Long previousMs = recentTimesMs.put(key, timeMs);
    if (previousMs == null) {
      previousMs =
          olderTimes
              .findValue(key.toByteArray(), 0)
              .map(value -> ByteBuffer.wrap(value).getLong())
              .orElse(0L);
    }
    if (recentTimesMs.size() == MAX_RECENT_KEY_COUNT) {
      StateBuilder builder = new StateBuilder();
      recentTimesMs.forEach(
          (recentKey, recentMs) ->
              builder.put(
                  recentKey.toByteArray(),
                  ByteBuffer.allocate(Long.BYTES).putLong(recentMs).array()));
      recentTimesMs.clear();
      olderTimes = scratch.limitMemory(builder.addToState(olderTimes));
    }
    return previousMs;
  }
}
