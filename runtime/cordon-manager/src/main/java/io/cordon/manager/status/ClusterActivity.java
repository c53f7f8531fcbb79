package io.cordon.manager.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The load of a cluster, busiest first, and the progress of its recovery. A rate is {@code
 * corroborated} if more than f domains have reported at least that much.
 */
public record ClusterActivity(
    double requestsPerSecond,
    boolean corroborated,
    Recovery recovery,
    List<ObjectLoad> objects,
    List<ShardLoad> shards,
    List<ClientLoad> clients,
    List<HostLoad> hosts) {
  /**
   * {@code copyCount} and {@code replicaCount} are the expected numbers of copies and members.
   * {@code stateBytes} is the mean of the shard's objects.
   */
  public record ObjectLoad(
      int object,
      int shard,
      double requestsPerSecond,
      boolean corroborated,
      long stateBytes,
      int memberCount,
      int replicaCount,
      int learnerCount,
      int completeCopyCount,
      int copyCount) {}

  /** {@code objects} is a list such as {@code 0-14,17}. */
  public record ShardLoad(
      int shard, String objects, double requestsPerSecond, boolean corroborated, long stateBytes) {}

  public record ClientLoad(String name, double requestsPerSecond, boolean corroborated) {}

  /** {@code requestsPerSecond} is that of the objects of the host's complete copies. */
  public record HostLoad(
      String name,
      double requestsPerSecond,
      boolean corroborated,
      int memberCount,
      int learnerCount,
      @Nullable Attempts reported) {}

  /** One host's statement about the requests that clients sent to it. */
  public record Attempts(double attemptsPerSecond, double failedPerSecond, long meanLatencyMs) {}

  public record Recovery(
      int memberCount,
      int expectedMemberCount,
      int completeCopyCount,
      int expectedCopyCount,
      List<IncompleteLearner> incompleteLearners) {}

  /** {@code object} is the first object of the shard. */
  public record IncompleteLearner(
      int object, int shard, String host, @Nullable Progress reported) {}

  /** One host's statement about its copy. */
  public record Progress(String phase, long executedHeight, long orderedHeight) {}
}
