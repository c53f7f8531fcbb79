package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.PayloadQueue;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The commits of the reference deployment: 40 domains of 10 hosts, 20 shards of 7 members, a batch
 * of each member in every third round, and the votes and checkpoint reports of all 28 copies.
 */
public final class ReferenceLog {
  public static final int DOMAIN_COUNT = 40;
  public static final int ROUND_MS = 30;

  private static final int OBJECT_COUNT = 300;
  private static final int SHARD_COUNT = 20;
  private static final int MEMBER_COUNT = 7;
  private static final int COPY_COUNT = 28;
  private static final int ROUNDS_PER_BATCH = 3;
  private static final int BATCH_KIB = 4;
  private static final int JOIN_COMMITS = 10;
  private static final int BATCH_LIFETIME_MS = 3_750;
  private static final long START_TIME_MS = 1_800_000_000_000L;

  private final Map<Integer, CheckpointReport.Builder> lastReports = new HashMap<>();
  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(DOMAIN_COUNT, 10)
          .setObjects(OBJECT_COUNT, MEMBER_COUNT)
          .setShardCount(SHARD_COUNT)
          .setScheme(Ed25519.INSTANCE)
          .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(COPY_COUNT).build())
          .customizeGenesis(ReferenceLog::keepThreeStandbys)
          .build();
  private final ClusterStateMachine stateMachine = new ClusterStateMachine(cluster.getIdentity());
  private final List<List<Member>> holders = new ArrayList<>();
  private final List<PayloadQueue> queues = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private CommitEffects lastEffects;
  private long commitIndex;

  public ReferenceLog() {
    for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
      queues.add(new PayloadQueue());
    }
    for (GroupUpdate update : stateMachine.createFullUpdate().getGroupsList()) {
      Group group = update.getGroup();
      holders.add(
          Stream.concat(
                  group.getView().getMembersList().stream(), group.getCandidatesList().stream())
              .toList());
      for (Member learner : group.getCandidatesList()) {
        Payload.Builder payload = Payload.newBuilder();
        payload
            .addJoinsBuilder()
            .setReplicaId(learner.getReplicaId())
            .setCopyId(1)
            .setCheckpointOrderHash(group.getCheckpoints(0).getOrderHash());
        submitPayload(learner, payload);
      }
    }
  }

  private static void keepThreeStandbys(Genesis.Builder genesis) {
    for (Domain.Builder domain : genesis.getMembershipBuilder().getDomainsBuilderList()) {
      int firstHost = domain.getStandbys(0);
      domain.clearStandbys().addAllStandbys(List.of(firstHost, firstHost + 1, firstHost + 2));
    }
  }

  public TestCluster getCluster() {
    return cluster;
  }

  public CommitEffects getLastEffects() {
    return lastEffects;
  }

  public ClusterStateMachine getStateMachine() {
    return stateMachine;
  }

  static long getLogTimeMs(long commitIndex) {
    return START_TIME_MS + commitIndex * ROUND_MS;
  }

  /** Applies the next commit and returns its blocks, one for each domain. */
  public List<DomainBlock> createCommit() {
    long logTimeMs = getLogTimeMs(++commitIndex);
    // Shards start one after another, which spreads their checkpoints over the rounds.
    int activeCount = Math.clamp(commitIndex - JOIN_COMMITS, 0, SHARD_COUNT);
    int batchCount = 0;
    for (int proposer = 0; proposer < activeCount * MEMBER_COUNT; proposer++) {
      if ((commitIndex + proposer) % ROUNDS_PER_BATCH == 0) {
        submitVotes(proposer / MEMBER_COUNT, proposer % MEMBER_COUNT, logTimeMs);
        batchCount++;
      }
    }
    List<DomainBlock> blocks = new ArrayList<>();
    for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
      ByteString payload = queues.get(domain).takePayload(stateMachine);
      blocks.add(
          new DomainBlock(domain, commitIndex, logTimeMs, /* equivocation= */ false, payload));
    }
    lastEffects = stateMachine.applyCommit(commitIndex, logTimeMs, blocks);
    int entryCount = 0;
    for (GroupUpdate group : lastEffects.update().getGroupsList()) {
      entryCount += group.getEntriesCount();
      group.getEntriesList().stream()
          .filter(OrderEntry::getCheckpoint)
          .forEach(this::submitReports);
    }
    if (entryCount != batchCount) {
      throw new IllegalStateException(
          "commit %d has %d entries, expected %d".formatted(commitIndex, entryCount, batchCount));
    }
    return blocks;
  }

  private void submitVotes(int shard, int proposerIndex, long logTimeMs) {
    Vote.Builder vote =
        Vote.newBuilder()
            .setBatchDigest(createDigest())
            .setExpiryMs(logTimeMs + BATCH_LIFETIME_MS)
            .setBatchKib(BATCH_KIB);
    for (Member holder : holders.get(shard)) {
      vote.setReplicaId(holder.getReplicaId())
          .setByProposer(holder.equals(holders.get(shard).get(proposerIndex)));
      submitPayload(holder, Payload.newBuilder().addVotes(vote));
    }
  }

  private void submitReports(OrderEntry entry) {
    CheckpointReport.Builder report =
        lastReports.computeIfAbsent(entry.getShard(), _ -> CheckpointReport.newBuilder());
    report.setStartHeight(report.getHeight()).setStartStateRoot(report.getStateRoot());
    report
        .setHeight(entry.getHeight())
        .setOrderHash(MessageDigests.hashOrderEntry(entry))
        .setStateRoot(createDigest());
    for (Member member : holders.get(entry.getShard())) {
      submitPayload(
          member,
          Payload.newBuilder().addCheckpointReports(report.setReplicaId(member.getReplicaId())));
    }
  }

  private void submitPayload(Member member, Payload.Builder payload) {
    queues.get(member.getDomain()).addPayload(member.getHost(), payload.build());
  }

  private ByteString createDigest() {
    byte[] digest = new byte[Digests.DIGEST_BYTES];
    random.nextBytes(digest);
    return ByteString.copyFrom(digest);
  }
}
