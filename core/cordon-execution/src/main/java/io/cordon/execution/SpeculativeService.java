package io.cordon.execution;

import io.cordon.api.Service;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A service that is cheaper if it learns all calls of a batch before the first. */
public interface SpeculativeService extends Service {
  /**
   * Returns the service that executes this batch. Its results and writes must be those of this
   * service, whatever {@code preview} says.
   */
  Service speculateBatch(Preview preview);

  /** The calls that a batch is likely to make, in their order. */
  record Preview(
      long logTimeMs,
      int objectCount,
      Map<String, String> settings,
      List<Call> calls,
      ValueReader reader) {}

  @SuppressWarnings("ArrayRecordComponent") // Calls are never compared.
  record Call(int object, long callerId, List<String> roles, byte[] payload) {}

  /** Reads the state before the batch. A read costs no units, and is no part of a proof. */
  interface ValueReader {
    /** Returns a shared array, or null if the key is absent or unreadable. */
    byte @Nullable [] findValue(int object, byte[] key);
  }
}
