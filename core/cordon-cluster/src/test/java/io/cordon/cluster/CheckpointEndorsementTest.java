package io.cordon.cluster;

import static io.cordon.cluster.LogDriver.CORRECT_ROOT;
import static io.cordon.cluster.LogDriver.WRONG_ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group of four in 19 domains, so a checkpoint needs four endorsers besides all members. */
class CheckpointEndorsementTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(19, 1, 4, 0);
  private final List<Integer> otherDomains =
      IntStream.range(0, 19)
          .boxed()
          .filter(domain -> !driver.getMemberDomains(0).contains(domain))
          .toList();
  private long height;

  @BeforeEach
  void reportCheckpointWithThreeEndorsements() {
    driver.orderBatch(0);
    driver.submitsEndorsements = false;
    height = driver.entries.getLast().getHeight();
    driver.addEndorsement(otherDomains.get(0), 0, height, CORRECT_ROOT);
    driver.addEndorsement(otherDomains.get(1), 0, height, CORRECT_ROOT);
    driver.addEndorsement(otherDomains.getLast(), 0, height, CORRECT_ROOT);
    driver.runFor(2_000);
  }

  @Test
  void aCheckpointIsCertifiedOnlyByFPlusTwoDomains() {
    assertThat(driver.getLatestCheckpoint(0).getHeight()).isLessThan(height);

    driver.addEndorsement(otherDomains.get(2), 0, height, CORRECT_ROOT);
    driver.applyCommit();

    assertThat(driver.getLatestCheckpoint(0).getHeight()).isEqualTo(height);
  }

  @Test
  void aDomainCountsOnceAndOnlyForItsRootAndOrder() {
    driver.addEndorsement(otherDomains.get(0), 0, height, CORRECT_ROOT);
    driver.addEndorsement(driver.getMemberDomains(0).getFirst(), 0, height, CORRECT_ROOT);
    driver.addEndorsement(otherDomains.get(2), 0, height, WRONG_ROOT);
    driver.addEndorsement(otherDomains.get(2), 0, height, CORRECT_ROOT);
    driver.addEndorsement(otherDomains.get(3), 0, height, CORRECT_ROOT);
    driver.getPayload(otherDomains.get(3)).getCheckpointReportsBuilder(0).setOrderHash(WRONG_ROOT);
    driver.runFor(2_000);

    assertThat(driver.getLatestCheckpoint(0).getHeight()).isLessThan(height);
  }

  @Test
  void endorsersCertifyNothingWithoutAQuorumOfMembers() {
    otherDomains.forEach(domain -> driver.addEndorsement(domain, 0, height, WRONG_ROOT));
    driver.runFor(2_000);

    assertThat(driver.getLatestCheckpoint(0).getHeight()).isLessThan(height);
    assertThat(driver.clusterState.getGroup(0).getDisputedHeightsList()).isEmpty();
  }
}
