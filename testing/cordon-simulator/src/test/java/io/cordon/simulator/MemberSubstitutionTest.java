package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Removal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard of 7 members and 4 learners, in 13 domains. */
class MemberSubstitutionTest {
  @Test
  void threePausedMembersYieldAndReturnUnderTheirIds() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(13, 7), IntStream.empty());
    cluster.runSteps(
        () -> {
          cluster.simulation.runForMs(5_000);
          List<Long> replicaIds = listHolderIds(cluster);
          List<SimulatedHost> hosts = IntStream.range(0, 3).mapToObj(cluster::getHost).toList();
          long resumeMs = cluster.getTimeMs() + 2_000;
          hosts.forEach(SimulatedHost::pause);

          cluster.waitUntil(
              "the substitution", () -> cluster.listMemberDomains().getFirst() == 3, 1_500);
          cluster.simulation.runForMs(resumeMs - cluster.getTimeMs());
          hosts.forEach(SimulatedHost::resume);
          cluster.waitUntil("the return", () -> cluster.listMemberDomains().getLast() == 6, 35_000);

          cluster.assertNoFailureSince(0);
          assertThat(listHolderIds(cluster)).isEqualTo(replicaIds);
          assertThat(listRemovalCauses(cluster))
              .containsOnly(Cause.CAUSE_SUBSTITUTED, Cause.CAUSE_DISPLACED);
          assertThat(cluster.simulation.monitor.getLog().getRecords())
              .noneMatch(record -> record.hasPurgatoryChange());
        });
  }

  /** They keep reporting checkpoints, so they remain eligible learners. */
  @Test
  void membersOfTheFirstRanksThatWithholdAreSubstitutedBeforeARequestFails() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(13, 7), IntStream.range(0, 4));
    cluster.runSteps(
        () -> {
          cluster.simulation.runForMs(5_000);
          cluster.payloadEditor = Payload.Builder::clearVotes;

          cluster.waitUntil(
              "a correct quorum", () -> cluster.listMemberDomains().get(2) > 3, 2_500);
          cluster.simulation.runForMs(70_000);

          cluster.assertNoFailureSince(0);
          assertThat(StagedAttack.listSanctionedHosts(cluster.simulation))
              .allMatch(cluster::isHostile);
        });
  }

  private static List<Long> listHolderIds(RankedCluster cluster) {
    return Views.listHolders(cluster.getGroup()).stream()
        .map(Member::getReplicaId)
        .sorted()
        .toList();
  }

  private static List<Cause> listRemovalCauses(RankedCluster cluster) {
    return cluster.simulation.monitor.getLog().getRecords().stream()
        .flatMap(record -> record.getViewChange().getRemovalsList().stream())
        .map(Removal::getCause)
        .toList();
  }
}
