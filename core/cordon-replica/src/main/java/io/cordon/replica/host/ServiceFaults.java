package io.cordon.replica.host;

import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.Environment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the failures of the service on one host, and remembers the calls that hang. */
public final class ServiceFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceFaults.class);

  /** Clients can make a service throw on every request, so the log gets a sample. */
  private static final long LOG_INTERVAL_MS = 1_000;

  private final Environment environment;
  private final LongConsumer failureCounter;
  private final Set<OrderEntry> hungEntries = new HashSet<>();
  private long nextLogMs = Long.MIN_VALUE;

  ServiceFaults(Environment environment) {
    this.environment = environment;
    failureCounter =
        environment
            .getMetrics()
            .registerCounter(
                "replica_service_failures",
                "Requests on which the service threw or exceeded its budget");
  }

  /** Reports the requests of {@code entry} that ended in a certified rejection. */
  public void reportRejections(OrderEntry entry, List<String> failures) {
    if (failures.isEmpty()) {
      return;
    }
    failureCounter.accept(failures.size());
    if (environment.getMonotonicTimeMs() >= nextLogMs) {
      nextLogMs = environment.getMonotonicTimeMs() + LOG_INTERVAL_MS;
      LOG.warn(
          "The service failed on a request of shard {} at height {}: {}",
          entry.getShard(),
          entry.getHeight(),
          failures.getFirst());
    }
  }

  /** Reports that a copy cannot execute {@code entry}. */
  public void reportFault(OrderEntry entry, String cause) {
    LOG.error("Shard {} is faulted at height {}: {}", entry.getShard(), entry.getHeight(), cause);
  }

  public void addHungEntry(OrderEntry entry) {
    hungEntries.add(entry);
    reportFault(entry, "the service does not return");
  }

  public void removeHungEntry(OrderEntry entry) {
    hungEntries.remove(entry);
  }

  /** A thread cannot be stopped, so a further copy must not give another one to the same entry. */
  public boolean isHung(OrderEntry entry) {
    return !hungEntries.isEmpty() && hungEntries.contains(entry);
  }
}
