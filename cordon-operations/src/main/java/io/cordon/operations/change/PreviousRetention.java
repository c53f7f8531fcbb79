package io.cordon.operations.change;

import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.Optional;

/** Tells the log, which runs no service code, what the replaced service version has deleted. */
final class PreviousRetention {
  private PreviousRetention() {}

  /**
   * Adds the active version's retention to a change that sets the service.
   *
   * @param isOptional whether to leave it out if {@code services} lacks the active version
   */
  static OperatorChange addToChange(
      OperatorChange change,
      GlobalState globalState,
      ServiceResolver services,
      boolean isOptional) {
    if (change.getActionsList().stream().noneMatch(OperatorAction::hasSetService)) {
      return change;
    }
    Optional<Long> activeMs = findRetentionMs(globalState.getService(), services);
    if (activeMs.isPresent()) {
      return change.toBuilder().setPreviousRetentionMs(activeMs.get()).build();
    }
    if (isOptional) {
      return change;
    }
    throw new IllegalArgumentException(
        "set_service needs the active version as --service-jar, with SHA-256 %s; with --force instead, a longer retention can revive deleted entries"
            .formatted(Digests.formatHex(globalState.getService().getJarDigest())));
  }

  private static Optional<Long> findRetentionMs(ServiceVersion version, ServiceResolver services) {
    return services
        .findService(version)
        .map(service -> ExpiryHorizon.findRetentionMs(service, version).orElse(0));
  }
}
