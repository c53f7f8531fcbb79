package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Groups that need slow domains for a quorum, and get no member in any other. */
class SlowDomainTest {
  private static final int SHARD_COUNT = 12;

  @Test
  void aSlowDomainReplacesOnlyItsMembersWithComplaints() {
    LogDriver driver = startCluster(4);
    driver.silentDomains.add(3);
    driver.runFor(10_000);
    driver.records.clear();

    addSlowComplaints(driver, /* domain= */ 0, /* complainantCount= */ 3);
    driver.runFor(60_000);

    assertThat(driver.getRemovalCauses())
        .containsExactly(Cause.CAUSE_COMPLAINTS, Cause.CAUSE_COMPLAINTS);
  }

  @Test
  void slowDomainsDoNotDisplaceEachOther() {
    LogDriver driver = startCluster(10);
    driver.joinFilter = candidate -> candidate.getDomain() < 3;

    IntStream.range(0, 3)
        .forEach(domain -> addSlowComplaints(driver, domain, /* complainantCount= */ 6));
    driver.runFor(40_000);
    driver.records.clear();
    driver.runFor(60_000);

    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  private static LogDriver startCluster(int domainCount) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setParameters(LogDriver.createCopyParameters(Math.min(5, domainCount)))
                .setDomains(domainCount, 4)
                .setObjects(SHARD_COUNT, 4));
    driver.runFor(25_000);
    return driver;
  }

  /** Complains about one member on each of two hosts of {@code domain}. */
  private static void addSlowComplaints(LogDriver driver, int domain, int complainantCount) {
    Map<Integer, Member> membersByHost = new TreeMap<>();
    IntStream.range(0, SHARD_COUNT)
        .mapToObj(driver::getMembers)
        .flatMap(List::stream)
        .filter(member -> member.getDomain() == domain)
        .forEach(member -> membersByHost.putIfAbsent(member.getHost(), member));
    for (Member member : List.copyOf(membersByHost.values()).subList(0, 2)) {
      long encoding = new Complaint(member.getReplicaId(), /* slow= */ true).encodeComplaint();
      IntStream.range(0, complainantCount)
          .forEach(complainant -> driver.getPayload(complainant).addComplaintReplicaIds(encoding));
    }
  }
}
