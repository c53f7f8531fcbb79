package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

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
    RuleSet rules = RuleSet.selectRules(version, entry);
    return rules == RuleSet.CURRENT ? findService(version) : findLegacyService(version, rules);
  }

  /**
   * Like {@link #findService(ServiceVersion)}, but the code runs under an earlier release's rules.
   */
  default Optional<Service> findLegacyService(ServiceVersion version, RuleSet rules) {
    return findService(version);
  }

  /**
   * Returns whether {@code entry} was ordered for a jar before protocol version 5, so that its
   * results could differ between correct hosts.
   */
  static boolean isLegacyHeight(ServiceVersion version, OrderEntry entry) {
    return RuleSet.selectRules(version, entry) != RuleSet.CURRENT;
  }

  /**
   * Runs {@code task} so that its calls of a jar end within a timeout, with a {@link
   * VirtualMachineError}. That costs the start of a process.
   */
  default <T> T runWithTimeout(Supplier<T> task) {
    return task.get();
  }

  /**
   * Like {@link #runWithTimeout}, but starts no process. A call that times out interrupts those of
   * all objects, so later tasks run as in that method.
   */
  default <T> T runWithSharedTimeout(Supplier<T> task) {
    return task.get();
  }

  /** Returns the SHA-256 of each service jar that this host has loaded. */
  default List<ByteString> listJarDigests() {
    return List.of();
  }

  /** Returns the values of a version's {@code jdk_digests} on which this host can run a jar. */
  default List<ByteString> listJdkDigests() {
    return List.of();
  }
}
