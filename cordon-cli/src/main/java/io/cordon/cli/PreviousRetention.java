package io.cordon.cli;

import io.cordon.api.Service;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Standing;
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
      OperatorChange change, Standing standing, ServiceResolver services, boolean isOptional) {
    if (standing.getProtocolVersion() < Limits.PROTOCOL_VERSION_3
        || change.getActionsList().stream().noneMatch(OperatorAction::hasSetService)) {
      return change;
    }
    Optional<Service> active = services.findService(standing.getService());
    if (active.isPresent()) {
      return change.toBuilder()
          .setPreviousRetentionMs(
              ExpiryHorizon.findRetentionMs(active.get(), standing.getService()).orElse(0))
          .build();
    }
    if (isOptional) {
      return change;
    }
    throw new IllegalArgumentException(
        "set_service needs the active version as --service-jar, with SHA-256 %s; with --force instead, a longer retention can revive deleted entries"
            .formatted(Digests.formatHex(standing.getService().getJarDigest())));
  }
}
