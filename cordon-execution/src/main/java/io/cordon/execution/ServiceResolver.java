package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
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

  /** Returns what executes {@code entry}, whose batch may not need the code of {@code version}. */
  default Optional<Service> findService(ServiceVersion version, OrderEntry entry, Batch batch) {
    if (UnusedService.isSufficient(version, batch)) {
      return Optional.of(UnusedService.INSTANCE);
    }
    return isLegacyHeight(version, entry) ? findLegacyService(version) : findService(version);
  }

  /** Like {@link #findService(ServiceVersion)}, but the code runs as it did up to 0.3.0. */
  default Optional<Service> findLegacyService(ServiceVersion version) {
    return findService(version);
  }

  /**
   * Returns whether {@code entry} was ordered for a jar before protocol version 4. The releases
   * that executed it had random identity hashes and kept the jar's caches, so its steps can exceed
   * the limit without those, and could differ between correct hosts.
   */
  static boolean isLegacyHeight(ServiceVersion version, OrderEntry entry) {
    return !entry.getRecordsChanges()
        && !version.getJarDigest().isEmpty()
        && version.getContainmentVersion() < 2;
  }

  /** Returns the SHA-256 of each service jar that this host has loaded. */
  default List<ByteString> listJarDigests() {
    return List.of();
  }
}
