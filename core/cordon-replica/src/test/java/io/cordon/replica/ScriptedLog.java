package io.cordon.replica;

import io.cordon.evidence.BlockRecords;
import io.cordon.fixtures.SignedRecords;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.StateSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Stands for consensus, the cluster state and the feed: it commits a payload after four rounds. */
public final class ScriptedLog {
  record Submission(int host, Payload payload, long round) {}

  private static final int COMMIT_ROUNDS = 4;

  final List<ScriptedGroup> groups = new ArrayList<>();
  final List<Submission> submissions = new ArrayList<>();
  final List<Long> resignedIds = new ArrayList<>();
  final Set<Integer> hostsWithoutFeed = new HashSet<>();

  /** Returns false for a payload that is lost. */
  BiPredicate<Integer, Payload> filter = (host, payload) -> true;

  public long roundIntervalMs = 20;
  long discardTimeMs;
  boolean halted;
  long restartView;

  int protocolVersion;

  /** If set, every commit announces it, under the newest protocol version. */
  Membership membership;

  /** Partial updates name no group, as those of an idle shard do not. */
  boolean omitsGroups;

  /** If set, the next commit announces it. Order entries keep the initial configuration. */
  ExecutionConfig changedConfig;

  private final SimulatedCluster cluster;
  private final ClusterIdentity identity;
  private final ArrayDeque<Submission> uncommitted = new ArrayDeque<>();
  private long round;

  ScriptedLog(SimulatedCluster cluster) {
    this.cluster = cluster;
    identity = cluster.getTestCluster().getIdentity();
    for (int shard = 0; shard < identity.getObjectCount(); shard++) {
      groups.add(new ScriptedGroup(identity, shard));
    }
    cluster.getScheduler().scheduleMs(roundIntervalMs, this::commitRound);
  }

  void submitPayload(int host, Payload payload) {
    Submission submission = new Submission(host, payload, round);
    submissions.add(submission);
    if (filter.test(host, payload)) {
      uncommitted.add(submission);
    }
  }

  OrderStatus answerQuery(OrderQuery query) {
    OrderStatus.Builder status =
        OrderStatus.newBuilder()
            .setSequence(query.getSequence())
            .setCommitIndex(round)
            .setActiveTimeMs(cluster.getScheduler().getWallTimeMs());
    for (ShardQuery item : query.getShardsList()) {
      ShardStatus.Builder answer = groups.get(item.getShard()).answerQuery(item).toBuilder();
      item.getRootShardsList()
          .forEach(shard -> answer.addCertifiedStateRoots(groups.get(shard).getCertifiedRoot()));
      status.addShards(answer);
    }
    return status.build();
  }

  /** Returns the number of hosts that have submitted {@code complaint}. */
  long countComplainers(Complaint complaint) {
    long encoding = complaint.encodeComplaint();
    return submissions.stream()
        .filter(item -> item.payload().getComplaintReplicaIdsList().contains(encoding))
        .map(Submission::host)
        .distinct()
        .count();
  }

  CertifiedState createCertifiedState() {
    List<OrderHead> heads = groups.stream().map(ScriptedGroup::getHead).toList();
    CommitStatement statement =
        CommitStatement.newBuilder()
            .setCommitIndex(round)
            .setSummary(
                StateSummary.newBuilder()
                    .setHeadsRoot(MessageDigests.buildHeadsTree(heads).getRoot()))
            .build();
    CommitCertificate.Builder certificate = CommitCertificate.newBuilder().setStatement(statement);
    for (int host = 0; host <= identity.getGenesisRoster().getMaxFaulty(); host++) {
      certificate.addAttestations(
          Attestation.newBuilder()
              .setHost(host)
              .setSignature(
                  cluster
                      .getTestCluster()
                      .createHostSigner(host)
                      .signDigest(
                          Purpose.COMMIT_STATEMENT, MessageDigests.hashStatement(statement))));
    }
    return CertifiedState.newBuilder().setCertificate(certificate).addAllHeads(heads).build();
  }

  List<BlockRecord> findRecords(RecordQuery query) {
    ScriptedGroup group = groups.get(query.getShard());
    TestCluster keys = cluster.getTestCluster();
    List<BlockRecord> records =
        Stream.concat(
                group.joins.stream()
                    .map(
                        join ->
                            SignedRecords.signJoin(
                                keys, group.hostsByReplica.get(join.getReplicaId()), join)),
                group.reports.stream()
                    .map(
                        report ->
                            SignedRecords.signReport(
                                keys, group.hostsByReplica.get(report.getReplicaId()), report)))
            .filter(record -> BlockRecords.matchesQuery(record, query))
            .toList();
    return query.getReplicaId() == 0 || records.isEmpty() ? records : List.of(records.getLast());
  }

  private void commitRound() {
    cluster.getScheduler().scheduleMs(roundIntervalMs, this::commitRound);
    if (halted) {
      return;
    }
    round++;
    long logTimeMs = cluster.getScheduler().getWallTimeMs();
    groups.forEach(group -> group.setLogTimeMs(logTimeMs));
    while (!uncommitted.isEmpty() && uncommitted.peek().round() + COMMIT_ROUNDS <= round) {
      applyPayload(uncommitted.remove().payload());
    }
    ClusterUpdate.Builder update =
        ClusterUpdate.newBuilder()
            .setCommitIndex(round)
            .setLogTimeMs(logTimeMs)
            .setActiveTimeMs(logTimeMs);
    if (discardTimeMs != 0) {
      update.getGlobalStateBuilder().setDiscardTimeMs(discardTimeMs);
    }
    if (restartView != 0) {
      update.getGlobalStateBuilder().setRestartView(restartView);
    }
    if (protocolVersion != 0) {
      update.getGlobalStateBuilder().setProtocolVersion(protocolVersion);
    }
    if (membership != null) {
      update
          .setMembership(membership)
          .getGlobalStateBuilder()
          .setProtocolVersion(Limits.MAX_PROTOCOL_VERSION);
    }
    ClusterUpdate.Builder full = update.clone().setFull(true);
    full.addConfigs(identity.getInitialConfig());
    if (changedConfig != null) {
      update.addConfigs(changedConfig);
      changedConfig = null;
    }
    for (ScriptedGroup group : groups) {
      if (!omitsGroups) {
        update.addGroups(group.takeUpdate());
      }
      full.addGroups(group.createFullUpdate());
    }
    for (SimulatedHost host : cluster.getHosts()) {
      if (host.isRunning()) {
        sendUpdate(host, update.build(), full.build());
      }
    }
  }

  private void sendUpdate(SimulatedHost host, ClusterUpdate partial, ClusterUpdate full) {
    TestHost handler = host.getHandler(TestHost.class);
    ClusterUpdate update = handler.needsFullUpdate ? full : partial;
    handler.needsFullUpdate = hostsWithoutFeed.contains(host.getIndex());
    if (!handler.needsFullUpdate) {
      host.getEnvironment().runEvent(() -> handler.applyUpdate(update));
    }
  }

  private void applyPayload(Payload payload) {
    payload.getVotesList().forEach(vote -> getGroupOf(vote.getReplicaId()).applyVote(vote));
    payload
        .getCheckpointReportsList()
        .forEach(report -> getGroupOf(report.getReplicaId()).applyReport(report));
    payload.getJoinsList().forEach(join -> getGroupOf(join.getReplicaId()).applyJoin(join));
    for (long replicaId : payload.getResignedReplicaIdsList()) {
      if (!resignedIds.contains(replicaId)) {
        resignedIds.add(replicaId);
        getGroupOf(replicaId).removeReplica(replicaId);
      }
    }
  }

  private ScriptedGroup getGroupOf(long replicaId) {
    return groups.get(ScriptedGroup.getShardOf(replicaId));
  }
}
