package io.cordon.client.core;

import com.google.protobuf.ByteString;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.proto.Host;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything nondeterministic that {@link ClientCore} uses. All events and callbacks run one at a
 * time on the client's event loop, and never inside the call that requested them.
 */
public interface ClientEnvironment {
  /** Returns the same estimator on every call. The core reads no wall clock. */
  LogTimeEstimator getLogTimeEstimator();

  long getMonotonicTimeMs();

  RandomGenerator getRandom();

  void schedule(long delayMs, Runnable task);

  /**
   * Runs {@code task} off the event loop, then {@code callback} on it.
   *
   * @param affinity tasks with equal values share cached work, so one thread should run them
   */
  <T> void compute(int affinity, Supplier<T> task, Consumer<T> callback);

  /** Sends an encoded {@code ClientMessage}. It can be lost. */
  void send(int host, Host endpoint, ByteString message);

  /** Returns the newest state that any part of the process has verified, or null. */
  default @Nullable VerifiedState findSharedState() {
    return null;
  }

  /** Receives each state that the core verifies. */
  default void shareState(VerifiedState state) {}

  /** Receives an unexpected exception, after the core has ended the affected request. */
  default void reportFailure(RuntimeException failure) {
    throw failure;
  }
}
