package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GroupTransition;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four domains have one standby each, and one other host with a member. */
class HostRemovalTest {
  private LogDriver driver = LogDriver.startGroup(4, 2, 4);

  @ParameterizedTest
  @CsvSource({
    "4, false, only standbys store the log.*",
    "4, true, only standbys store the log.*",
    "3, false, only standbys store the log.*",
    "2, true, 2 domains would lose a majority of their standbys.*",
    "1, false, ''"
  })
  void moreThanFDomainsMustKeepAHostThatStoresTheLog(
      int replacedCount, boolean allowsStall, String errorPattern) {
    Roster roster = driver.clusterState.getRoster();
    OperatorChange.Builder change = OperatorChange.newBuilder().setAllowStall(allowsStall);
    for (int domain = 0; domain < replacedCount; domain++) {
      List<Integer> hosts = roster.getActiveHosts(domain);
      change
          .addActionsBuilder()
          .getSetStandbysBuilder()
          .setDomain(roster.getDomain(domain).getName())
          .addHosts(roster.getHost(hosts.getLast()).getName());
      change.addActionsBuilder().setRemoveHost(roster.getHost(hosts.getFirst()).getName());
    }

    assertThat(applyChange(change)).matches(errorPattern);
  }

  /** Seven domains, so Q - f - 1 is 2. */
  @ParameterizedTest
  @CsvSource({"4, ''", "5, 2 running domains would lose a majority of their standbys.*"})
  void oneRunningDomainDepartsAtATimeIfAQuorumEndsEpochs(int genesisVersion, String errorPattern) {
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(genesisVersion)
                .setDomains(7, 2)
                .setObjects(1, 4));
    driver.applyCommit();
    OperatorChange.Builder change = OperatorChange.newBuilder().addAllowLossOfObjects(0);
    for (int domain = 0; domain < 2; domain++) {
      change
          .addActionsBuilder()
          .setRemoveDomain(driver.clusterState.getRoster().getDomain(domain).getName());
    }

    assertThat(applyChange(change.setAllowStall(true))).matches(errorPattern);
  }

  @Test
  void theHostsOfAShardWithoutAQuorumAreRemovedOnlyIfOperatorsAcceptItsLoss() {
    OperatorChange.Builder change = createRemoval(convictMembers());

    assertThat(applyChange(change)).startsWith("object 0 has 0 members and needs 3");
    assertThat(applyChange(change.addAllowLossOfObjects(1))).endsWith("--allow-loss 0");
    assertThat(applyChange(change.addAllowLossOfObjects(0))).isEmpty();
  }

  @Test
  void membersThatAreDownInTheGracePeriodCountAsNoHolders() {
    List<Member> members = driver.getMembers(0);
    driver.logTimeMs += 10_000;
    reportHostsDown(members.subList(1, 4));
    driver.applyCommit();

    assertThat(applyChange(createRemoval(members.subList(0, 1))))
        .startsWith("object 0 has 1 members and needs 3");
    assertThat(driver.getMembers(0)).isEqualTo(members);
  }

  @Test
  void aSmallerGroupSizeDoesNotPermitTheRemovalOfAQuorum() {
    OperatorChange.Builder change = createRemoval(driver.getMembers(0).subList(1, 4));
    change.addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(1);

    assertThat(applyChange(change)).contains("latest writes in 3 domains, limit 1");
  }

  @Test
  void formerMembersAreRemovedOnlyAfterACheckpointOfALaterView() {
    // With learners, the former members would stay holders of the shard.
    driver = LogDriver.startGroup(4, 2, 4, LogDriver.createCopyParameters(1));
    List<Member> members = driver.getMembers(0);
    driver.stallingDomains.add(members.getFirst().getDomain());
    assertThat(applyChange(createResize(1)))
        .startsWith("object 0 would have 1 copies, expected at least 3");
    assertThat(applyChange(createResize(1).addAllowLossOfObjects(0))).isEmpty();
    assertThat(driver.getMembers(0)).containsExactly(members.getFirst());
    OperatorChange.Builder removal = createRemoval(members.subList(1, 4));

    assertThat(applyChange(removal)).contains("latest writes in 3 domains, limit 0");
    assertThat(driver.machine.listGroupTransitions().getFirst().getFormerHostsList()).hasSize(3);

    driver.stallingDomains.clear();
    driver.runFor(5_000);
    assertThat(driver.machine.listGroupTransitions()).isEmpty();
    new ChangeDriver(driver).removeHostsInTurn(members.subList(1, 4));
  }

  @Test
  void aGroupThatCannotGrowReportsItsTargetCount() {
    driver = LogDriver.startGroup(5, 1, 4);
    driver.joinFilter = _ -> false;
    driver.orderBatch(0);
    driver.runFor(3_000);
    assertThat(applyChange(createResize(5))).isEmpty();

    assertThat(driver.machine.listGroupTransitions())
        .containsExactly(GroupTransition.newBuilder().setTargetCount(5).build());
  }

  @Test
  void protocolVersion2KeepsItsRulesAndItsSignedFields() {
    driver =
        new LogDriver(
            TestCluster.newBuilder().setProtocolVersion(2).setDomains(4, 2).setObjects(1, 4));
    driver.runFor(25_000);
    OperatorChange.Builder change = createRemoval(convictMembers());

    ChangeDriver changes = new ChangeDriver(driver);
    changes.submitChange(
        changes.signChange(List.of(0, 1), change.clone().addAllowLossOfObjects(0)));
    assertThat(driver.records).noneMatch(ManagementRecord::hasOperatorChange);
    assertThat(applyChange(change)).isEmpty();
  }

  private void reportHostsDown(List<Member> members) {
    for (Member member : members) {
      driver
          .getPayload(member.getDomain())
          .addHostReportsBuilder()
          .setHost(member.getHost())
          .setDown(true);
    }
  }

  private List<Member> convictMembers() {
    List<Member> members = driver.getMembers(0);
    reportHostsDown(members);
    driver.joinFilter = _ -> false;
    driver.runUntil(() -> driver.getMembers(0).isEmpty(), 30_000);
    return members;
  }

  private OperatorChange.Builder createRemoval(List<Member> members) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    for (Member member : members) {
      change
          .addActionsBuilder()
          .setRemoveHost(driver.clusterState.getRoster().getHost(member.getHost()).getName());
    }
    return change;
  }

  private static OperatorChange.Builder createResize(int replicaCount) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(replicaCount);
    return change;
  }

  private String applyChange(OperatorChange.Builder change) {
    return new ChangeDriver(driver).applyChange(change);
  }
}
