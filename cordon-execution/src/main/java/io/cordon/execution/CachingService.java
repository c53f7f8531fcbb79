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
   * @throws DiscardedAttemptException if a limit was exceeded; {@code context} must be reset
   */
  byte[] executeFirstAttempt(ServiceContext context, byte[] payload);

  /** Marks the errors with which {@link #execute} reports an exceeded limit. */
  interface LimitViolation {}

  /** Ends a first attempt whose outcome may depend on this host's caches. */
  final class DiscardedAttemptException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
