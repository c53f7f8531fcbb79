package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Groups of 9 in 10 domains lose domain 1, so each has exactly one spare domain. */
class SpareInPurgatoryTest {
  private static final int SHARD_COUNT = 10;

  private final LogDriver driver =
      new LogDriver(
          TestCluster.newBuilder()
              .setParameters(LogDriver.createCopyParameters(9))
              .setDomains(10, 1)
              .setObjects(SHARD_COUNT, 9));

  @Test
  void theOnlySpareDomainReplacesAConvictedReplicaWithinThirtySeconds() {
    driver.runFor(25_000);

    assertReplacementOfConvictedDomain();
  }

  @Test
  void aSpareDomainThatWasLateReplacesAConvictedReplicaWithinThirtySeconds() {
    driver.runFor(25_000);
    addComplaintsAboutFirstDomain();
    driver.runFor(30_000);
    assertThat(driver.getPurgatoryHosts()).containsExactly(0);

    assertReplacementOfConvictedDomain();
  }

  @Test
  void aTransferOfTenSecondsReplacesAConvictedReplicaWithinThirtySeconds() {
    driver.runFor(25_000);
    driver.transferMs = 10_000;

    assertReplacementOfConvictedDomain();
  }

  @Test
  @ExpectedFailure(
      reason = "The transfer to the only spare domain starts after 30 s of its purgatory",
      messagePattern = "group sizes 30 s after the conviction")
  void aSpareDomainThatHasJustEnteredPurgatoryReplacesAConvictedReplicaWithinThirtySeconds() {
    driver.runFor(25_000);
    driver.transferMs = 10_000;
    addComplaintsAboutFirstDomain();
    driver.runUntil(() -> driver.getPurgatoryHosts().contains(0), 5_000);

    assertReplacementOfConvictedDomain();
  }

  private void addComplaintsAboutFirstDomain() {
    for (Member member : listMembers(0).subList(0, 2)) {
      for (int complainant = 1; complainant <= 6; complainant++) {
        driver
            .getPayload(complainant)
            .addComplaintReplicaIds(
                new Complaint(member.getReplicaId(), /* slow= */ false).encodeComplaint());
      }
    }
  }

  private void assertReplacementOfConvictedDomain() {
    driver.addCorroborations(List.of(6, 7, 8, 9), /* accusedHost= */ 1);
    driver.runUntil(() -> listMembers(1).isEmpty(), 10_000);
    driver.runFor(30_000);

    assertThat(IntStream.range(0, SHARD_COUNT).map(shard -> driver.getMembers(shard).size()))
        .as("group sizes 30 s after the conviction")
        .containsOnly(9);
  }

  private List<Member> listMembers(int domain) {
    return IntStream.range(0, SHARD_COUNT)
        .boxed()
        .flatMap(shard -> driver.getMembers(shard).stream())
        .filter(member -> member.getDomain() == domain)
        .toList();
  }
}
