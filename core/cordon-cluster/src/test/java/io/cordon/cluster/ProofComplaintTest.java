package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import org.junit.jupiter.api.Test;

/** Members of a group of five complain for 30 s that too few learners sign. */
class ProofComplaintTest {
  private final LogDriver driver = LogDriver.startGroup(13, 1, 5);

  @Test
  void oneHostileMemberAddsNoLearner() {
    assertNoFurtherLearner(1);
  }

  @Test
  void twoHostileMembersAddNoLearner() {
    assertNoFurtherLearner(2);
  }

  @Test
  void aMajorityRaisesTheShardToTwoFPlusTwoCopies() {
    addComplaints(3);

    assertThat(Views.listHolders(driver.clusterState.getGroup(0))).hasSize(10);
  }

  private void assertNoFurtherLearner(int hostileCount) {
    int initialCount = driver.clusterState.getGroup(0).getCandidatesCount();
    addComplaints(hostileCount);

    assertThat(driver.clusterState.getGroup(0).getCandidatesCount())
        .as("learner count")
        .isEqualTo(initialCount);
  }

  private void addComplaints(int memberCount) {
    long complaint = Complaint.createAboutLearners(0).encodeComplaint();
    for (int step = 0; step < 30; step++) {
      for (int domain : driver.getMemberDomains(0).subList(0, memberCount)) {
        driver.getPayload(domain).addComplaintReplicaIds(complaint);
      }
      driver.runFor(1_000);
    }
  }
}
