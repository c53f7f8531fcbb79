package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;

/** Resolves, by name and revision, the versions that have no jar digest. */
public final class ClassPathServiceResolver implements ServiceResolver {
  private final Map<String, Service> services = new HashMap<>();

  public ClassPathServiceResolver() {
    this(ServiceLoader.load(Service.class));
  }

  /** Refuses two services of one name, because class path order would choose between them. */
  public ClassPathServiceResolver(Iterable<Service> availableServices) {
    for (Service service : availableServices) {
      if (services.put(service.getName(), service) != null) {
        throw new IllegalArgumentException("two services have the name " + service.getName());
      }
    }
  }

  @Override
  public Optional<Service> findService(ServiceVersion version) {
    return version.getJarDigest().isEmpty()
        ? Optional.ofNullable(services.get(version.getName()))
            .flatMap(service -> service.findRevision(version.getRevision()))
        : Optional.empty();
  }
}
