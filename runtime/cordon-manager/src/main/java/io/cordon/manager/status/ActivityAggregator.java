package io.cordon.manager.status;

import com.google.protobuf.ByteString;
import io.cordon.manager.status.ClusterActivity.Attempts;
import io.cordon.manager.status.ClusterActivity.ClientLoad;
import io.cordon.manager.status.ClusterActivity.HostLoad;
import io.cordon.manager.status.ClusterActivity.IncompleteLearner;
import io.cordon.manager.status.ClusterActivity.ObjectLoad;
import io.cordon.manager.status.ClusterActivity.Progress;
import io.cordon.manager.status.ClusterActivity.Recovery;
import io.cordon.manager.status.ClusterActivity.ShardLoad;
import io.cordon.node.ActivityReports;
import io.cordon.protocol.Copies;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ReplicaPhase;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.ActivityCounter;
import io.cordon.replica.proto.HostActivity;
import io.cordon.replica.proto.ObjectActivity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Combines hosts' reports into a {@link ClusterActivity}. The complete copies of an object are in
 * distinct domains and execute the same requests. So each figure is the largest that a majority of
 * their reports, and at least f + 1, reach, and f domains cannot raise it above a correct host's.
 */
public final class ActivityAggregator {
  private static final double WINDOW_SECONDS = ActivityCounter.WINDOW_MS / 1e3;

  /** A sum over objects. Uncorroborated terms count only if there is no other. */
  private static final class RequestSum {
    long count;
    boolean corroborated;

    void addCount(long term, boolean termCorroborated) {
      if (termCorroborated == corroborated) {
        count += term;
      } else if (termCorroborated) {
        count = term;
        corroborated = true;
      }
    }

    double getRate() {
      return count / WINDOW_SECONDS;
    }

    boolean isCorroborated() {
      return corroborated || count == 0;
    }
  }

  private static final class HostTotals {
    final RequestSum requests = new RequestSum();
    int memberCount;
    int learnerCount;
  }

  private final Roster roster;
  private final ActivityReports source;
  private final Map<Integer, HostActivity> reportsByHost = new HashMap<>();
  private final RequestSum total = new RequestSum();
  private final List<ObjectLoad> objects = new ArrayList<>();
  private final List<ShardLoad> shards = new ArrayList<>();
  private final Map<Integer, RequestSum> sumsByClient = new TreeMap<>();
  private final List<HostTotals> hosts;
  private final List<IncompleteLearner> incompleteLearners = new ArrayList<>();

  public ActivityAggregator(Roster roster, ActivityReports source) {
    this.roster = roster;
    this.source = source;
    hosts = Stream.generate(HostTotals::new).limit(roster.getHostCount()).toList();
    source
        .reportsByHost()
        .forEach(
            (host, bytes) -> {
              if (parseReport(bytes) instanceof HostActivity report) {
                reportsByHost.put(host, report);
              }
            });
  }

  /** Call this once for each shard. */
  public void addShard(View view, ShardLearners learners) {
    int shard = view.getShard();
    ObjectSet shardObjects = Views.getObjects(view);
    List<Integer> holders = new ArrayList<>(learners.getCompleteHostsList());
    view.getMembersList().forEach(member -> holders.add(member.getHost()));
    List<HostActivity> reports =
        holders.stream().flatMap(host -> Stream.ofNullable(reportsByHost.get(host))).toList();
    boolean corroborated = reports.size() > roster.getMaxFaulty();
    long stateBytes =
        selectValue(
            reports.stream()
                .mapToLong(report -> findReplica(report, shard).getStateBytes())
                .toArray());
    long shardRequestCount = 0;
    for (int object : shardObjects.streamObjects().toArray()) {
      long requestCount = addRequests(object, reports, corroborated);
      shardRequestCount += requestCount;
      objects.add(
          new ObjectLoad(
              object,
              shard,
              requestCount / WINDOW_SECONDS,
              corroborated,
              stateBytes / shardObjects.getObjectCount(),
              view.getMembersCount(),
              view.getReplicaCount(),
              learners.getCompleteHostsCount() + learners.getIncompleteHostsCount(),
              holders.size(),
              Copies.getCopyCount(source.parameters(), roster, view.getReplicaCount())));
    }
    shards.add(
        new ShardLoad(
            shard,
            shardObjects.toString(),
            shardRequestCount / WINDOW_SECONDS,
            corroborated,
            stateBytes));
    addHostLoads(view, learners, holders, shardRequestCount, corroborated);
  }

  /** Members and learners count once for each object, as a host's capacity does. */
  private void addHostLoads(
      View view,
      ShardLearners learners,
      List<Integer> holders,
      long requestCount,
      boolean corroborated) {
    ObjectSet shardObjects = Views.getObjects(view);
    int objectCount = shardObjects.getObjectCount();
    total.addCount(requestCount, corroborated);
    holders.forEach(host -> hosts.get(host).requests.addCount(requestCount, corroborated));
    view.getMembersList().forEach(member -> hosts.get(member.getHost()).memberCount += objectCount);
    learners.getCompleteHostsList().forEach(host -> hosts.get(host).learnerCount += objectCount);
    for (int host : learners.getIncompleteHostsList()) {
      hosts.get(host).learnerCount += objectCount;
      incompleteLearners.add(
          new IncompleteLearner(
              shardObjects.getFirstObject(),
              view.getShard(),
              roster.getHost(host).getName(),
              findProgress(host, view.getShard())));
    }
  }

  public ClusterActivity buildActivity() {
    return new ClusterActivity(
        total.getRate(),
        total.corroborated,
        new Recovery(
            sumObjects(object -> Math.min(object.memberCount(), object.replicaCount())),
            sumObjects(ObjectLoad::replicaCount),
            sumObjects(object -> Math.min(object.completeCopyCount(), object.copyCount())),
            sumObjects(ObjectLoad::copyCount),
            List.copyOf(incompleteLearners)),
        sortByLoad(objects.stream(), ObjectLoad::corroborated, ObjectLoad::requestsPerSecond),
        sortByLoad(shards.stream(), ShardLoad::corroborated, ShardLoad::requestsPerSecond),
        sortByLoad(
            sumsByClient.entrySet().stream()
                .map(sum -> createClientLoad(sum.getKey(), sum.getValue())),
            ClientLoad::corroborated,
            ClientLoad::requestsPerSecond),
        sortByLoad(
            IntStream.range(0, hosts.size())
                .filter(roster::isActiveHost)
                .mapToObj(this::createHostLoad)
                // The copies of an object have equal rates, and the sort by load is stable.
                .sorted(Comparator.comparingDouble(ActivityAggregator::getAttemptRate).reversed()),
            HostLoad::corroborated,
            HostLoad::requestsPerSecond));
  }

  /** Adds the requests of {@code object} to the sums of their clients, and returns their number. */
  private long addRequests(int object, List<HostActivity> reports, boolean corroborated) {
    long[] requestCounts = new long[reports.size()];
    Map<Integer, long[]> countsByClient = new HashMap<>();
    for (int reportIndex = 0; reportIndex < reports.size(); reportIndex++) {
      HostActivity report = reports.get(reportIndex);
      ObjectActivity activity =
          report.getObjectsList().stream()
              .filter(candidate -> candidate.getObject() == object)
              .findFirst()
              .orElse(ObjectActivity.getDefaultInstance());
      requestCounts[reportIndex] = activity.getRequestCount();
      for (int index = 0; index < activity.getClientRequestCountsCount(); index++) {
        long[] counts =
            countsByClient.computeIfAbsent(report.getClients(index), _ -> new long[reports.size()]);
        counts[reportIndex] = activity.getClientRequestCounts(index);
      }
    }
    countsByClient.forEach(
        (client, counts) -> {
          long count = selectValue(counts);
          if (count > 0) {
            sumsByClient
                .computeIfAbsent(client, _ -> new RequestSum())
                .addCount(count, corroborated);
          }
        });
    return selectValue(requestCounts);
  }

  /** Sorts {@code values}, one for each reporting copy. Of f or fewer, it selects the smallest. */
  private long selectValue(long[] values) {
    Arrays.sort(values);
    int requiredCount = Math.max(roster.getMaxFaulty(), values.length / 2) + 1;
    return values.length == 0 ? 0 : Math.max(0, values[Math.max(0, values.length - requiredCount)]);
  }

  private ClientLoad createClientLoad(int client, RequestSum sum) {
    return new ClientLoad(
        source.clientNames().apply(client).orElse("id " + Integer.toUnsignedString(client)),
        sum.getRate(),
        sum.isCorroborated());
  }

  private HostLoad createHostLoad(int host) {
    HostTotals totals = hosts.get(host);
    return new HostLoad(
        roster.getHost(host).getName(),
        totals.requests.getRate(),
        totals.requests.isCorroborated(),
        totals.memberCount,
        totals.learnerCount,
        reportsByHost.get(host) instanceof HostActivity report
            ? new Attempts(
                report.getAttemptCount() / WINDOW_SECONDS,
                report.getFailedAttemptCount() / WINDOW_SECONDS,
                report.getMeanLatencyMs())
            : null);
  }

  private static double getAttemptRate(HostLoad host) {
    return host.reported() instanceof Attempts attempts ? attempts.attemptsPerSecond() : 0;
  }

  private @Nullable Progress findProgress(int host, int shard) {
    ReplicaStatus replica =
        findReplica(reportsByHost.getOrDefault(host, HostActivity.getDefaultInstance()), shard);
    return Arrays.stream(ReplicaPhase.values()).anyMatch(phase -> phase.isPhaseOf(replica))
        ? new Progress(replica.getPhase(), replica.getExecutedHeight(), replica.getOrderedHeight())
        : null;
  }

  private int sumObjects(ToIntFunction<ObjectLoad> getCount) {
    return objects.stream().mapToInt(getCount).sum();
  }

  private static ReplicaStatus findReplica(HostActivity report, int shard) {
    return report.getReplicasList().stream()
        .filter(replica -> replica.getShard() == shard && !ReplicaPhase.RETIRED.isPhaseOf(replica))
        .findFirst()
        .orElse(ReplicaStatus.getDefaultInstance());
  }

  /** Corroborated load comes first, then uncorroborated load, then idle entries. */
  private static <T> List<T> sortByLoad(
      Stream<T> entries, Predicate<T> isCorroborated, ToDoubleFunction<T> getRate) {
    Comparator<T> byCorroboratedRate =
        Comparator.comparingDouble(
            entry -> isCorroborated.test(entry) ? getRate.applyAsDouble(entry) : 0);
    return entries.sorted(byCorroboratedRate.thenComparingDouble(getRate).reversed()).toList();
  }

  private static @Nullable HostActivity parseReport(ByteString bytes) {
    try {
      HostActivity report = Messages.parseMessage(HostActivity.parser(), bytes);
      int clientCount = report.getClientsCount();
      boolean valid =
          clientCount <= ActivityCounter.MAX_REPORTED_CLIENTS
              && report.getObjectsList().stream()
                  .allMatch(object -> object.getClientRequestCountsCount() == clientCount);
      return valid ? report : null;
    } catch (InvalidMessageException e) {
      return null;
    }
  }
}
