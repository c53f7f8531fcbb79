package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.Placement;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Batches;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Feeds a state machine one block per domain and commit. Members report their checkpoints and
 * candidates join unless a test says otherwise. Every commit is also applied to a copy that was
 * restored from a recent snapshot, and both must have the same effects.
 */
public final class LogDriver {
  static final ByteString CORRECT_ROOT = createDigest(-1);
  static final ByteString WRONG_ROOT = createDigest(-2);

  /** A host reports this often that a candidate's transfer advances. */
  private static final long PROGRESS_INTERVAL_MS = 2_000;

  final TestCluster cluster;
  ClusterStateMachine machine;
  final LocalClusterState clusterState;
  final List<ManagementRecord> records = new ArrayList<>();
  final List<OrderEntry> entries = new ArrayList<>();
  final Map<ByteString, Batch> batches = new HashMap<>();

  /** Domains that send no block. */
  final Set<Integer> silentDomains = new HashSet<>();

  /** Domains that send blocks but report no checkpoint and never join. */
  final Set<Integer> stallingDomains = new HashSet<>();

  /** Domains whose reports have the wrong root. */
  final Set<Integer> lyingDomains = new HashSet<>();

  /** Hosts that do not answer a query for a lost batch. */
  final Set<Integer> holdingEndorserHosts = new HashSet<>();

  final Map<Integer, Long> roundLags = new HashMap<>();
  final Map<Integer, Long> bootIds = new HashMap<>();
  final List<DomainBlock> extraBlocks = new ArrayList<>();

  /** Returns false for a learner that sends no join and no report. */
  Predicate<Member> joinFilter = _ -> true;

  /** Returns true for a candidate that sends no join, but reports progress. */
  Predicate<Member> progressFilter = _ -> false;

  /** Returns how far a replica is behind the order. One that is behind sends no join. */
  ToLongFunction<Member> replicaLagMs = _ -> 0;

  long commitIntervalMs = 100;
  long logTimeMs = 1_000_000;
  long transferMs;
  boolean checksRestore = true;

  /**
   * Endorsers repeat what q members report, even a wrong root, as a nondeterministic service can.
   */
  boolean submitsEndorsements = true;

  CommitEffects effects;

  private final Map<Integer, Payload.Builder> payloads = new HashMap<>();
  private final Map<Long, Long> placedTimes = new HashMap<>();
  private final Map<Integer, TreeSet<Long>> checkpointHeights = new HashMap<>();
  private final BitSet hostsThatKeepMembers = new BitSet();
  private final Map<Long, Map<Long, ByteString>> reportedRoots = new HashMap<>();
  private ClusterStateMachine restored;
  private long commitIndex;

  LogDriver(TestCluster.Builder builder) {
    cluster = builder.build();
    machine = new ClusterStateMachine(cluster.getIdentity());
    restored =
        ClusterStateMachine.restoreSnapshot(
            cluster.getIdentity(), machine.createSnapshot().state());
    clusterState = new LocalClusterState(cluster.getIdentity());
    clusterState.applyUpdate(machine.createFullUpdate());
    records.addAll(machine.getInitialRecords());
  }

  /** Returns a driver of one shard whose domains have all been heard and members have voted. */
  static LogDriver startGroup(int domainCount, int hostsPerDomain, int replicaCount) {
    return startGroup(domainCount, hostsPerDomain, replicaCount, Limits.DEFAULT_PARAMETERS);
  }

  /** As {@link #startGroup}, with {@code learnerCount} learners in place of the default number. */
  static LogDriver startGroupWithLearners(
      int domainCount, int hostsPerDomain, int replicaCount, int learnerCount) {
    return startGroup(
        domainCount,
        hostsPerDomain,
        replicaCount,
        createCopyParameters(replicaCount + learnerCount));
  }

  /** As {@link #startGroup}, with one learner that has not sent its first join. */
  static LogDriver startGroupWithIncompleteLearner(
      int domainCount, int hostsPerDomain, int replicaCount) {
    LogDriver driver =
        createGroup(
            domainCount, hostsPerDomain, replicaCount, createCopyParameters(replicaCount + 1));
    driver.joinFilter = _ -> false;
    driver.orderBatch(0);
    driver.runFor(5_000);
    driver.joinFilter = _ -> true;
    return driver;
  }

  static Parameters createCopyParameters(int copyCount) {
    return Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(copyCount).build();
  }

  /** Returns parameters under which commits that are {@code intervalMs} apart are no slow log. */
  static Parameters createPacedParameters(int intervalMs) {
    return Limits.DEFAULT_PARAMETERS.toBuilder().setIdleRoundIntervalMs(intervalMs).build();
  }

  static LogDriver startGroup(
      int domainCount, int hostsPerDomain, int replicaCount, Parameters parameters) {
    LogDriver driver = createGroup(domainCount, hostsPerDomain, replicaCount, parameters);
    driver.orderBatch(0);
    driver.runFor(5_000);
    return driver;
  }

  private static LogDriver createGroup(
      int domainCount, int hostsPerDomain, int replicaCount, Parameters parameters) {
    return new LogDriver(
        TestCluster.newBuilder()
            .setParameters(parameters)
            .setDomains(domainCount, hostsPerDomain)
            .setObjects(1, replicaCount));
  }

  public static ByteString createDigest(long number) {
    return Digests.computeDigest(Purpose.BATCH, Digests.encodeLong(number));
  }

  Payload.Builder getPayload(int domain) {
    return payloads.computeIfAbsent(domain, _ -> Payload.newBuilder());
  }

  List<Member> getMembers(int shard) {
    return clusterState.getGroup(shard).getView().getMembersList();
  }

  List<Integer> getMemberDomains(int shard) {
    return getMembers(shard).stream().map(Member::getDomain).toList();
  }

  List<Integer> getPurgatoryHosts() {
    return clusterState.getGlobalState().getPurgatoryList().stream()
        .map(PurgatoryEntry::getHost)
        .toList();
  }

  List<Cause> getRemovalCauses() {
    return records.stream()
        .flatMap(record -> record.getViewChange().getRemovalsList().stream())
        .map(Removal::getCause)
        .toList();
  }

  List<Integer> getRanking(int shard) throws InvalidMessageException {
    return Placement.createPlacement(cluster.getGenesis()).computeRanking(shard);
  }

  Checkpoint getLatestCheckpoint(int shard) {
    return clusterState.getGroup(shard).getCheckpointsList().getLast();
  }

  Batch createBatch(int shard, Member proposer) {
    Batch batch =
        Batch.newBuilder()
            .setShard(shard)
            .setProposerReplicaId(proposer.getReplicaId())
            .setExpiryMs(logTimeMs + 5_000)
            .addRequests(
                SignedRequest.newBuilder()
                    .setSignature(createDigest(batches.size()).concat(createDigest(0))))
            .build();
    batches.put(MessageDigests.hashBatch(batch), batch);
    return batch;
  }

  void addVotes(Batch batch, List<Member> voters) {
    for (Member voter : voters) {
      getPayload(voter.getDomain()).addVotes(createVote(batch, voter));
    }
    View view = clusterState.getGroup(batch.getShard()).getView();
    boolean hasLearners = ProtocolFeature.LEARNERS.isEnabled(clusterState.getGlobalState());
    if (submitsEndorsements
        && Endorsements.isRequired(clusterState, view)
        && (hasLearners || voters.size() < view.getReplicaCount())) {
      int domainCount = clusterState.getRoster().getMaxFaulty() + (hasLearners ? 2 : 1);
      StorageVotes.addVotes(this, batch, domainCount - Views.getQuorum(view));
    }
  }

  static Vote createVote(Batch batch, Member voter) {
    return Batches.createVote(batch, MessageDigests.hashBatch(batch))
        .setReplicaId(voter.getReplicaId())
        .setByProposer(batch.getProposerReplicaId() == voter.getReplicaId())
        .build();
  }

  void orderBatch(int shard) {
    addVotes(createBatch(shard, getMembers(shard).getFirst()), getMembers(shard));
    applyCommit();
  }

  void addCorroborations(List<Integer> domains, int accusedHost) {
    domains.forEach(
        domain ->
            getPayload(domain)
                .addCorroborationsBuilder()
                .setAccusedHost(accusedHost)
                .setEvidenceDigest(createDigest(accusedHost)));
  }

  /** Makes the first {@code domainCount} domains that send blocks complain about {@code member}. */
  void addComplaints(Member member, int domainCount) {
    clusterState.getRoster().getActiveDomains().stream()
        .filter(domain -> !silentDomains.contains(domain))
        .limit(domainCount)
        .forEach(domain -> getPayload(domain).addComplaintReplicaIds(member.getReplicaId()));
  }

  OrderEntry findEntry(int shard, long height) {
    return entries.reversed().stream()
        .filter(item -> item.getShard() == shard && item.getHeight() == height)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the report that continues from the member's previous one, or from its join. */
  CheckpointReport.Builder createReport(Member member, long height, ByteString stateRoot) {
    int shard = ReplicaIds.getShard(member.getReplicaId());
    long startHeight = Objects.requireNonNullElse(getCheckpointHeights(shard).lower(height), 0L);
    Map<Long, ByteString> roots =
        reportedRoots.computeIfAbsent(member.getReplicaId(), _ -> new HashMap<>());
    clusterState.getGroup(shard).getCheckpointsList().stream()
        .filter(listed -> listed.getHeight() == startHeight)
        .forEach(listed -> roots.putIfAbsent(startHeight, listed.getStateRoot()));
    roots.put(height, stateRoot);
    return CheckpointReport.newBuilder()
        .setReplicaId(member.getReplicaId())
        .setHeight(height)
        .setOrderHash(MessageDigests.hashOrderEntry(findEntry(shard, height)))
        .setStateRoot(stateRoot)
        .setStartHeight(startHeight)
        .setStartStateRoot(roots.getOrDefault(startHeight, CORRECT_ROOT));
  }

  void runFor(long durationMs) {
    for (long endMs = logTimeMs + durationMs; logTimeMs < endMs; ) {
      applyCommit();
    }
  }

  /** Returns the log time that passed until {@code condition} held. */
  long runUntil(BooleanSupplier condition, long timeoutMs) {
    long startMs = logTimeMs;
    while (!condition.getAsBoolean()) {
      assertThat(logTimeMs - startMs).as("time until the condition holds").isLessThan(timeoutMs);
      applyCommit();
    }
    return logTimeMs - startMs;
  }

  void applyCommit() {
    commitIndex++;
    logTimeMs += commitIntervalMs;
    for (int shard = 0; shard < clusterState.getShardCount(); shard++) {
      reportCheckpoints(shard, clusterState.getGroup(shard));
      requestJoins(shard);
    }
    for (int shard = 0; submitsEndorsements && shard < clusterState.getShardCount(); shard++) {
      endorseCheckpoints(clusterState.getGroup(shard));
      StorageVotes.answerLostBatchQuery(this, shard);
    }
    List<DomainBlock> blocks = new ArrayList<>(extraBlocks);
    for (int domain : clusterState.getRoster().getActiveDomains()) {
      if (!silentDomains.contains(domain)) {
        long round = commitIndex - roundLags.getOrDefault(domain, 0L);
        blocks.add(
            new DomainBlock(
                domain,
                round,
                logTimeMs,
                false,
                getPayload(domain).build().toByteString(),
                bootIds.getOrDefault(domain, 1L)));
      }
    }
    payloads.clear();
    extraBlocks.clear();
    effects = machine.applyCommit(commitIndex, logTimeMs, blocks);
    clusterState.applyUpdate(effects.update());
    records.addAll(effects.records());
    for (ManagementRecord record : effects.records()) {
      if (record.hasShardSplit()) {
        getCheckpointHeights(record.getShardSplit().getChild())
            .add(record.getShardSplit().getHeight());
      }
      boolean keepsMembers = record.getPurgatoryChange().getCause() == Cause.CAUSE_COMPLAINTS;
      record
          .getPurgatoryChange()
          .getHostsList()
          .forEach(host -> hostsThatKeepMembers.set(host, keepsMembers));
    }
    effects
        .update()
        .getGroupsList()
        .forEach(group -> group.getEntriesList().forEach(this::recordEntry));
    if (checksRestore) {
      checkRestoredCopy(blocks);
      PlacementInvariants.checkPlacement(this, hostsThatKeepMembers);
    }
  }

  private void checkRestoredCopy(List<DomainBlock> blocks) {
    assertThat(restored.applyCommit(commitIndex, logTimeMs, blocks)).isEqualTo(effects);
    if (effects.checkpoint()) {
      ClusterSnapshot snapshot = machine.createSnapshot();
      assertThat(restored.createSnapshot()).isEqualTo(snapshot);
      restored = ClusterStateMachine.restoreSnapshot(cluster.getIdentity(), snapshot.state());
      for (GroupUpdate group : restored.createFullUpdate().getGroupsList()) {
        assertThat(
                clusterState.getGroup(group.getHead().getShard()).toBuilder()
                    .clearFormerMembers()
                    .build())
            .isEqualTo(group.getGroup().toBuilder().clearFormerMembers().build());
      }
    }
  }

  private void reportCheckpoints(int shard, Group group) {
    for (Member member : Views.listHolders(group)) {
      if (!stallingDomains.contains(member.getDomain())
          && (group.getView().getMembersList().contains(member) || joinFilter.test(member))) {
        ByteString root = lyingDomains.contains(member.getDomain()) ? WRONG_ROOT : CORRECT_ROOT;
        Payload.Builder payload = getPayload(member.getDomain());
        long executedMs = logTimeMs - replicaLagMs.applyAsLong(member);
        for (long height :
            getCheckpointHeights(shard)
                .tailSet(Views.getReportedHeight(group, member.getReplicaId()), false)) {
          if (payload.getCheckpointReportsCount()
                  < machine.getQuota(PayloadSection.CHECKPOINT_REPORTS)
              && findEntry(shard, height).getLogTimeMs() <= executedMs) {
            payload.addCheckpointReports(createReport(member, height, root));
          }
        }
      }
    }
  }

  private void endorseCheckpoints(Group group) {
    View view = group.getView();
    if (!Endorsements.isRequired(clusterState, view)) {
      return;
    }
    int shard = view.getShard();
    for (long height :
        getCheckpointHeights(shard).tailSet(getLatestCheckpoint(shard).getHeight(), false)) {
      List<ByteString> roots =
          view.getMembersList().stream()
              .map(
                  member -> reportedRoots.getOrDefault(member.getReplicaId(), Map.of()).get(height))
              .filter(Objects::nonNull)
              .toList();
      roots.stream()
          .filter(root -> Collections.frequency(roots, root) >= Views.getQuorum(view))
          .findFirst()
          .ifPresent(
              root ->
                  clusterState.getRoster().getActiveDomains().stream()
                      .filter(domain -> !silentDomains.contains(domain))
                      .filter(domain -> !getMemberDomains(shard).contains(domain))
                      .filter(
                          domain ->
                              getPayload(domain).getCheckpointReportsCount()
                                  < machine.getQuota(PayloadSection.CHECKPOINT_REPORTS))
                      .limit(
                          Endorsements.getRequiredDomainCount(clusterState.getRoster())
                              - Views.getQuorum(view))
                      .forEach(domain -> addEndorsement(domain, shard, height, root)));
    }
  }

  void addEndorsement(int domain, int shard, long height, ByteString stateRoot) {
    ResultHeader header =
        ResultHeader.newBuilder()
            .setShard(shard)
            .setHeight(height)
            .setOrderHash(MessageDigests.hashOrderEntry(findEntry(shard, height)))
            .setStateRoot(stateRoot)
            .build();
    getPayload(domain).addCheckpointReports(Endorsements.createReport(header));
  }

  private TreeSet<Long> getCheckpointHeights(int shard) {
    return checkpointHeights.computeIfAbsent(shard, _ -> new TreeSet<>());
  }

  private void recordEntry(OrderEntry entry) {
    entries.add(entry);
    if (entry.getAbandonedHeight() != 0) {
      getCheckpointHeights(entry.getShard()).tailSet(entry.getAbandonedHeight()).clear();
    } else if (entry.getCheckpoint()) {
      getCheckpointHeights(entry.getShard()).add(entry.getHeight());
    }
  }

  private void requestJoins(int shard) {
    Group group = clusterState.getGroup(shard);
    for (Member candidate : group.getCandidatesList()) {
      long placedMs = placedTimes.computeIfAbsent(candidate.getReplicaId(), _ -> logTimeMs);
      Payload.Builder payload = getPayload(candidate.getDomain());
      if (stallingDomains.contains(candidate.getDomain())
          || (Views.findCompleteLearner(group, candidate.getReplicaId()) != null
              && group.getSpareReplicaIdsList().contains(candidate.getReplicaId()))
          || payload.getJoinsCount() >= machine.getQuota(PayloadSection.JOINS)) {
        continue;
      }
      boolean sendsJoin = joinFilter.test(candidate) && replicaLagMs.applyAsLong(candidate) == 0;
      if (sendsJoin && logTimeMs >= placedMs + transferMs) {
        payload.addJoins(createJoin(shard, candidate));
      } else if ((sendsJoin || progressFilter.test(candidate))
          && ProtocolFeature.CANDIDATE_PROGRESS.isEnabled(clusterState.getGlobalState())
          && (logTimeMs - placedMs) % PROGRESS_INTERVAL_MS < commitIntervalMs) {
        payload.addJoinsBuilder().setReplicaId(candidate.getReplicaId());
      }
    }
  }

  Join.Builder createJoin(int shard, Member candidate) {
    Checkpoint start = Views.getLastUndisputed(clusterState.getGroup(shard));
    return Join.newBuilder()
        .setReplicaId(candidate.getReplicaId())
        .setCopyId(candidate.getReplicaId())
        .setCheckpointHeight(start.getHeight())
        .setCheckpointOrderHash(start.getOrderHash())
        .setCheckpointStateRoot(start.getStateRoot())
        .setHeight(clusterState.getHead(shard).getHeight());
  }

  /** Omits the record by which a learner becomes complete, which a fault-free start also has. */
  List<ManagementRecord> listRecordsExceptCompletions() {
    return records.stream().filter(record -> !record.getLearnerChange().getComplete()).toList();
  }
}
