package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Domain 0 of seven gets no block committed, and others report that it is catching up. */
class LaggingDomainTest {
  private static final int SHARD_COUNT = 8;

  private LogDriver driver = createDriver(3);

  @Test
  void itsMembersAreDisplacedAtTheSuspicionTimeoutWithoutPurgatory() {
    runWithReports(3, 4_500);
    assertThat(driver.getRemovalCauses()).containsOnly(Cause.CAUSE_COMPLAINTS);
    assertThat(listLaggingMembers()).isEmpty();

    runWithReports(3, 60_000);
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.silentDomains.clear();
    driver.runUntil(() -> !listLaggingMembers().isEmpty(), 5_000);
  }

  @Test
  void underProtocolVersion4ItsMembersStayUntilTheyDelayEightCheckpoints() {
    driver = createDriver(4);
    runWithReports(3, 20_000);
    assertThat(driver.getRemovalCauses()).isEmpty();

    Member member = listLaggingMembers().getFirst();
    for (int second = 0; second < 12; second++) {
      driver.orderBatch(ReplicaIds.getShard(member.getReplicaId()));
      runWithReports(3, 1_000);
    }

    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_COMPLAINTS);
    assertThat(listLaggingMembers()).isNotEmpty().doesNotContain(member);
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "2, 6"})
  void reportsOfFDomainsOrUnderProtocolVersion2DelayNoConviction(int version, int reporterCount) {
    driver = createDriver(version);
    runWithReports(reporterCount, 4_000);

    assertThat(driver.getPurgatoryHosts()).containsExactly(0, 1, 2);
  }

  @Test
  void itIsConvictedOneSuspicionTimeoutAfterTheLastReports() {
    runWithReports(3, 10_000);
    runWithReports(2, 4_000);

    assertThat(driver.getPurgatoryHosts()).containsExactly(0, 1, 2);
  }

  @Test
  void complaintsDuringItsLagDoNotMakeItLate() {
    driver.joinFilter = _ -> false;
    runWithReports(3, 5_000);
    assertThat(listLaggingMembers().stream().map(Member::getHost).distinct()).hasSizeGreaterThan(1);
    listLaggingMembers().forEach(member -> driver.addComplaints(member, 6));
    runWithReports(3, 1_000);
    driver.silentDomains.clear();
    driver.runFor(1_000);

    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  private static LogDriver createDriver(int protocolVersion) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(protocolVersion)
                .setDomains(7, 3)
                .setObjects(SHARD_COUNT, 5));
    driver.runFor(25_000);
    driver.silentDomains.add(0);
    return driver;
  }

  private void runWithReports(int reporterCount, long durationMs) {
    for (long endMs = driver.logTimeMs + durationMs; driver.logTimeMs < endMs; ) {
      IntStream.rangeClosed(1, reporterCount)
          .forEach(domain -> driver.getPayload(domain).addHostReportsBuilder().setHost(0));
      driver.applyCommit();
    }
  }

  private List<Member> listLaggingMembers() {
    return IntStream.range(0, SHARD_COUNT)
        .boxed()
        .flatMap(shard -> driver.getMembers(shard).stream())
        .filter(member -> member.getDomain() == 0)
        .toList();
  }
}
