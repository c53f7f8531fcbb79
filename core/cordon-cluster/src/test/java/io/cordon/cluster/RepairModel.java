package io.cordon.cluster;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A state machine and a model of its hosts. A host downloads one state at a time, an urgent one
 * first. Sources are never the limit.
 */
final class RepairModel {
  final LogDriver driver;

  /** One core needs this long for 100 MB. */
  long urgentTransferMs = 3_000;

  /** A background transfer takes this many times as long. */
  int backgroundSlowdown = 3;

  private final Map<Long, Long> downloadTimesMs = new HashMap<>();

  RepairModel(TestCluster.Builder builder) {
    driver = new LogDriver(builder);
    driver.checksRestore = driver.cluster.getIdentity().getObjectCount() < 100;
    driver.runFor(6_000);
    driver.progressFilter = learner -> !hasState(learner);
    driver.joinFilter = this::hasState;
  }

  /** The capacity is the default: three times a host's share. */
  static TestCluster.Builder configureCluster(int hostsPerDomain, int shardCount) {
    return TestCluster.newBuilder()
        .setDomains(40, hostsPerDomain)
        .setObjects(shardCount, 7)
        .setCapacity(Math.ceilDiv(3 * shardCount, 2 * hostsPerDomain))
        .setParameters(Limits.createDefaultParameters(shardCount))
        .setPlacementSeed(Long.getLong("placement.seed", 1))
        .customizeGenesis(HostSelectionTest::keepThreeStandbys);
  }

  /** Returns the log time that passed until {@code condition} held. */
  long runUntil(BooleanSupplier condition, long timeoutMs) {
    return driver.runUntil(
        () -> {
          boolean holds = condition.getAsBoolean();
          if (!holds) {
            advanceDownloads();
          }
          return holds;
        },
        timeoutMs);
  }

  void runFor(long durationMs) {
    long endMs = driver.logTimeMs + durationMs;
    runUntil(() -> driver.logTimeMs >= endMs, Long.MAX_VALUE);
  }

  /**
   * Submits the votes of all holders for one batch of each shard whose {@code batchKib} is not 0.
   */
  void submitBatches(IntUnaryOperator batchKib) {
    for (Group group :
        streamGroups()
            .filter(
                other ->
                    Views.hasQuorum(other.getView())
                        && batchKib.applyAsInt(other.getView().getShard()) > 0)
            .toList()) {
      List<Member> holders = Views.listHolders(group);
      var batch = driver.createBatch(group.getView().getShard(), holders.getFirst());
      for (Member holder : holders) {
        driver
            .getPayload(holder.getDomain())
            .addVotes(
                LogDriver.createVote(batch, holder).toBuilder()
                    .setBatchKib(batchKib.applyAsInt(batch.getShard())));
      }
    }
  }

  boolean areGroupsFull() {
    return streamGroups().allMatch(group -> group.getView().getMembersCount() == 7);
  }

  boolean hasCopies(int copyCount) {
    return streamGroups().allMatch(group -> Views.countCompleteCopies(group) >= copyCount);
  }

  /** Each holder votes once for the bundle of each preferred proposer. */
  static long countVotesPerRound(Stream<Group> groups) {
    return groups
        .flatMap(
            group -> {
              Comparator<Integer> order = Views.createProposerOrder(group.getView().getShard());
              Member proposer =
                  Collections.min(
                      group.getView().getMembersList(),
                      Comparator.comparing(Member::getDomain, order));
              return Views.listHolders(group).stream()
                  .map(holder -> List.of(proposer.getHost(), holder.getHost()));
            })
        .distinct()
        .count();
  }

  Stream<Group> streamGroups() {
    return IntStream.range(0, driver.clusterState.getShardCount())
        .mapToObj(driver.clusterState::getGroup);
  }

  private void advanceDownloads() {
    Comparator<Member> order =
        Comparator.<Member, Boolean>comparing(learner -> getGroup(learner).getUrgent())
            .thenComparing(learner -> downloadTimesMs.getOrDefault(learner.getReplicaId(), 0L));
    for (Group group : streamGroups().toList()) {
      for (Member former : group.getFormerMembersList()) {
        if (Views.findByHost(group.getCandidatesList(), former.getHost())
            instanceof Member reusing) {
          downloadTimesMs.put(reusing.getReplicaId(), urgentTransferMs);
        }
      }
    }
    Map<Integer, Member> downloadsByHost = new HashMap<>();
    streamGroups()
        .flatMap(group -> group.getCandidatesList().stream())
        .filter(learner -> !hasState(learner))
        .forEach(item -> downloadsByHost.merge(item.getHost(), item, BinaryOperator.maxBy(order)));
    for (Member learner : downloadsByHost.values()) {
      int slowdown = getGroup(learner).getUrgent() ? 1 : backgroundSlowdown;
      downloadTimesMs.merge(learner.getReplicaId(), driver.commitIntervalMs / slowdown, Long::sum);
    }
  }

  private boolean hasState(Member learner) {
    return Views.findCompleteLearner(getGroup(learner), learner.getReplicaId()) != null
        || downloadTimesMs.getOrDefault(learner.getReplicaId(), 0L) >= urgentTransferMs;
  }

  private Group getGroup(Member learner) {
    return driver.clusterState.getGroup(ReplicaIds.getShard(learner.getReplicaId()));
  }
}
