package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.PayloadQueue;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The commits of the reference deployment: 40 domains of 10 hosts, 300 objects of 7 replicas, 200
 * batches in each round of 20 ms, and the members' checkpoint reports.
 */
public final class ReferenceLog {
  public static final int DOMAIN_COUNT = 40;
  public static final int ROUND_MS = 20;

  private static final int OBJECT_COUNT = 300;
  private static final int BATCHES_PER_ROUND = 200;
  private static final int OBJECTS_STARTED_PER_ROUND = 6;
  private static final int BATCH_LIFETIME_MS = 3_750;
  private static final long START_TIME_MS = 1_800_000_000_000L;

  private final Map<Integer, CheckpointReport.Builder> lastReports = new HashMap<>();
  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(DOMAIN_COUNT, 10)
          .setObjects(OBJECT_COUNT, 7)
          .setScheme(Ed25519.INSTANCE)
          .build();
  private final ClusterStateMachine stateMachine = new ClusterStateMachine(cluster.getIdentity());
  private final List<View> views =
      stateMachine.getInitialRecords().stream().map(r -> r.getViewChange().getView()).toList();
  private final List<PayloadQueue> queues = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private CommitEffects lastEffects;
  private long commitIndex;
  private int nextObject;

  public ReferenceLog() {
    for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
      queues.add(new PayloadQueue());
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
    int activeCount = (int) Math.min(OBJECT_COUNT, commitIndex * OBJECTS_STARTED_PER_ROUND);
    for (int count = 0; count < BATCHES_PER_ROUND; count++) {
      submitVotes(views.get(nextObject++ % activeCount), logTimeMs + BATCH_LIFETIME_MS);
    }
    List<DomainBlock> blocks = new ArrayList<>();
    for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
      ByteString payload = queues.get(domain).takePayload(stateMachine);
      blocks.add(new DomainBlock(domain, commitIndex, logTimeMs, /* twin= */ false, payload));
    }
    lastEffects = stateMachine.applyCommit(commitIndex, logTimeMs, blocks);
    int entryCount = 0;
    for (GroupUpdate group : lastEffects.update().getGroupsList()) {
      entryCount += group.getEntriesCount();
      group.getEntriesList().stream()
          .filter(OrderEntry::getCheckpoint)
          .forEach(this::submitReports);
    }
    if (entryCount != BATCHES_PER_ROUND) {
      throw new IllegalStateException(
          "commit %d has %d entries, expected %d"
              .formatted(commitIndex, entryCount, BATCHES_PER_ROUND));
    }
    return blocks;
  }

  private void submitVotes(View view, long expiryMs) {
    Vote.Builder vote = Vote.newBuilder().setBatchDigest(createDigest()).setExpiryMs(expiryMs);
    for (Member member : view.getMembersList()) {
      submitPayload(
          member, Payload.newBuilder().addVotes(vote.setReplicaId(member.getReplicaId())));
    }
  }

  private void submitReports(OrderEntry entry) {
    CheckpointReport.Builder report =
        lastReports.computeIfAbsent(entry.getObject(), _ -> CheckpointReport.newBuilder());
    report.setStartHeight(report.getHeight()).setStartStateRoot(report.getStateRoot());
    report
        .setHeight(entry.getHeight())
        .setOrderHash(MessageDigests.hashOrderEntry(entry))
        .setStateRoot(createDigest());
    for (Member member : views.get(entry.getObject()).getMembersList()) {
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
