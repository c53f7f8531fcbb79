package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * 20 shards on 400 hosts in four sites. A background transfer takes 150 s, and an urgent one 75.
 */
class RepairByNeedTest {
  private static final List<Integer> SITE =
      IntStream.range(0, 10).map(index -> index * ShardPlacementTest.SITE_COUNT).boxed().toList();

  private RepairModel model;
  private LogDriver driver;
  private int initialRecordCount;

  @Test
  void aLostDomainIsAwaitedAndThenEachCopysetGetsOneNewHost() {
    startCluster(28);
    driver.silentDomains.add(0);

    model.runFor(170_000);
    assertThat(listPlacements()).isEmpty();
    model.runUntil(() -> model.hasCopies(28), 330_000);

    assertThat(listPlacements()).hasSize(14);
    assertThat(listHostSets()).hasSize(10);
  }

  @Test
  void aLostSiteStartsNoTransferAndItsReturnRestoresTheInitialPlacement() {
    startCluster(28);
    Set<Set<Integer>> initialHostSets = listHostSets();
    driver.silentDomains.addAll(SITE);

    model.runFor(200_000);
    assertThat(listPlacements()).isEmpty();
    assertThat(model.areGroupsFull() && model.hasCopies(21)).isTrue();
    driver.silentDomains.clear();
    model.runUntil(
        () -> {
          assertThat(model.streamGroups())
              .noneMatch(group -> group.getUrgent() && model.hasCopies(21))
              .allMatch(
                  group -> group.getCandidatesCount() - group.getCompleteLearnersCount() <= 6);
          return model.hasCopies(28) && driver.machine.findPlacementProblem() == null;
        },
        800_000);

    assertThat(listHostSets()).isEqualTo(initialHostSets);
    assertThat(listPlacements().stream().filter(copy -> SITE.contains(copy.getDomain())))
        .hasSize(140);
  }

  @Test
  void belowTwentyCopiesRepairIsUrgentAndASlowTransferAddsNoCopy() {
    startCluster(20);
    driver.silentDomains.addAll(SITE);

    model.runFor(6_000);
    assertThat(model.streamGroups().filter(group -> group.getUrgent())).hasSize(20);
    int maxDomainCount = 0;
    for (int second = 0; second < 320 && !model.hasCopies(20); second++) {
      model.runFor(1_000);
      maxDomainCount = Math.max(maxDomainCount, countMaxDomains());
    }

    assertThat(model.hasCopies(20)).isTrue();

    assertThat(maxDomainCount).isEqualTo(20);
  }

  @Test
  void learnersThatLagUnderOverloadAreNotReplaced() {
    startCluster(28);
    driver.replicaLagMs =
        replica ->
            driver.getMembers(0).stream().anyMatch(member -> member.getHost() == replica.getHost())
                ? 0
                : 8_000;

    for (int second = 0; second < 70; second++) {
      driver.orderBatch(0);
      model.runFor(900);
    }

    assertThat(Views.countCompleteCopies(driver.clusterState.getGroup(0))).isLessThan(15);
    assertThat(listPlacements()).isEmpty();
  }

  private void startCluster(int copyCount) {
    model =
        new RepairModel(
            ShardPlacementTest.configureCluster(20, copyCount, ShardPlacementTest.SITE_COUNT));
    model.urgentTransferMs = 75_000;
    model.backgroundSlowdown = 2;
    driver = model.driver;
    initialRecordCount = driver.records.size();
  }

  private List<Member> listPlacements() {
    return Placements.listNewCandidates(driver, initialRecordCount);
  }

  private int countMaxDomains() {
    return model
        .streamGroups()
        .mapToInt(
            group ->
                7
                    + (int)
                        group.getCandidatesList().stream()
                            .map(Member::getDomain)
                            .filter(
                                domain ->
                                    !driver
                                        .getMemberDomains(group.getView().getShard())
                                        .contains(domain))
                            .distinct()
                            .count())
        .max()
        .orElseThrow();
  }

  private Set<Set<Integer>> listHostSets() {
    return model
        .streamGroups()
        .map(
            group ->
                Views.listHolders(group).stream().map(Member::getHost).collect(Collectors.toSet()))
        .collect(Collectors.toSet());
  }
}
