package io.cordon.operations.change;

import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells the log, which runs no service code, what the replaced service version has deleted. */
final class PreviousRetention {
  private PreviousRetention() {}

  /**
   * Adds the active version's retention to a change that sets the service.
   *
   * @param statedMs the retention according to operators, for a version that {@code services} lacks
   */
  static OperatorChange addToChange(
      OperatorChange change,
      GlobalState globalState,
      ServiceResolver services,
      @Nullable Long statedMs) {
    if (change.getActionsList().stream().noneMatch(OperatorAction::hasSetService)) {
      return change;
    }
    Long activeMs = findRetentionMs(globalState.getService(), services).orElse(statedMs);
    if (activeMs == null) {
      throw new IllegalArgumentException(
          "set_service needs the active version as --service-jar, with SHA-256 %s; if that jar is lost, state its retention with --previous-retention-ms"
              .formatted(Digests.formatHex(globalState.getService().getJarDigest())));
    }
    if (statedMs != null && !statedMs.equals(activeMs)) {
      throw new IllegalArgumentException(
          "--previous-retention-ms is %d, but the active version has %d"
              .formatted(statedMs, activeMs));
    }
    if (activeMs < 0) {
      throw new IllegalArgumentException(
          "--previous-retention-ms is " + activeMs + ", expected at least 0");
    }
    return change.toBuilder().setPreviousRetentionMs(activeMs).build();
  }

  private static Optional<Long> findRetentionMs(ServiceVersion version, ServiceResolver services) {
    return services
        .findService(version)
        .map(service -> ExpiryHorizon.findRetentionMs(service, version).orElse(0));
  }
}
