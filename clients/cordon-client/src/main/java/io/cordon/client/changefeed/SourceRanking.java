package io.cordon.client.changefeed;

import io.cordon.client.Outcome;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders the hosts that may have a block. It affects only the speed, never the outcome. */
final class SourceRanking {
  /** Older failures would send all objects to the one host that has had none for longest. */
  private static final long FAILURE_MEMORY_MS = 10_000;

  private final FeedEnvironment environment;
  private final Map<Integer, Long> lastFailuresMsByHost = new HashMap<>();
  private final Map<Integer, Integer> lastSourcesByObject = new HashMap<>();

  SourceRanking(FeedEnvironment environment) {
    this.environment = environment;
  }

  /** Returns the object's last source, unless it has been slow or wrong since. */
  @Nullable Integer findLastSource(int object) {
    return lastSourcesByObject.get(object);
  }

  /** Lists the signers of {@code outcome}, which have executed its height, and then all others. */
  List<Integer> rankHosts(Outcome.Certified outcome) {
    Receipt receipt = outcome.receipt();
    Set<Integer> signers =
        Stream.concat(receipt.getSignaturesList().stream(), receipt.getEndorsementsList().stream())
            .map(HeaderSignature::getHost)
            .collect(Collectors.toSet());
    Roster roster = outcome.state().getRoster();
    List<Integer> hosts =
        IntStream.range(0, roster.getHostCount())
            .filter(roster::isActiveHost)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(hosts, environment.getRandom());
    long oldestFailureMs = environment.getMonotonicTimeMs() - FAILURE_MEMORY_MS;
    lastFailuresMsByHost.values().removeIf(failureMs -> failureMs < oldestFailureMs);
    hosts.sort(
        Comparator.comparing((Integer host) -> !signers.contains(host))
            .thenComparing(host -> lastFailuresMsByHost.getOrDefault(host, Long.MIN_VALUE)));
    return hosts;
  }

  void recordSuccess(int object, int host) {
    lastSourcesByObject.put(object, host);
  }

  void recordFailure(int object, int host) {
    lastFailuresMsByHost.put(host, environment.getMonotonicTimeMs());
    lastSourcesByObject.remove(object, host);
  }
}
