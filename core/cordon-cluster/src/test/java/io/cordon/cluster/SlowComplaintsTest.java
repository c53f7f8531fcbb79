package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Complaints about a member that is late but delivers. Seven of 13 domains are a majority. */
class SlowComplaintsTest {
  private LogDriver driver = LogDriver.startGroupWithLearners(13, 1, 7, 1);

  @Test
  void aMajorityThatIncludesASlowComplaintDisplacesWithoutPurgatory()
      throws InvalidMessageException {
    Member member = driver.getMembers(0).getFirst();
    driver.addComplaints(member, 6);
    addSlowComplaints(member, IntStream.of(6));
    driver.runFor(500);

    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_COMPLAINTS);
    assertThat(driver.machine.listIneligibleDomains(0)).containsExactly(member.getDomain());
    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  @Test
  void aSlowMemberThatStopsDeliveringEntersPurgatory() {
    driver = LogDriver.startGroup(13, 1, 13);
    Member member = driver.getMembers(0).getFirst();
    addSlowComplaints(member, IntStream.range(0, 13));
    driver.runFor(500);
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.addComplaints(member, 7);
    driver.runFor(500);
    assertThat(driver.getPurgatoryHosts()).containsExactly(member.getHost());
  }

  @Test
  void protocolVersion2IgnoresSlowComplaints() {
    driver =
        new LogDriver(
            TestCluster.newBuilder().setProtocolVersion(2).setDomains(13, 1).setObjects(1, 7));
    driver.runFor(5_000);
    addSlowComplaints(driver.getMembers(0).getFirst(), IntStream.range(0, 13));
    driver.runFor(5_000);

    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  private void addSlowComplaints(Member member, IntStream domains) {
    long encoding = new Complaint(member.getReplicaId(), /* slow= */ true).encodeComplaint();
    domains.forEach(domain -> driver.getPayload(domain).addComplaintReplicaIds(encoding));
  }
}
