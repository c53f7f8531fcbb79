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
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a holder without a feed which hosts may fetch its copy. While a group lacks a quorum, each
 * domain's witness reports the candidates to the former members. Such a holder serves a candidate
 * that more than f domains report.
 */
final class CandidateReports {
  static final long REPORT_INTERVAL_MS = 1_000;

  /** Allows for a 2 s pause of a witness. */
  private static final long LIFETIME_MS = 4 * REPORT_INTERVAL_MS;

  private record Report(Map<Integer, Long> replicaIdsByHost, long timeMs) {}

  private final ReplicaContext context;
  private final ReplicaSet replicas;

  /** The last report by object and domain. */
  private final Map<Integer, Map<Integer, Report>> reports = new TreeMap<>();

  CandidateReports(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Removes the expired reports, and sends those of this host. */
  void refreshReports() {
    long minTimeMs = context.getNowMs() - LIFETIME_MS;
    reports.values().forEach(byDomain -> byDomain.values().removeIf(r -> r.timeMs() < minTimeMs));
    reports.values().removeIf(Map::isEmpty);
    LocalClusterState state = context.clusterState;
    if (state.getStanding().getProtocolVersion() >= Limits.PROTOCOL_VERSION_3
        && state.getRoster().isActiveHost(context.localHost)
        && !context.feed.isStale()) {
      for (int object = 0; object < context.cluster.getObjectCount(); object++) {
        sendReport(object, state.getGroup(object));
      }
    }
  }

  void acceptReport(int host, CandidateReport report) {
    Roster roster = context.clusterState.getRoster();
    if (context.feed.isStale()
        && roster.isActiveHost(host)
        && report.getCandidatesCount() <= Limits.MAX_DOMAINS
        && !replicas.getCopies(report.getObject()).isEmpty()) {
      Map<Integer, Long> replicaIdsByHost = new TreeMap<>();
      report.getCandidatesList().stream()
          .filter(candidate -> roster.isKnownHost(candidate.getHost()))
          .forEach(
              candidate -> replicaIdsByHost.put(candidate.getHost(), candidate.getReplicaId()));
      reports
          .computeIfAbsent(report.getObject(), _ -> new TreeMap<>())
          .put(roster.getDomainOf(host), new Report(replicaIdsByHost, context.getNowMs()));
    }
  }

  /** Returns the candidate on {@code host} whose replica id more than f domains report. */
  @Nullable Member findCandidate(int object, int host) {
    List<Long> replicaIds = new ArrayList<>();
    for (Report report : reports.getOrDefault(object, Map.of()).values()) {
      if (report.replicaIdsByHost().get(host) instanceof Long replicaId) {
        replicaIds.add(replicaId);
        if (Collections.frequency(replicaIds, replicaId)
            > context.clusterState.getRoster().getMaxFaulty()) {
          return Member.newBuilder().setReplicaId(replicaId).setHost(host).build();
        }
      }
    }
    return null;
  }

  boolean hasCandidate(int host) {
    return !reports.isEmpty()
        && reports.keySet().stream().anyMatch(object -> findCandidate(object, host) != null);
  }

  private void sendReport(int object, Group group) {
    int domain = context.clusterState.getRoster().getDomainOf(context.localHost);
    if (group.getCandidatesCount() == 0
        || Views.hasQuorum(group.getView())
        || WitnessSelection.selectWitness(context.clusterState, domain, object)
            != context.localHost) {
      return;
    }
    CandidateReport report =
        CandidateReport.newBuilder()
            .setObject(object)
            .addAllCandidates(group.getCandidatesList())
            .build();
    // The log removes a member whose domain has no validator, so a current one needs no report.
    for (int host : ReplicaRole.listOtherHosts(group.getFormerMembersList(), context.localHost)) {
      if (context.clusterState.getRoster().isActiveHost(host)) {
        context.outbox.sendTransfer(host, TransferMessage.newBuilder().addCandidateReports(report));
      }
    }
  }
}
