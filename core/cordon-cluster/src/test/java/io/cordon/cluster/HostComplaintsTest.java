package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seven domains of three hosts, without learners. Domain 0 has its members on the hosts 1 and 2.
 */
class HostComplaintsTest {
  private static final int SHARD_COUNT = 20;

  private final LogDriver driver =
      new LogDriver(
          TestCluster.newBuilder()
              .setParameters(LogDriver.createCopyParameters(5))
              .setDomains(7, 3)
              .setObjects(SHARD_COUNT, 5));

  @BeforeEach
  void waitForGracePeriod() {
    driver.runFor(25_000);
  }

  @ParameterizedTest
  @CsvSource({"3, false, false", "4, false, true", "4, true, false"})
  void complaintsOfWithholdingAddUpOverTheMembersOfAHost(
      int complainantCount, boolean slow, boolean convicted) {
    complainAboutDifferentMembers(/* host= */ 1, complainantCount, slow);

    assertThat(driver.getPurgatoryHosts()).isEqualTo(convicted ? List.of(1) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"10000, true", "25000, false"})
  void aConvictedHostCountsAgainstItsDomainForOnePeriod(long intervalMs, boolean late) {
    complainAboutDifferentMembers(/* host= */ 1, 4, /* slow= */ false);
    driver.runFor(intervalMs);
    assertThat(driver.getRemovalCauses()).hasSize(4);

    complainAboutDifferentMembers(/* host= */ 2, 4, /* slow= */ false);
    driver.runFor(15_000);

    assertThat(listMembers(/* host= */ 1).isEmpty()).isEqualTo(late);
  }

  private void complainAboutDifferentMembers(int host, int complainantCount, boolean slow) {
    List<Member> members = listMembers(host);
    for (int index = 0; index < complainantCount; index++) {
      driver
          .getPayload(index + 1)
          .addComplaintReplicaIds(
              new Complaint(members.get(index).getReplicaId(), slow).encodeComplaint());
    }
    driver.runFor(300);
  }

  private List<Member> listMembers(int host) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(driver::getMembers)
        .flatMap(List::stream)
        .filter(member -> member.getHost() == host)
        .toList();
  }
}
