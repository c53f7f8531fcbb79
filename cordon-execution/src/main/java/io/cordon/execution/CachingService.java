package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;

/**
 * A service whose limits also count the work that fills its libraries' caches. That work differs
 * between hosts, so a first attempt that exceeds a limit has no result: it only fills the caches
 * for a second attempt through {@link #execute}, which does the same work on every host.
 */
public interface CachingService extends Service {
  /**
   * Executes like {@link #execute}, but continues for a margin beyond the limits.
   *
   * @throws DiscardedAttemptException if caches may have decided that a limit was exceeded; {@code
   *     context} must be reset
   */
  byte[] executeFirstAttempt(ServiceContext context, byte[] payload);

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
