package io.cordon.replica;

import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.proto.CandidateReport;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells a holder without a feed which hosts may fetch its copy. While a group lacks a quorum, each
 * domain's witness reports the candidates to the former members and spares, and later to all hosts
 * in purgatory. Such a holder offers its copy to a candidate that more than f domains report.
 */
final class CandidateReports {
  static final long REPORT_INTERVAL_MS = 1_000;

  /** Allows for a 2 s pause of a witness. */
  private static final long LIFETIME_MS = 4 * REPORT_INTERVAL_MS;

  private record Report(Map<Integer, Long> replicaIdsByHost, long timeMs) {}

  private final ReplicaContext context;
  private final ReplicaSet replicas;

  /** The last report by shard and domain. */
  private final Map<Integer, Map<Integer, Report>> reports = new TreeMap<>();

  /** The hosts of each shard's latest spares, oldest first. The log lists no former spare. */
  private final Map<Integer, LinkedHashSet<Integer>> spareHostsByShard = new TreeMap<>();

  /** By shard, the number of consecutive report intervals without a quorum. */
  private final Map<Integer, Integer> outageIntervalsByShard = new TreeMap<>();

  CandidateReports(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Removes the expired reports, and sends this host's offers and reports. */
  void refreshReports() {
    long minTimeMs = context.getNowMs() - LIFETIME_MS;
    reports.values().forEach(byDomain -> byDomain.values().removeIf(r -> r.timeMs() < minTimeMs));
    reports.values().removeIf(Map::isEmpty);
    reports.keySet().forEach(this::sendOffers);
    LocalClusterState state = context.clusterState;
    if (state.getRoster().isActiveHost(context.localHost) && !context.feed.isStale()) {
      for (int shard = 0; shard < state.getShardCount(); shard++) {
        recordSpares(shard, state.getGroup(shard));
        sendReport(shard, state.getGroup(shard));
      }
    }
  }

  void acceptReport(int host, CandidateReport report) {
    Roster roster = context.getNewestRoster();
    if (context.feed.isStale()
        && roster.isActiveHost(host)
        && report.getCandidatesCount() <= Limits.MAX_DOMAINS
        && !replicas.getCopies(report.getShard()).isEmpty()) {
      Map<Integer, Long> replicaIdsByHost = new TreeMap<>();
      report.getCandidatesList().stream()
          .filter(candidate -> roster.isKnownHost(candidate.getHost()))
          .forEach(
              candidate -> replicaIdsByHost.put(candidate.getHost(), candidate.getReplicaId()));
      reports
          .computeIfAbsent(report.getShard(), _ -> new TreeMap<>())
          .put(roster.getDomainOf(host), new Report(replicaIdsByHost, context.getNowMs()));
    }
  }

  /** Returns the candidate on {@code host} whose replica id more than f domains report. */
  @Nullable Member findCandidate(int shard, int host) {
    List<Long> replicaIds = new ArrayList<>();
    for (Report report : reports.getOrDefault(shard, Map.of()).values()) {
      if (report.replicaIdsByHost().get(host) instanceof Long replicaId) {
        replicaIds.add(replicaId);
        if (Collections.frequency(replicaIds, replicaId)
            > context.getNewestRoster().getMaxFaulty()) {
          return Member.newBuilder().setReplicaId(replicaId).setHost(host).build();
        }
      }
    }
    return null;
  }

  boolean hasCandidate(int host) {
    return !reports.isEmpty()
        && reports.keySet().stream().anyMatch(shard -> findCandidate(shard, host) != null);
  }

  private void sendOffers(int shard) {
    reports.getOrDefault(shard, Map.of()).values().stream()
        .flatMap(report -> report.replicaIdsByHost().keySet().stream())
        .distinct()
        .filter(host -> host != context.localHost && findCandidate(shard, host) != null)
        .forEach(
            host -> {
              context.outbox.sendTransfer(
                  host, TransferMessage.newBuilder().addOfferedShards(shard));
            });
  }

  /** Keeps n earlier spares. One that is placed in a group without a quorum has no copy yet. */
  private void recordSpares(int shard, Group group) {
    if (!Views.hasQuorum(group.getView())) {
      outageIntervalsByShard.merge(shard, 1, Integer::sum);
      return;
    }
    outageIntervalsByShard.remove(shard);
    LinkedHashSet<Integer> hosts =
        spareHostsByShard.computeIfAbsent(shard, _ -> new LinkedHashSet<>());
    group.getCandidatesList().stream()
        .filter(candidate -> group.getSpareReplicaIdsList().contains(candidate.getReplicaId()))
        .forEach(spare -> hosts.addLast(spare.getHost()));
    while (hosts.size() > group.getSpareReplicaIdsCount() + group.getView().getReplicaCount()) {
      hosts.removeFirst();
    }
  }

  private void sendReport(int shard, Group group) {
    int domain = context.clusterState.getRoster().getDomainOf(context.localHost);
    if (group.getCandidatesCount() == 0
        || Views.hasQuorum(group.getView())
        || WitnessSelection.selectEndorser(context.clusterState, domain, shard)
            != context.localHost) {
      return;
    }
    CandidateReport report =
        CandidateReport.newBuilder()
            .setShard(shard)
            .addAllCandidates(group.getCandidatesList())
            .build();
    // The log removes a member whose domain has no validator, so a current one needs no report.
    Set<Integer> holders =
        new TreeSet<>(spareHostsByShard.getOrDefault(shard, new LinkedHashSet<>()));
    group.getFormerMembersList().forEach(member -> holders.add(member.getHost()));
    if (outageIntervalsByShard.getOrDefault(shard, 0) * REPORT_INTERVAL_MS > LIFETIME_MS) {
      // A restart forgets the spares. Every host of a domain without a validator is in purgatory.
      context
          .clusterState
          .getGlobalState()
          .getPurgatoryList()
          .forEach(entry -> holders.add(entry.getHost()));
    }
    for (int host : holders) {
      if (host != context.localHost && context.clusterState.getRoster().isActiveHost(host)) {
        context.outbox.sendTransfer(host, TransferMessage.newBuilder().addCandidateReports(report));
      }
    }
  }
}
