package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.Placement;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EnrolledClients;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ClientNames;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.proto.SetStandbys;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorChangesTest {
  private LogDriver driver = LogDriver.startGroup(10, 1, 4);
  private boolean allowsStall;
  private final OperatorAction.Builder revokeClient =
      OperatorAction.newBuilder().setPutClient(Client.newBuilder().setId(1).setRevoked(true));

  @Test
  void tooFewDistinctSignaturesOrAReplayChangeNothing() {
    submitChange(signChange(List.of(0), revokeClient));
    submitChange(signChange(List.of(1, 1), revokeClient));
    assertThat(driver.listRecordsExceptCompletions())
        .hasSize(driver.machine.getInitialRecords().size());
    SignedOperatorChange change = signChange(List.of(0, 2), revokeClient);
    submitChange(change);
    submitChange(change);
    assertThat(driver.listRecordsExceptCompletions())
        .hasSize(driver.machine.getInitialRecords().size() + 1);
    assertThat(driver.clusterState.getClients().findActiveClient(1)).isNull();
    driver.orderBatch(0);
    assertThat(driver.entries.getLast().getConfigDigest())
        .isEqualTo(driver.clusterState.getClients().getConfigDigest());
  }

  @Test
  void anEnrolledClientHasACertifiedNameThatCannotChange() {
    Client.Builder client = Client.newBuilder().setId(100).setName("shop");
    ClientNames names = ClientNames.newBuilder().addClients(client).build();
    assertThat(applyChange(revokeClient)).isEmpty();
    assertThat(driver.machine.createSnapshot().summary().getClientNamesDigest()).isEmpty();
    assertThat(applyChange(OperatorAction.newBuilder().setPutClient(client.setRevoked(true))))
        .isEmpty();
    assertThat(applyChange(OperatorAction.newBuilder().setPutClient(client.setName("other"))))
        .contains("cannot be renamed");
    assertThat(driver.machine.createSnapshot().summary().getClientNamesDigest())
        .isEqualTo(EnrolledClients.hashNames(names));
  }

  @Test
  void aChangeThatIsLargerThanABlockArrivesInFragments() {
    String name = "x".repeat(5 * Limits.CHANGE_FRAGMENT_BYTES);
    assertThat(applyChange(OperatorAction.newBuilder().setRemoveHost(name)))
        .startsWith("action 1:");
  }

  @Test
  void aFloodOfForgedChangesCostsOneCheckPerSecond() {
    SignedOperatorChange forged = signChange(List.of(0), revokeClient);
    for (int i = 0; i < 10; i++) {
      driver.getPayload(0).addChangeFragmentsBuilder().setData(forged.toByteString()).setLast(true);
      driver.applyCommit();
    }
    // The driver's restored copy verifies as well.
    assertThat(driver.cluster.getIdentity().getVerificationCount()).isEqualTo(2);
  }

  @Test
  void oneInvalidActionRefusesTheWholeChangeWithAReason() {
    assertThat(applyChange(revokeClient, OperatorAction.newBuilder().setRemoveHost("nowhere")))
        .isEqualTo("action 2: host nowhere does not exist");
    assertThat(driver.clusterState.getClients().findActiveClient(1)).isNotNull();
    assertThat(driver.clusterState.getGlobalState().getOperatorSequence()).isEqualTo(1);
  }

  @Test
  void addedDomainsRaiseTheExclusionThreshold() {
    for (int i = 0; i < 3; i++) {
      assertThat(
              applyChange(
                  OperatorAction.newBuilder().setAddDomain("new" + i),
                  addHost("new" + i, 10 + i),
                  setStandby("new" + i, 10 + i)))
          .isEmpty();
    }
    driver.addCorroborations(List.of(1, 2, 3, 10), 0);
    driver.applyCommit();
    assertThat(driver.clusterState.getRoster().isActiveDomain(0)).isTrue();
    driver.addCorroborations(List.of(11), 0);
    driver.applyCommit();
    assertThat(driver.clusterState.getRoster().isActiveDomain(0)).isFalse();
  }

  @Test
  void addingADomainWhileOneOfFourIsSilentIsRefusedUnlessThatOneIsRemoved() {
    driver = LogDriver.startGroup(4, 1, 4);
    driver.silentDomains.add(1);
    driver.runFor(1_500);
    OperatorAction.Builder addDomain = OperatorAction.newBuilder().setAddDomain("new");

    assertThat(applyChange(addDomain, addHost("new", 4), setStandby("new", 4)))
        .startsWith("the log would need 4 of 5 domains, but these would not be running: d01 new;");

    OperatorAction.Builder removeDomain = OperatorAction.newBuilder().setRemoveDomain("d01");
    assertThat(applyChange(removeDomain, addDomain, addHost("new", 4), setStandby("new", 4)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void noChangeStopsADomainThatTheLogNeeds(int silentCount, boolean refused) {
    OperatorAction.Builder useDownHost = OperatorAction.newBuilder();
    useDownHost.getSetStandbysBuilder().setDomain("d06").addHosts("d06-h01");
    OperatorAction.Builder moveHost = OperatorAction.newBuilder();
    moveHost.getMoveHostBuilder().setHost("d06-h00").setAddress("127.0.9.9").setPort(7400);

    for (OperatorAction.Builder action : List.of(setStandby("d06", 14), useDownHost, moveHost)) {
      driver = LogDriver.startGroup(7, 2, 4);
      IntStream.rangeClosed(1, silentCount).forEach(driver.silentDomains::add);
      driver.getPayload(6).addHostReportsBuilder().setHost(13).setDown(true);
      driver.runFor(5_000);

      assertThat(applyChange(addHost("d06", 14), action))
          .matches(refused ? "the log would need 5 of 7 domains.*" : "");
    }
  }

  @Test
  void aClusterThatToleratesNoStoppedDomainGrowsOnlyWithAllowStall() {
    driver = LogDriver.startGroup(1, 1, 1);
    OperatorAction.Builder addDomain = OperatorAction.newBuilder().setAddDomain("new");
    assertThat(applyChange(addDomain, addHost("new", 1), setStandby("new", 1)))
        .endsWith("--allow-stall");

    allowsStall = true;

    assertThat(applyChange(addDomain, addHost("new", 1), setStandby("new", 1))).isEmpty();
  }

  @Test
  void aMovedHostKeepsItsKeyAndItsReplicas() {
    List<Member> members = driver.getMembers(0);
    Host old = driver.clusterState.getRoster().getHost(members.getFirst().getHost());
    OperatorAction.Builder action = OperatorAction.newBuilder();
    action
        .getMoveHostBuilder()
        .setHost(old.getName())
        .setAddress("127.0.9.9")
        .setPort(1)
        .setHttpPort(2);

    assertThat(applyChange(action)).isEmpty();

    assertThat(driver.clusterState.getRoster().getHost(members.getFirst().getHost()))
        .isEqualTo(old.toBuilder().setAddress("127.0.9.9").setPort(1).setHttpPort(2).build());
    assertThat(driver.getMembers(0)).isEqualTo(members);
  }

  @Test
  void onlyStoredCommitsLetOperatorsActivateTheNextProtocolVersion() {
    assertThat(
            applyChange(
                OperatorAction.newBuilder().setSetProtocolVersion(Limits.MAX_PROTOCOL_VERSION + 1)))
        .contains("set_protocol_version is obsolete");

    driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(2));
    for (int other : List.of(2, 4)) {
      assertThat(applyChange(OperatorAction.newBuilder().setSetProtocolVersion(other)))
          .endsWith("expected the next one, 3");
    }
    assertThat(applyChange(OperatorAction.newBuilder().setSetProtocolVersion(3))).isEmpty();
    assertThat(driver.clusterState.getGlobalState().getProtocolVersion()).isEqualTo(3);
  }

  @Test
  void theServiceRevisionCannotDecrease() {
    ServiceVersion.Builder service = ServiceVersion.newBuilder().setName("prescriptions");
    assertThat(applyChange(OperatorAction.newBuilder().setSetService(service.setRevision(1))))
        .isEmpty();
    assertThat(applyChange(OperatorAction.newBuilder().setSetService(service.setRevision(0))))
        .contains("revision is lower");
  }

  @Test
  void aReadmittedDomainGetsItsReplicasBackAndOldEvidenceDoesNotCount() {
    int domain = driver.getMemberDomains(0).getFirst();
    String name = driver.clusterState.getRoster().getDomain(domain).getName();
    List<Integer> allDomains = driver.clusterState.getRoster().getActiveDomains();
    driver.addCorroborations(allDomains, domain);
    driver.runFor(1_000);
    OperatorAction.Builder readmit = OperatorAction.newBuilder().setReadmitDomain(name);
    assertThat(applyChange(readmit, addHost(name, domain), setStandby(name, domain)))
        .contains("public_key has been used before");
    assertThat(applyChange(readmit, addHost(name, 10), setStandby(name, 10))).isEmpty();
    driver.addCorroborations(allDomains, domain);
    driver.runFor(1_000);
    assertThat(driver.getMembers(0)).extracting(Member::getHost).contains(10);
  }

  @Test
  void aRemovalThatWouldCostAGroupItsQuorumIsRefused() {
    List<OperatorAction.Builder> removals =
        driver.getMemberDomains(0).stream()
            .map(
                domain ->
                    OperatorAction.newBuilder()
                        .setRemoveDomain(
                            driver.clusterState.getRoster().getDomain(domain).getName()))
            .toList();
    assertThat(applyChange(removals.get(0), removals.get(1)))
        .startsWith("object 0 would keep 2 members and needs 3");
    assertThat(applyChange(removals.get(0))).isEmpty();
    assertThat(driver.getMembers(0)).hasSize(4);
  }

  @Test
  void aGroupKeepsAQuorumWhileItGrowsAndShrinks() {
    driver.transferMs = 500;
    for (int replicaCount : List.of(9, 5)) {
      applyChange(
          OperatorAction.newBuilder()
              .setSetReplicaCount(SetReplicaCount.newBuilder().setReplicaCount(replicaCount)));
      assertThat(driver.clusterState.getGroup(0).getView().getReplicaCount())
          .isEqualTo(replicaCount);
      assertThat(driver.getMembers(0)).hasSize(replicaCount);
    }
    assertThat(driver.records.stream().filter(ManagementRecord::hasViewChange))
        .allMatch(record -> Views.hasQuorum(record.getViewChange().getView()));
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 10_001})
  void aBatchIsAuthenticatedOnlyIfItsVotersMustHaveKnownTheConfiguration(long expiryDistanceMs) {
    applyChange(
        OperatorAction.newBuilder().setPutClient(Client.newBuilder().setId(100).setRevoked(true)));
    long changeTimeMs =
        driver.records.stream()
            .filter(ManagementRecord::hasOperatorChange)
            .findFirst()
            .orElseThrow()
            .getLogTimeMs();
    List<Member> members = driver.getMembers(0);
    Batch.Builder batch = driver.createBatch(0, members.getFirst()).toBuilder();
    driver.addVotes(batch.setExpiryMs(changeTimeMs + expiryDistanceMs).build(), members);
    driver.applyCommit();

    assertThat(driver.entries.getLast().getBatchDigest())
        .isEqualTo(MessageDigests.hashBatch(batch.build()));
    assertThat(driver.entries.getLast().getAuthenticated()).isEqualTo(expiryDistanceMs > 10_000);
  }

  @Test
  void anOldConfigurationIsKeptOnlyWhileAReplayMayNeedIt() {
    for (int i = 0; i < 12; i++) {
      applyChange(
          OperatorAction.newBuilder()
              .setPutClient(Client.newBuilder().setId(100 + i).setRevoked(true)));
    }
    assertThat(driver.machine.createFullUpdate().getConfigsList())
        .extracting(ExecutionConfig::getVersion)
        .containsExactly(0L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L);
  }

  @Test
  void theConfigurationOfASettledEntryIsKeptWhileTheFeedSuppliesThatEntry() {
    for (int i = 0; i < 12; i++) {
      applyChange(
          OperatorAction.newBuilder()
              .setPutClient(Client.newBuilder().setId(100 + i).setRevoked(true)));
      driver.orderBatch(0);
      driver.runFor(3_000);
    }
    assertThat(driver.machine.createFullUpdate().getGroups(0).getEntriesList())
        .isEqualTo(driver.entries);
  }

  @Test
  void anAddedDomainTakesItsShareOfLeadingRanksButNoPinnedOne() throws InvalidMessageException {
    Genesis.Builder genesis =
        TestCluster.newBuilder().setDomains(9, 1).setObjects(1, 5).build().getGenesis().toBuilder()
            .clearObjects();
    genesis.getMembershipBuilder().getHostsBuilderList().forEach(host -> host.setCapacity(2_000));
    for (int shard = 0; shard < 2_000; shard++) {
      genesis.addObjectsBuilder().setReplicaCount(5).addPinnedDomains(0);
    }
    Placement placement = Placement.createPlacement(genesis.build());
    int leadingCount = 0;
    for (int shard = 0; shard < 2_000; shard++) {
      List<Integer> leaders = new ArrayList<>(placement.computeRanking(shard, 10).subList(0, 5));
      leadingCount += leaders.remove(Integer.valueOf(9)) ? 1 : 0;
      assertThat(leaders).startsWith(0).isSubsetOf(placement.computeRanking(shard).subList(0, 5));
    }
    // 4 unpinned ranks over 9 unpinned domains give 889, with a standard deviation of 22.
    assertThat(leadingCount).isBetween(800, 978);
  }

  @Test
  void aRestoreNeedsALostQuorumAndEndsEveryReplicaId() {
    driver = LogDriver.startGroupWithLearners(10, 1, 4, 0);
    List<Member> members = driver.getMembers(0);
    long height = driver.clusterState.getHead(0).getHeight();
    RestoreObject.Builder restore =
        RestoreObject.newBuilder()
            .setExpectedHeight(height)
            .setStateRoot(LogDriver.createDigest(7));
    assertThat(applyChange(OperatorAction.newBuilder().setRestoreObject(restore)))
        .contains("has a quorum");

    driver.transferMs = 1_000_000;
    members
        .subList(0, 2)
        .forEach(
            member ->
                driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId()));
    driver.applyCommit();
    assertThat(
            applyChange(
                OperatorAction.newBuilder()
                    .setRestoreObject(restore.clone().setExpectedHeight(height - 1))))
        .contains("is at height");
    assertThat(applyChange(OperatorAction.newBuilder().setRestoreObject(restore))).isEmpty();
    assertThat(driver.getMembers(0)).isEmpty();
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList())
        .extracting(Checkpoint::getStateRoot)
        .containsExactly(restore.getStateRoot());

    driver.transferMs = 0;
    driver.runFor(5_000);
    assertThat(driver.getMembers(0)).hasSize(4).allMatch(member -> member.getJoinHeight() > height);
    assertThat(driver.getLatestCheckpoint(0).getRestored()).isFalse();
  }

  private OperatorAction.Builder addHost(String domain, int host) {
    return new ChangeDriver(driver).createHostAddition(domain, host, /* capacity= */ 8);
  }

  private static OperatorAction.Builder setStandby(String domain, int host) {
    return OperatorAction.newBuilder()
        .setSetStandbys(SetStandbys.newBuilder().setDomain(domain).addHosts("host" + host));
  }

  /** Returns the recorded error. */
  /**
   * The record verifier rejects conflicting blocks of a removed host, so they must exclude no
   * domain.
   */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 3", "false, 3"})
  void conflictingBlocksExcludeADomainOnlyWhileBothSignersAreActive(
      boolean removesSigner, int earlyCount) {
    driver = LogDriver.startGroup(10, 7, 4);
    int secondHost = 6;
    IntStream.rangeClosed(1, earlyCount)
        .forEach(domain -> corroborateEquivocation(domain, secondHost));
    driver.applyCommit();
    String name = driver.clusterState.getRoster().getHost(removesSigner ? secondHost : 5).getName();
    assertThat(applyChange(OperatorAction.newBuilder().setRemoveHost(name))).isEmpty();
    IntStream.rangeClosed(1, 4).forEach(domain -> corroborateEquivocation(domain, secondHost));
    driver.runFor(1_000);
    assertThat(driver.clusterState.getRoster().isActiveDomain(0)).isEqualTo(removesSigner);
    // Stale corroborations do not count toward other evidence, or block it.
    driver.addCorroborations(List.of(5, 6, 7), 0);
    driver.applyCommit();
    assertThat(driver.clusterState.getRoster().isActiveDomain(0)).isEqualTo(removesSigner);
    driver.addCorroborations(List.of(1), 0);
    driver.applyCommit();
    assertThat(driver.clusterState.getRoster().isActiveDomain(0)).isFalse();
  }

  private void corroborateEquivocation(int domain, int secondHost) {
    driver
        .getPayload(domain)
        .addCorroborationsBuilder()
        .setAccusedHost(0)
        .setSecondHost(secondHost)
        .setEvidenceDigest(LogDriver.createDigest(1));
  }

  private String applyChange(OperatorAction.Builder... actions) {
    return new ChangeDriver(driver).applyChange(createChange(actions));
  }

  private OperatorChange.Builder createChange(OperatorAction.Builder... actions) {
    OperatorChange.Builder change = OperatorChange.newBuilder().setAllowStall(allowsStall);
    Arrays.stream(actions).forEach(change::addActions);
    return change;
  }

  private SignedOperatorChange signChange(
      List<Integer> operators, OperatorAction.Builder... actions) {
    return new ChangeDriver(driver).signChange(operators, createChange(actions));
  }

  private void submitChange(SignedOperatorChange change) {
    new ChangeDriver(driver).submitChange(change);
  }
}
