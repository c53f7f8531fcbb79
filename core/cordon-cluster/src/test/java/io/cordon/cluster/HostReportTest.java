package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four domains of two hosts. Host 1 is in domain 0, and is not a standby. */
class HostReportTest {
  private static final long STALL_MS = 10_000;

  private final LogDriver driver = LogDriver.startGroup(4, 2, 4);
  private final ChangeDriver changes = new ChangeDriver(driver);

  @Test
  void aReportThatPrecedesTheGapOfAStallLeavesTheHostItsGracePeriod() {
    driver.runFor(25_000);
    commitDownReport(STALL_MS);
    driver.applyCommit();
    driver.logTimeMs += STALL_MS;

    driver.runFor(15_000);
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.runFor(6_000);
    assertThat(driver.getPurgatoryHosts()).containsExactly(1);
  }

  @Test
  void aClockThatIsAheadDelaysTheConvictionByASecond() {
    driver.runFor(25_000);
    commitDownReport(STALL_MS);

    driver.runFor(1_200);

    assertThat(driver.getPurgatoryHosts()).containsExactly(1);
  }

  @Test
  void addedHostsBecomeTheStandbysOfTwoDomainsOnlyAfterTheyAreHeard() {
    Roster roster = driver.clusterState.getRoster();
    OperatorChange.Builder addition = OperatorChange.newBuilder();
    OperatorChange.Builder promotion = OperatorChange.newBuilder();
    for (int domain : List.of(0, 1)) {
      String name = roster.getDomain(domain).getName();
      int host = roster.getHostCount() + domain;
      addition
          .addActionsBuilder()
          .getAddHostBuilder()
          .setDomain(name)
          .setHost(
              roster.getHost(0).toBuilder()
                  .setName("host" + host)
                  .setAddress("127.1.0." + host)
                  .setPublicKey(
                      driver.cluster.getScheme().derivePublicKey(TestCluster.getHostKey(host))));
      promotion.addActionsBuilder().getSetStandbysBuilder().setDomain(name).addHosts("host" + host);
    }
    changes.submitChange(changes.signChange(List.of(0, 1), addition));

    assertThat(changes.applyChange(promotion)).contains("these would not be running");

    changes.reportHostsFrom(roster.getHostCount());
    driver.applyCommit();
    assertThat(changes.applyChange(promotion)).isEmpty();
  }

  private void commitDownReport(long leadMs) {
    Payload.Builder payload = Payload.newBuilder();
    payload.addHostReportsBuilder().setHost(1).setDown(true);
    driver.extraBlocks.add(
        new DomainBlock(
            0,
            driver.clusterState.getCommitIndex(),
            driver.logTimeMs + leadMs,
            /* equivocation= */ false,
            payload.build().toByteString()));
    driver.applyCommit();
  }
}
