package io.cordon.evidence;

import io.cordon.api.Service;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.CachingService;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.WrongExecution;
import java.util.Optional;

/**
 * Rules out that a service's caches explain a wrong execution. Accusers and corroborators run it.
 * Verifiers of a record do not, because the records of earlier releases must stay valid.
 */
final class CacheCheck {
  private final BatchExecutor executor;
  private final ServiceResolver resolver;
  private boolean limitExceeded;

  CacheCheck(BatchExecutor executor, ServiceResolver resolver) {
    this.executor = executor;
    this.resolver = resolver;
  }

  /**
   * It loads the service for each request, so {@code evidence} must have passed every other check.
   */
  void verifyWithEmptyCaches(Evidence evidence, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    if (!evidence.hasWrongExecution() || !usesCaches(evidence.getWrongExecution())) {
      return;
    }
    ServiceResolver uncached =
        version -> findUncachedService(version).or(() -> resolver.findService(version));
    try {
      EvidenceVerifier.verifyExecution(
          executor.getCluster(), new Replayer(executor, uncached), evidence, meter);
    } catch (InvalidMessageException e) {
      if (!limitExceeded) {
        throw e;
      }
    }
    if (limitExceeded) {
      throw new InvalidMessageException(
          "a request exceeds the step or depth limit with empty caches, so correct hosts can differ");
    }
  }

  /** An accuser can add configurations that no height names, and their jars must not be loaded. */
  private boolean usesCaches(WrongExecution execution) throws InvalidMessageException {
    return new ExecutionDispute(executor.getCluster(), execution)
        .verifyInputs().stream()
            .filter(input -> input.batch().getRequestsCount() > 0)
            .anyMatch(
                input -> findUncachedService(input.clients().getConfig().getService()).isPresent());
  }

  private Optional<Service> findUncachedService(ServiceVersion version) {
    return resolver.findService(version).orElse(null) instanceof CachingService service
        ? service.createUncachedService(() -> limitExceeded = true)
        : Optional.empty();
  }
}
