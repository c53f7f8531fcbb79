package io.cordon.evidence;

import io.cordon.api.Service;
import io.cordon.execution.CachingService;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.Optional;

/**
 * Notices a replayed request that comes near a jar's step limit. Up to 0.3.0, identity hashes
 * varied the steps, so under its containment versions a correct host can have been on the other
 * side of the limit, and the replay proves nothing. Accusers and corroborators use it. Verifiers of
 * a record do not, because the records of earlier releases must stay valid.
 */
final class StepLimitObserver implements ServiceResolver {
  private final ServiceResolver resolver;
  private volatile boolean nearStepLimit;

  StepLimitObserver(ServiceResolver resolver) {
    this.resolver = resolver;
  }

  @Override
  public Optional<Service> findService(ServiceVersion version) {
    return resolver
        .findService(version)
        .map(
            service ->
                service instanceof CachingService metered
                    ? metered.observeSteps(() -> nearStepLimit = true)
                    : service);
  }

  boolean isNearStepLimit() {
    return nearStepLimit;
  }
}
