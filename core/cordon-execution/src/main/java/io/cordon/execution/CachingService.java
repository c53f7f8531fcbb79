package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.util.function.Predicate;

/**
 * A service whose limits also count the work that fills its libraries' caches. Containment version
 * 1 discounts that work, and replays must agree: a first attempt that ends just beyond a limit has
 * no result, and only fills the caches for a second one. Other versions make one attempt.
 */
public interface CachingService extends Service {
  /**
   * Executes like {@link #execute}, but the first attempt continues for a margin beyond the limits.
   * Both attempts use one thread, because a cache can be thread-local. An attempt is also discarded
   * if the process that runs it fails.
   *
   * @param prepareRetry receives the first attempt's {@link DiscardedAttemptException} or {@link
   *     LimitExceededException}; it returns true if it has reset {@code context} for a second
   *     attempt
   */
  byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry);

  /** Returns a view of this service whose calls run in {@code mode}, for {@link LegacyReplay}. */
  default CachingService selectMode(ReplayMode mode) {
    return this;
  }

  /** What the JVM of an earlier release can have done in a call that a replay does not. */
  enum ReplayMode {
    DEFAULT,

    /** Filled caches saved steps. */
    RAISED_STEP_LIMIT,

    /**
     * In release 0.4.0, the hash of a string outside Latin-1 threw except in optimized code. Here
     * it works in the call and in the jar's initializers.
     */
    OPTIMIZED_STRING_HASH,

    /** That hash works in the call, and has thrown in the initializers. */
    OPTIMIZED_CALL_HASH,

    /** That hash has worked in the initializers, and throws in the call. */
    OPTIMIZED_INITIALIZER_HASH,

    /** Under containment version 0, stacks have the frames of release 0.3.0, and not of 0.2.0. */
    RELEASE_0_3_FRAMES;

    public boolean optimizesCallHash() {
      return this == OPTIMIZED_STRING_HASH || this == OPTIMIZED_CALL_HASH;
    }

    public boolean optimizesInitializerHash() {
      return this == OPTIMIZED_STRING_HASH || this == OPTIMIZED_INITIALIZER_HASH;
    }
  }

  /**
   * Ends an attempt that exceeds a limit on every host. The cause is a {@link StackOverflowError}
   * for the depth limit.
   */
  final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LimitExceededException(Error cause) {
      super(cause);
    }
  }

  /** Ends a first attempt whose outcome may depend on this host's caches. */
  final class DiscardedAttemptException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
