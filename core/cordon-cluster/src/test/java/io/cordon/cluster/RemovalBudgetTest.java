package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of five in 15 domains of seven hosts: f is 4, and one more domain raises it. */
class RemovalBudgetTest {
  private static final String UNSETTLED = "object 0 has settled no checkpoint since a change that ";

  private LogDriver driver = LogDriver.startGroup(15, 7, 5);

  @Test
  void oneChangeRemovesHostsOfOnlyOneDomain() {
    assertThat(applyChange(createRemoval("d01-h05", "d02-h05")))
        .startsWith("the change removes hosts of d01, d02, so object 0");
    assertThat(applyChange(createRemoval("d01-h05", "d01-h06"))).isEmpty();
  }

  @Test
  void aSecondDomainWaitsUntilALaterCheckpointHasSettled() {
    startWithoutRemovalDelay();
    driver.joinFilter = _ -> false;
    assertThat(applyChange(createRemoval("d01-h05"))).isEmpty();
    driver.runFor(5_000);
    assertThat(applyChange(createRemoval("d02-h05")))
        .startsWith(UNSETTLED + "removes hosts of d01,");
    assertThat(applyChange(createRemoval("d01-h06"))).isEmpty();

    driver.joinFilter = _ -> true;
    driver.runFor(5_000);
    assertThat(applyChange(createRemoval("d02-h05"))).isEmpty();
  }

  @Test
  void theDelayOfASecondDomainsRemovalEndsInARefusalUnlessALaterCheckpointSettles() {
    driver.joinFilter = _ -> false;
    assertThat(applyChange(createRemoval("d01-h05"))).isEmpty();
    driver.runFor(5_000);
    assertThat(applyChange(createRemoval("d02-h05")))
        .startsWith(UNSETTLED + "removes hosts of d01,");

    driver.joinFilter = _ -> true;
    driver.runFor(5_000);
    assertThat(applyChange(createRemoval("d01-h06"))).isEmpty();
    assertThat(applyChange(createRemoval("d02-h05"))).isEmpty();
  }

  @Test
  void anIdleShardSettlesACheckpointAfterTheRemovalOfADomainWithoutACopy() {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().setRemoveDomain("d%02d".formatted(listEndorserDomains().getFirst()));
    long height = driver.clusterState.getHead(0).getHeight();

    assertThat(applyChange(change)).isEmpty();
    driver.runFor(3_000);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isGreaterThan(height);
    assertThat(driver.machine.listGroupTransitions()).isEmpty();
  }

  @Test
  void anAllowedLossCountsAgainstLaterChanges() {
    driver.joinFilter = _ -> false;
    assertThat(applyChange(createRemoval("d01-h05", "d02-h05").addAllowLossOfObjects(0))).isEmpty();
    assertThat(applyChange(createRemoval("d01-h06")))
        .startsWith(UNSETTLED + "removes hosts of d01, d02,");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIncreaseOfFConsumesTheBudget(boolean delaysRemovals) {
    if (!delaysRemovals) {
      startWithoutRemovalDelay();
    }
    driver.joinFilter = _ -> false;
    assertThat(applyChange(addDomain(createRemoval("d01-h05"))))
        .startsWith("the change removes hosts of d01 and raises f,");
    assertThat(applyChange(addDomain(OperatorChange.newBuilder()))).isEmpty();
    assertThat(applyChange(createRemoval("d01-h05")))
        .startsWith(
            delaysRemovals
                ? "object 0 would keep complete copies in 5 domains"
                : UNSETTLED + "raises f,");
  }

  @Test
  void aStorageVoteDoesNotOutlastARemovalInItsDomain() {
    List<Integer> domains = listEndorserDomains();
    Batch batch = driver.createBatch(0, driver.getMembers(0).getFirst());
    ByteString digest = MessageDigests.hashBatch(batch);
    driver.submitsEndorsements = false;
    driver.addVotes(batch, driver.getMembers(0).subList(0, 4));
    commitStorageVote(batch, domains.get(0));
    assertThat(applyChange(createRemoval("d%02d-h05".formatted(domains.get(0))))).isEmpty();

    commitStorageVote(batch, domains.get(1));
    assertThat(driver.entries).extracting(OrderEntry::getBatchDigest).doesNotContain(digest);
    commitStorageVote(batch, domains.get(2));
    assertThat(driver.entries).extracting(OrderEntry::getBatchDigest).contains(digest);
  }

  @Test
  void protocolVersion3HasNoBudget() {
    driver =
        new LogDriver(
            TestCluster.newBuilder().setProtocolVersion(3).setDomains(15, 7).setObjects(1, 5));
    driver.runFor(5_000);
    long height = driver.clusterState.getHead(0).getHeight();

    assertThat(applyChange(createRemoval("d01-h06", "d02-h06"))).isEmpty();
    driver.runFor(3_000);
    assertThat(driver.clusterState.getHead(0).getHeight()).isEqualTo(height);
    assertThat(driver.machine.listGroupTransitions()).isEmpty();
  }

  @Test
  void aChangeThatHadToWaitForACheckpointIsAppliedWithItsFirstSignatures() {
    ChangeDriver changes = new ChangeDriver(driver);
    SignedOperatorChange second =
        changes.signChange(
            List.of(0, 1), createRemoval("d02-h05").setExpiryMs(driver.logTimeMs + 3_600_000));
    driver.joinFilter = _ -> false;
    assertThat(applyChange(createRemoval("d01-h05"))).isEmpty();
    changes.submitChange(second);
    assertThat(driver.records.stream().filter(ManagementRecord::hasOperatorChange))
        .allMatch(record -> record.getOperatorChange().getError().matches("|" + UNSETTLED + ".*"));
    assertThat(driver.clusterState.getRoster().getMembership().getHostsList())
        .noneMatch(host -> host.getName().equals("d02-h05") && host.getRemoved());
    driver.joinFilter = _ -> true;
    driver.runFor(10_000);

    changes.submitChange(second);

    assertThat(driver.clusterState.getRoster().getMembership().getHostsList())
        .as("d02-h05 is removed")
        .anyMatch(host -> host.getName().equals("d02-h05") && host.getRemoved());
  }

  /** Under protocol version 4, only the budget refuses a removal while learners do not report. */
  private void startWithoutRemovalDelay() {
    driver =
        new LogDriver(
            TestCluster.newBuilder().setProtocolVersion(4).setDomains(15, 7).setObjects(1, 5));
    driver.orderBatch(0);
    driver.runFor(5_000);
  }

  private List<Integer> listEndorserDomains() {
    List<Member> learners = driver.clusterState.getGroup(0).getCandidatesList();
    return driver.clusterState.getRoster().getActiveDomains().stream()
        .filter(domain -> !driver.getMemberDomains(0).contains(domain))
        .filter(domain -> learners.stream().noneMatch(learner -> learner.getDomain() == domain))
        .toList();
  }

  private void commitStorageVote(Batch batch, int domain) {
    Member endorser = Member.newBuilder().setReplicaId(batch.getShard()).build();
    driver.getPayload(domain).addVotes(LogDriver.createVote(batch, endorser));
    driver.runFor(500);
  }

  private OperatorChange.Builder addDomain(OperatorChange.Builder change) {
    Roster roster = driver.clusterState.getRoster();
    ByteString publicKey =
        driver.cluster.getScheme().derivePublicKey(TestCluster.getHostKey(roster.getHostCount()));
    change.addActionsBuilder().setAddDomain("new");
    change
        .addActionsBuilder()
        .getAddHostBuilder()
        .setDomain("new")
        .setHost(
            roster.getHost(0).toBuilder()
                .setName("new-h00")
                .setAddress("127.1.0.1")
                .setPublicKey(publicKey));
    change.addActionsBuilder().getSetStandbysBuilder().setDomain("new").addHosts("new-h00");
    return change;
  }

  private static OperatorChange.Builder createRemoval(String... hostNames) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    List.of(hostNames).forEach(name -> change.addActionsBuilder().setRemoveHost(name));
    return change;
  }

  private String applyChange(OperatorChange.Builder change) {
    return new ChangeDriver(driver).applyChange(change);
  }
}
