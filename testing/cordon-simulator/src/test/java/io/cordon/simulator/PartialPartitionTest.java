package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The hosts of an object's five members reach few other domains, while the log runs and clients
 * reach every host. Of the 16 domains, 5 to 9 have learners, and a receipt needs seven.
 */
class PartialPartitionTest {
  private static final long MAX_OUTAGE_MS = 8_000;

  enum Direction {
    BOTH,
    FROM_MEMBERS,
    TO_MEMBERS
  }

  @ParameterizedTest
  @CsvSource({"1, 15, BOTH", "2, -1, BOTH", "2, -1, FROM_MEMBERS", "2, -1, TO_MEMBERS"})
  void theObjectServesWhileTheCutLasts(int hostsPerDomain, int reachedDomain, Direction direction) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(16, 5).setDomains(16, hostsPerDomain), IntStream.empty());
    cluster.runSteps(
        () -> {
          List<Integer> memberHosts =
              cluster.getGroup().getView().getMembersList().stream().map(Member::getHost).toList();
          BiPredicate<Integer, Integer> isCut =
              (member, other) ->
                  memberHosts.contains(member)
                      && cluster.getHost(other).getDomain() >= memberHosts.size()
                      && cluster.getHost(other).getDomain() != reachedDomain;
          long startMs = cluster.getTimeMs();
          cluster.addFilter(
              (sender, receiver, _, _) ->
                  !(direction != Direction.TO_MEMBERS && isCut.test(sender, receiver))
                      && !(direction != Direction.FROM_MEMBERS && isCut.test(receiver, sender)));
          cluster.simulation.runForMs(MAX_OUTAGE_MS);

          cluster.assertNoFailureSince(startMs + MAX_OUTAGE_MS);
          assertThat(cluster.listMemberDomains()).containsExactly(5, 6, 7, 8, 9);
          cluster.waitForSettling(10_000);
        });
  }

  /** Three members reach only each other and their own domains. No member is on a standby. */
  @Test
  void theObjectServesWhileMembersOfHalfOfTheDomainsAreCutOff() {
    assertServiceWithCutMembers(6, 2, 5, 3);
  }

  /** The members that are cut off are no quorum, but their domains are half of all, or more. */
  @ParameterizedTest
  @CsvSource({"7, 2, 7, 4", "6, 2, 6, 4"})
  void theObjectServesWhileMostOfItsMembersAreCutOff(
      int domainCount, int hostsPerDomain, int replicaCount, int cutCount) {
    assertServiceWithCutMembers(domainCount, hostsPerDomain, replicaCount, cutCount);
  }

  @Test
  @ExpectedFailure(
      reason = "Cut-off members of a majority of the domains corroborate each other's complaints",
      messagePattern = "reachable hosts that entered purgatory")
  void membersThatAreCutOffPutNoReachableHostInPurgatory() {
    assertThat(assertServiceWithCutMembers(6, 2, 6, 4))
        .as("reachable hosts that entered purgatory")
        .isEmpty();
  }

  /** Returns the hosts that entered purgatory although they were not cut off. */
  private static List<Integer> assertServiceWithCutMembers(
      int domainCount, int hostsPerDomain, int replicaCount, int cutCount) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(domainCount, replicaCount)
                .setDomains(domainCount, hostsPerDomain),
            IntStream.empty());
    List<Integer> sanctionedHosts = new ArrayList<>();
    cluster.runSteps(
        () -> {
          List<Integer> cutHosts =
              cluster.getGroup().getView().getMembersList().stream()
                  .filter(
                      member ->
                          !cluster
                              .simulation
                              .getClusterState()
                              .getRoster()
                              .getStandbys(member.getDomain())
                              .contains(member.getHost()))
                  .map(Member::getHost)
                  .limit(cutCount)
                  .toList();
          assertThat(cutHosts).hasSize(cutCount);
          cluster.addFilter(
              (sender, receiver, _, _) ->
                  cutHosts.contains(sender) == cutHosts.contains(receiver)
                      || cluster.getHost(sender).getDomain()
                          == cluster.getHost(receiver).getDomain());
          cluster.simulation.runForMs(30_000);

          cluster.assertNoFailureSince(cluster.getTimeMs());
          sanctionedHosts.addAll(StagedAttack.listSanctionedHosts(cluster.simulation));
          sanctionedHosts.removeAll(cutHosts);
        });
    return sanctionedHosts;
  }
}
