package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.List;
import java.util.Optional;

/** Finds the code of a service version. Implementations are thread-safe. */
public interface ServiceResolver {
  /**
   * Returns nothing if this host does not have exactly that version. The caller must then wait: a
   * result computed with other code would be evidence against the host.
   */
  Optional<Service> findService(ServiceVersion version);

  /** Returns what executes {@code batch}, which may not need the code of {@code version}. */
  default Optional<Service> findService(ServiceVersion version, Batch batch) {
    return UnusedService.isSufficient(version, batch)
        ? Optional.of(UnusedService.INSTANCE)
        : findService(version);
  }

  /** Returns the SHA-256 of each service jar that this host has loaded. */
  default List<ByteString> listJarDigests() {
    return List.of();
  }
}
