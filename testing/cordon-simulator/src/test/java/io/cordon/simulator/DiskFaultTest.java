package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedStateDisk;
import io.cordon.node.Node;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Faults of the page files under load. The simulator's invariants reject a wrong answer and the
 * exclusion of a correct domain, and every run ends by reading back the confirmed writes.
 */
class DiskFaultTest {
  /** Both are members of the group of four, so no receipt exists without one of them. */
  private static final List<Integer> FAULTY_HOSTS = List.of(0, 1);

  private final RankedCluster cluster =
      new RankedCluster(RankedCluster.createBuilder(7, 4), IntStream.empty());

  @Test
  void aPowerLossOfAllHostsNeedsNoTransferAndChangesNoMember() {
    cluster.runSteps(
        () -> {
          List<Member> members = cluster.getGroup().getView().getMembersList();
          waitForSnapshot(0);
          cluster.simulation.cluster.getHosts().forEach(SimulatedHost::restart);

          cluster.waitForReceipt(15_000);
          assertThat(cluster.sumCounter("replica_transferred_bytes")).isZero();
          assertUnchanged(members);
        });
  }

  @Test
  void aTransientReadErrorOnlyDelaysExecution() {
    cluster.runSteps(
        () -> {
          List<Member> members = cluster.getGroup().getView().getMembersList();
          long startMs = cluster.getTimeMs();
          applyToFaultyDisks(disk -> disk.setFailsReads(true));
          cluster.simulation.runForMs(800);
          assertThat(getMetric(0, "replica_unexecuted_heights")).isGreaterThan(2);
          applyToFaultyDisks(disk -> disk.setFailsReads(false));

          cluster.assertNoFailureSince(startMs);
          assertUnchanged(members);
        });
  }

  @Test
  void anObjectRecoversAfterNoHostCouldReadItsPagesAtTheStart() {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> hosts = cluster.simulation.cluster.getHosts();
          hosts.forEach(host -> host.getStateDisk().setFailsReads(true));
          hosts.forEach(SimulatedHost::restart);
          cluster.simulation.runForMs(300);
          hosts.forEach(host -> host.getStateDisk().setFailsReads(false));

          cluster.waitForReceipt(20_000);
        });
  }

  @Test
  void copiesServeAgainWithoutATransferAfterAllOfThemCountedAsDamaged() {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> hosts = cluster.simulation.cluster.getHosts();
          hosts.forEach(host -> host.getStateDisk().setFailsReads(true));
          cluster.simulation.runForMs(4_000);
          assertThat(Views.hasQuorum(cluster.getGroup().getView())).isFalse();
          hosts.forEach(host -> host.getStateDisk().setFailsReads(false));
          // No second copy fits.
          hosts.forEach(host -> host.getStateDisk().setFull(true));

          cluster.waitForReceipt(20_000);
        });
  }

  @Test
  void anObjectIsCopiedFromOpenFilesAfterAllHostsLostTheirSegments() {
    cluster.runSteps(
        () -> {
          List<Member> members = cluster.getGroup().getView().getMembersList();
          List<SimulatedHost> hosts = cluster.simulation.cluster.getHosts();
          hosts.forEach(host -> host.getStateDisk().unlinkFiles(".pages"));
          cluster.waitUntil(
              "the group has only new members",
              () ->
                  Collections.disjoint(cluster.getGroup().getView().getMembersList(), members)
                      && Views.hasQuorum(cluster.getGroup().getView()),
              40_000);

          hosts.forEach(SimulatedHost::restart);
          cluster.waitForReceipt(20_000);
        });
  }

  @Test
  void membersThatCannotReadAreReplaced() {
    cluster.runSteps(
        () -> {
          long startMs = cluster.getTimeMs();
          applyToFaultyDisks(disk -> disk.setFailsReads(true));

          cluster.waitUntil(
              "learners are promoted",
              () -> cluster.listMemberDomains().equals(List.of(2, 3, 4, 5)),
              5_000);
          cluster.assertNoFailureSince(startMs);
          assertThat(cluster.sumCounter("replica_accusations")).isZero();
        });
  }

  @Test
  void aHostThatCannotReadCompletesNoFurtherCopy() {
    cluster.runSteps(
        () -> {
          applyToFaultyDisks(disk -> disk.setFailsReads(true));
          cluster.waitUntil(
              "both members have resigned",
              () -> Collections.disjoint(cluster.listHolderDomains(), FAULTY_HOSTS),
              5_000);

          for (int step = 0; step < 300; step++) {
            cluster.simulation.runForMs(100);
            assertThat(cluster.listHolderDomains()).doesNotContainAnyElementsOf(FAULTY_HOSTS);
            assertThat(getMetric(0, "replica_copies")).isLessThanOrEqualTo(3);
          }
        });
  }

  @Test
  void membersThatReadFlippedBitsAreRepaired() {
    cluster.runSteps(
        () -> {
          List<Member> damagedMembers =
              cluster.getGroup().getView().getMembersList().stream()
                  .filter(member -> FAULTY_HOSTS.contains(member.getHost()))
                  .toList();
          long startMs = cluster.getTimeMs();
          applyToFaultyDisks(
              disk -> assertThat(disk.flipBits(new byte[1_000])).isGreaterThan(1_000));

          cluster.waitUntil(
              "both hosts hold a copy under a new id",
              () ->
                  Collections.disjoint(Views.listHolders(cluster.getGroup()), damagedMembers)
                      && cluster.listHolderDomains().containsAll(FAULTY_HOSTS),
              15_000);
          long errorCount = cluster.sumCounter("page_errors");
          cluster.assertNoFailureSince(startMs);
          assertThat(cluster.sumCounter("page_errors")).isPositive().isEqualTo(errorCount);
          assertThat(cluster.sumCounter("replica_accusations")).isZero();
          assertThat(cluster.simulation.getClusterState().getGlobalState().getPurgatoryList())
              .isEmpty();
        });
  }

  @Test
  void slowSyncsOfPagesDelayNoRequest() {
    cluster.runSteps(
        () -> {
          List<Member> members = cluster.getGroup().getView().getMembersList();
          long startMs = cluster.getTimeMs();
          applyToFaultyDisks(disk -> disk.setSyncLatency(Latency.ofMs(1_500, 1_500)));

          waitForSnapshot(0);
          cluster.assertNoFailureSince(startMs);
          assertUnchanged(members);
        });
  }

  @Test
  void hostsThatCannotWritePagesKeepTheirHistoryAndRestartFromIt() {
    cluster.runSteps(
        () -> {
          List<Member> members = cluster.getGroup().getView().getMembersList();
          long startMs = cluster.getTimeMs();
          applyToFaultyDisks(disk -> disk.setFull(true));
          cluster.waitUntil("writes fail", () -> getMetric(0, "page_errors") > 10, 30_000);
          cluster.assertNoFailureSince(startMs);

          FAULTY_HOSTS.forEach(host -> cluster.getHost(host).restart());
          cluster.waitForReceipt(5_000);
          applyToFaultyDisks(disk -> disk.setFull(false));
          waitForSnapshot(0);
          assertUnchanged(members);
        });
  }

  @Test
  void aHostThatIsShortOfSpaceSaysSoAndNoRequestFails() {
    cluster.runSteps(
        () -> {
          List<Member> members = cluster.getGroup().getView().getMembersList();
          Node node = cluster.getHost(0).getHandler(Node.class);
          long startMs = cluster.getTimeMs();
          applyToFaultyDisks(disk -> disk.setCapacityBytes(disk.countBytes() + (4 << 20)));
          cluster.waitUntil(
              "the host reports its disk",
              () -> node.getStatus().getNotReadyReason().contains("short of space"),
              12_000);
          cluster.assertNoFailureSince(startMs);

          applyToFaultyDisks(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
          cluster.waitUntil(
              "the host is ready", () -> node.getStatus().getNotReadyReason().isEmpty(), 12_000);
          assertUnchanged(members);
        });
  }

  private void waitForSnapshot(int host) {
    long snapshotCount = getMetric(host, "replica_snapshots");
    cluster.waitUntil(
        "a snapshot is durable",
        () -> getMetric(host, "replica_snapshots") > snapshotCount,
        40_000);
  }

  private void assertUnchanged(List<Member> members) {
    assertThat(cluster.getGroup().getView().getMembersList()).isEqualTo(members);
    assertThat(cluster.simulation.getClusterState().getGlobalState().getPurgatoryList()).isEmpty();
    assertThat(cluster.sumCounter("replica_accusations")).isZero();
  }

  private void applyToFaultyDisks(Consumer<SimulatedStateDisk> action) {
    FAULTY_HOSTS.forEach(host -> action.accept(cluster.getHost(host).getStateDisk()));
  }

  private long getMetric(int host, String name) {
    return cluster.getHost(host).getEnvironment().getMetrics().getValue(name);
  }
}
