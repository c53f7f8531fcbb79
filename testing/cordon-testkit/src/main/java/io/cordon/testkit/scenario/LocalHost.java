package io.cordon.testkit.scenario;

import io.cordon.protocol.proto.Host;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One host of a scenario's cluster, and what the faults have done to it. */
final class LocalHost {
  final Host endpoint;
  final Path directory;
  final Path logFile;

  /** Null while the host is killed. */
  volatile @Nullable Process process;

  /** Not empty once the host is compromised. */
  volatile List<String> behaviors = List.of();

  /** Not empty if the host runs the adversarial binary, which is correct until the compromise. */
  volatile List<String> installedBehaviors = List.of();

  volatile long pausedUntilNs;
  volatile long killedAtNs;
  volatile boolean partitioned;
  volatile boolean diskFull;

  LocalHost(Host endpoint, Path directory, Path logFile) {
    this.endpoint = endpoint;
    this.directory = directory;
    this.logFile = logFile;
  }

  String getName() {
    return endpoint.getName();
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  URI getMetricsUri() {
    return URI.create(
        "http://%s:%d/metrics".formatted(endpoint.getAddress(), endpoint.getHttpPort()));
  }

  boolean isCompromised() {
    return !behaviors.isEmpty();
  }

  boolean isReachable() {
    return process != null && !partitioned && pausedUntilNs == 0;
  }

  boolean isHealthy() {
    return isReachable() && !diskFull && !isCompromised();
  }
}
