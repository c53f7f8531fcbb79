package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Recovery times on the reference shape. A host downloads one state at a time, the most urgent
 * first, and needs as long as one core does for 100 MB. The property {@code placement.seed} selects
 * another ranking.
 */
class MassReplacementTest {
  private static final int SHARD_COUNT = 300;
  private static final int QUORUM = 5;
  private static final long TRANSFER_MS = 3_000;
  private static final long COMPLAINT_DELAY_MS = 4_000;

  /** What hostile candidates do. Unless their domains are silent, hostile members withhold. */
  enum Attack {
    SILENT,
    STALL,
    JOIN,
    STALL_OR_JOIN,
    FALSE_PROGRESS,
    FALSE_PROGRESS_OR_JOIN
  }

  private final Map<Long, Long> downloadTimesMs = new HashMap<>();
  private final Map<Member, Long> complaintTimesMs = new HashMap<>();
  private long transferMs = TRANSFER_MS;
  private LogDriver driver;
  private int hostileCount;
  private Attack attack = Attack.SILENT;

  @ParameterizedTest
  @EnumSource
  void withThirteenHostileDomainsEveryGroupHasACorrectQuorumFromFifteenSecondsOn(Attack selected) {
    assertThat(measureQuorumRecoveryMs(configureOneLearner(), selected))
        .isBetween(COMPLAINT_DELAY_MS, 15_000L);
  }

  @ParameterizedTest
  @EnumSource
  void withDefaultLearnersACorrectQuorumNeedsNoTransfer(Attack selected) {
    transferMs = 100_000;
    boolean isSilent = selected == Attack.SILENT;
    assertThat(measureQuorumRecoveryMs(configureDefaultLearners(), selected))
        .isBetween(isSilent ? 900 : COMPLAINT_DELAY_MS - 100, isSilent ? 1_500L : 15_000L);
  }

  private static TestCluster.Builder configureOneLearner() {
    return TestCluster.newBuilder()
        .setCapacity(16)
        .setParameters(LogDriver.createCopyParameters(8));
  }

  private static TestCluster.Builder configureDefaultLearners() {
    return TestCluster.newBuilder().setCapacity(45);
  }

  private long measureQuorumRecoveryMs(TestCluster.Builder builder, Attack selected) {
    startCluster(builder);
    attack = selected;
    hostileCount = 13;
    if (attack == Attack.SILENT) {
      IntStream.range(0, hostileCount).forEach(driver.silentDomains::add);
    }

    // The longer run includes the return of the hostile hosts from purgatory.
    long durationMs = attack == Attack.JOIN ? 60_000 : 25_000;
    return measureLastFailureMs(
        () ->
            IntStream.range(0, SHARD_COUNT).allMatch(shard -> countCorrectMembers(shard) >= QUORUM),
        durationMs);
  }

  @Test
  void threeHundredReplicasAreReplacedWithinTenSecondsEvenWithoutTheirSpares() {
    startCluster(
        TestCluster.newBuilder()
            .setCapacity(50)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(1).build())
            .customizeGenesis(
                genesis ->
                    genesis.getObjectsBuilderList().forEach(spec -> spec.addPinnedDomains(0))));

    driver.addCorroborations(IntStream.range(1, 15).boxed().toList(), 0);

    long recoveryMs =
        measureLastFailureMs(
            () ->
                IntStream.range(0, SHARD_COUNT).allMatch(shard -> countCorrectMembers(shard) == 7),
            /* durationMs= */ 12_000);
    assertThat(recoveryMs).isBetween(TRANSFER_MS, 10_000L);
  }

  @ParameterizedTest
  @EnumSource(names = {"STALL", "FALSE_PROGRESS"})
  void slowTransfersReplaceThirteenResigningDomainsWithinThirtySecondsAndFewAreWasted(
      Attack selected) {
    transferMs = 6_000;

    long recoveryMs = measureRecoveryFromResignationsMs(configureOneLearner(), selected);

    assertThat(recoveryMs).isBetween(transferMs, 30_000L);
    assertThat(driver.records)
        .filteredOn(record -> record.getCandidateChange().getCancelled())
        .hasSizeLessThan(1_000);
  }

  /** The 189 correct hosts that are no standby receive about 490 states: at best three each. */
  @ParameterizedTest
  @EnumSource(names = {"STALL", "FALSE_PROGRESS"})
  void noHostReceivesMoreThanItsShareOfTheStatesOfThirteenResigningDomains(Attack selected) {
    transferMs = 9_500;

    assertThat(measureRecoveryFromResignationsMs(configureOneLearner(), selected))
        .isBetween(transferMs, 30_000L);
  }

  /** On 400 machines under a flood, a transfer took about 10.5 s on average, and up to 25 s. */
  @Test
  void transfersDuringAFloodReplaceThirteenResigningDomainsWithinThirtySeconds() {
    transferMs = 15_000;

    assertThat(measureRecoveryFromResignationsMs(configureDefaultLearners(), Attack.STALL))
        .as("time until every group is full")
        .isLessThanOrEqualTo(30_000);
  }

  @Test
  @ExpectedFailure(
      reason = "With transfers that a flood has slowed, a mass replacement takes over 30 s",
      messagePattern = "time until every group is full.*less than or equal to.*30000")
  void withOneLearnerAFloodDelaysNoMassReplacementBeyondThirtySeconds() {
    transferMs = 15_000;

    assertThat(measureRecoveryFromResignationsMs(configureOneLearner(), Attack.STALL))
        .as("time until every group is full")
        .isLessThanOrEqualTo(30_000);
  }

  private long measureRecoveryFromResignationsMs(TestCluster.Builder builder, Attack selected) {
    startCluster(builder);
    attack = selected;
    hostileCount = 13;
    driver.records.clear();

    return measureLastFailureMs(
        () -> {
          IntStream.range(0, hostileCount).forEach(this::resignMembers);
          return IntStream.range(0, SHARD_COUNT).allMatch(shard -> countCorrectMembers(shard) == 7);
        },
        /* durationMs= */ 35_000);
  }

  private void resignMembers(int domain) {
    IntStream.range(0, SHARD_COUNT)
        .boxed()
        .flatMap(shard -> driver.getMembers(shard).stream())
        .filter(member -> member.getDomain() == domain)
        .limit(driver.machine.getQuota(PayloadSection.RESIGNATIONS))
        .forEach(member -> driver.getPayload(domain).addResignedReplicaIds(member.getReplicaId()));
  }

  private void startCluster(TestCluster.Builder builder) {
    driver =
        new LogDriver(
            builder
                .setDomains(40, 10)
                .setObjects(SHARD_COUNT, 7)
                .setPlacementSeed(Long.getLong("placement.seed", 1))
                .customizeGenesis(HostSelectionTest::keepThreeStandbys));
    driver.checksRestore = false;
    driver.runFor(6_000);
    streamCandidates().forEach(spare -> downloadTimesMs.put(spare.getReplicaId(), transferMs));
    driver.joinFilter = this::sendsJoin;
    driver.progressFilter =
        candidate ->
            attack == Attack.FALSE_PROGRESS
                || attack == Attack.FALSE_PROGRESS_OR_JOIN
                || !isHostile(candidate);
  }

  /** Returns the last time within {@code durationMs} at which {@code condition} did not hold. */
  private long measureLastFailureMs(BooleanSupplier condition, long durationMs) {
    long lastFailureMs = 0;
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += driver.commitIntervalMs) {
      lastFailureMs = condition.getAsBoolean() ? lastFailureMs : elapsedMs;
      advanceDownloads();
      submitComplaints();
      driver.applyCommit();
    }
    return lastFailureMs;
  }

  private boolean sendsJoin(Member candidate) {
    if (!isHostile(candidate)) {
      return downloadTimesMs.getOrDefault(candidate.getReplicaId(), 0L) >= transferMs;
    }
    return attack == Attack.JOIN
        || ((attack == Attack.STALL_OR_JOIN || attack == Attack.FALSE_PROGRESS_OR_JOIN)
            && LogDriver.createDigest(candidate.getReplicaId()).byteAt(0) < 0);
  }

  private void advanceDownloads() {
    Comparator<Member> order =
        Comparator.<Member, Boolean>comparing(candidate -> getGroup(candidate).getQuorumAtRisk())
            .thenComparing(candidate -> getGroup(candidate).getUrgent())
            .thenComparing(candidate -> -getGroup(candidate).getCandidatesList().indexOf(candidate))
            .thenComparing(candidate -> downloadTimesMs.getOrDefault(candidate.getReplicaId(), 0L));
    Map<Integer, Member> downloadsByHost = new HashMap<>();
    streamCandidates()
        .filter(candidate -> !sendsJoin(candidate))
        .forEach(item -> downloadsByHost.merge(item.getHost(), item, BinaryOperator.maxBy(order)));
    for (Member candidate : downloadsByHost.values()) {
      long progressMs = driver.commitIntervalMs / (getGroup(candidate).getUrgent() ? 1 : 2);
      downloadTimesMs.merge(candidate.getReplicaId(), progressMs, Long::sum);
    }
  }

  private void submitComplaints() {
    List<Member> lateMembers =
        IntStream.range(0, SHARD_COUNT)
            .boxed()
            .flatMap(shard -> driver.getMembers(shard).stream())
            .filter(this::isHostile)
            .filter(
                member ->
                    complaintTimesMs.computeIfAbsent(
                            member, _ -> driver.logTimeMs + COMPLAINT_DELAY_MS)
                        <= driver.logTimeMs)
            .toList();
    for (Member member :
        lateMembers.stream().limit(driver.machine.getQuota(PayloadSection.COMPLAINTS)).toList()) {
      driver.addComplaints(member, 27);
      complaintTimesMs.put(member, driver.logTimeMs + 2 * COMPLAINT_DELAY_MS);
    }
  }

  private Stream<Member> streamCandidates() {
    return IntStream.range(0, SHARD_COUNT)
        .boxed()
        .flatMap(shard -> driver.clusterState.getGroup(shard).getCandidatesList().stream());
  }

  private Group getGroup(Member candidate) {
    return driver.clusterState.getGroup(ReplicaIds.getShard(candidate.getReplicaId()));
  }

  private long countCorrectMembers(int shard) {
    return driver.getMembers(shard).stream().filter(member -> !isHostile(member)).count();
  }

  private boolean isHostile(Member member) {
    return member.getDomain() < hostileCount;
  }
}
