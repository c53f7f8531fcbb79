package io.cordon.api;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A deterministic state machine that Cordon replicates, found with {@link java.util.ServiceLoader}.
 *
 * <p>An implementation is stateless: one instance serves every object of a host, from several
 * threads, and re-executes requests when evidence is verified. Its result and its writes must
 * depend only on the payload and on what the {@link ServiceContext} returns. A replica that
 * computes anything else signs a result that is provably wrong, and its domain is excluded.
 */
public interface Service {
  /** Returns the name by which the genesis file selects this service. */
  String getName();

  /**
   * Executes one authenticated request and returns the result payload.
   *
   * <p>The payload is untrusted. A denial is an ordinary result. If this method throws, its writes
   * are discarded and the client receives a certified rejection.
   */
  byte[] execute(ServiceContext context, byte[] payload);

  /**
   * Checks the service's settings before a genesis file is written.
   *
   * @throws IllegalArgumentException naming the setting that is unknown or invalid
   */
  default void validateSettings(Map<String, String> settings) {}

  /**
   * Returns the roles that operators can grant besides the built-in ones, for {@link
   * ServiceContext#hasRole}. There are at most 64, and each matches {@code [a-z][a-z0-9_-]{0,31}}.
   */
  default Set<String> getRoles() {
    return Set.of();
  }

  /**
   * Returns how long entries stay visible after the expiry time that they were stored with. The
   * value in force applies to every entry that is not deleted yet, whenever it was written. Like
   * {@link #execute}, it must be deterministic.
   */
  default OptionalLong getRetentionMs(Map<String, String> settings) {
    return OptionalLong.empty();
  }

  /**
   * Numbers the rules of a service on the managers' class path. Any change of a result or a write
   * needs a new revision.
   */
  default int getRevision() {
    return 0;
  }

  /**
   * Returns the rules of this or an earlier revision, with which evidence of that revision is
   * re-executed.
   */
  default Optional<Service> findRevision(int revision) {
    return revision == getRevision() ? Optional.of(this) : Optional.empty();
  }
}
