package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A service whose limits also count the work that fills its libraries' caches. That work differs
 * between hosts, so a first attempt that exceeds a limit has no result: it only fills the caches
 * for a second attempt, which does the same work on every host.
 */
public interface CachingService extends Service {
  /**
   * Executes like {@link #execute}, but the first attempt continues for a margin beyond the limits.
   * Both attempts use one thread, because a cache can be thread-local.
   *
   * @param prepareRetry receives the first attempt's {@link DiscardedAttemptException} or {@link
   *     LimitExceededException}; it returns true if it has reset {@code context} for a second
   *     attempt
   */
  byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry);

  /**
   * Returns a service that executes each request with empty caches, or nothing if this one cannot.
   * A host rejects a request at a limit only if that execution does, so all hosts agree on a
   * request for which {@code onLimitExceeded} does not run.
   */
  default Optional<Service> createUncachedService(Runnable onLimitExceeded) {
    return Optional.empty();
  }

  /**
   * Ends an execution that exceeds a limit with empty caches. The cause is a {@link
   * StackOverflowError} for the depth limit.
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
