package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.PayloadQueue;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundledBatch;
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
 * The commits of the reference deployment: 40 domains of 10 hosts, 300 objects of 7 replicas, a
 * batch of each object in each round of 40 ms, and the votes and checkpoint reports of all 20
 * copies. The property {@code bundles=false} selects single votes.
 */
public final class ReferenceLog {
  public static final int DOMAIN_COUNT = 40;
  public static final int ROUND_MS = 40;

  private static final int OBJECT_COUNT = 300;
  private static final int COPYSET_COUNT = 14;
  private static final int PROPOSER_COUNT = 7 * COPYSET_COUNT;
  private static final int JOIN_COMMITS = 10;
  private static final boolean USES_BUNDLES = !"false".equals(System.getProperty("bundles"));
  private static final int OBJECTS_STARTED_PER_ROUND = 4;
  private static final int BATCH_LIFETIME_MS = 3_750;
  private static final long START_TIME_MS = 1_800_000_000_000L;

  private final Map<Integer, CheckpointReport.Builder> lastReports = new HashMap<>();
  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(DOMAIN_COUNT, 10)
          .setObjects(OBJECT_COUNT, 7)
          .setScheme(Ed25519.INSTANCE)
          .setParameters(Limits.createDefaultParameters(OBJECT_COUNT))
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
    // Objects start one after another, which spreads their checkpoints over the rounds.
    int activeCount =
        Math.clamp((commitIndex - JOIN_COMMITS) * OBJECTS_STARTED_PER_ROUND, 0, OBJECT_COUNT);
    for (int proposer = 0; proposer < Math.min(PROPOSER_COUNT, activeCount); proposer++) {
      Bundle.Builder bundle = Bundle.newBuilder();
      for (int object = proposer; object < activeCount; object += PROPOSER_COUNT) {
        bundle
            .addBatchesBuilder()
            .setShard(object)
            .setBatchDigest(createDigest())
            .setExpiryMs(logTimeMs + BATCH_LIFETIME_MS)
            .setBatchKib(1);
      }
      submitVotes(bundle.build(), holders.get(proposer).get(proposer / COPYSET_COUNT));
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
    if (entryCount != activeCount) {
      throw new IllegalStateException(
          "commit %d has %d entries, expected %d".formatted(commitIndex, entryCount, activeCount));
    }
    return blocks;
  }

  private void submitVotes(Bundle bundle, Member proposer) {
    ByteString bundleDigest = Bundles.hashBundle(bundle);
    List<Member> hosts = holders.get(bundle.getBatches(0).getShard());
    for (int rank = 0; rank < hosts.size(); rank++) {
      boolean isProposer = hosts.get(rank).equals(proposer);
      Payload.Builder payload = Payload.newBuilder();
      for (int index = 0; index < bundle.getBatchesCount(); index++) {
        BundledBatch batch = bundle.getBatches(index);
        Vote.Builder vote =
            payload
                .addVotesBuilder()
                .setReplicaId(holders.get(batch.getShard()).get(rank).getReplicaId())
                .setBatchDigest(batch.getBatchDigest())
                .setExpiryMs(batch.getExpiryMs())
                .setBatchKib(batch.getBatchKib())
                .setByProposer(isProposer);
        if (USES_BUNDLES && !isProposer) {
          vote.setBundleDigest(bundleDigest).setBundleIndex(index);
        }
      }
      submitPayload(
          hosts.get(rank), USES_BUNDLES && isProposer ? payload.addBundles(bundle) : payload);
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
