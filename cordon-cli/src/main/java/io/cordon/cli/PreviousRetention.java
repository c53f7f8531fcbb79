package io.cordon.cli;

import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.Standing;
import java.util.Optional;

/** Tells the log, which runs no service code, what the replaced service version has deleted. */
final class PreviousRetention {
  private PreviousRetention() {}

  /**
   * Adds the active version's retention to a change that sets the service.
   *
   * @param isOptional whether to leave it out if {@code services} lacks the active version, or the
   *     protocol version lacks the field
   */
  static OperatorChange addToChange(
      OperatorChange change, Standing standing, ServiceResolver services, boolean isOptional) {
    if (change.getActionsList().stream().noneMatch(OperatorAction::hasSetService)) {
      return change;
    }
    Optional<Long> activeMs = findRetentionMs(standing.getService(), services);
    if (standing.getProtocolVersion() < Limits.PROTOCOL_VERSION_3) {
      if (!isOptional && mayExceedRetention(change, activeMs.orElse(0L), services)) {
        throw new IllegalArgumentException(
            "set_service has a longer retention, or a version is missing as --service-jar; under protocol version 2, a longer retention revives deleted entries, so apply 'set_protocol_version: 3' first, or use --force");
      }
      return change;
    }
    if (activeMs.isPresent()) {
      return change.toBuilder().setPreviousRetentionMs(activeMs.get()).build();
    }
    if (isOptional) {
      return change;
    }
    throw new IllegalArgumentException(
        "set_service needs the active version as --service-jar, with SHA-256 %s; with --force instead, a longer retention can revive deleted entries"
            .formatted(Digests.formatHex(standing.getService().getJarDigest())));
  }

  private static boolean mayExceedRetention(
      OperatorChange change, long retentionMs, ServiceResolver services) {
    return change.getActionsList().stream()
        .filter(OperatorAction::hasSetService)
        .map(action -> findRetentionMs(action.getSetService(), services))
        .anyMatch(newMs -> newMs.orElse(Long.MAX_VALUE) > retentionMs);
  }

  private static Optional<Long> findRetentionMs(ServiceVersion version, ServiceResolver services) {
    return services
        .findService(version)
        .map(service -> ExpiryHorizon.findRetentionMs(service, version).orElse(0));
  }
}
