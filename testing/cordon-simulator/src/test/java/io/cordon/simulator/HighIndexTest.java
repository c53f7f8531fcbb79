package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.AddHost;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetStandbys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Removed domains and hosts keep their indexes, so later ones exceed the limits on the counts. */
class HighIndexTest {
  private final RankedCluster cluster =
      new RankedCluster(RankedCluster.createBuilder(4, 3), IntStream.empty());
  private final List<OperatorAction> actions = new ArrayList<>();
  private int domainCount = 4;
  private int hostCount = 4;

  @Test
  void domainsAddedAfterManyRemovalsHoldCopiesAndSustainTheLog() {
    cluster.runSteps(
        () -> {
          while (hostCount <= Limits.MAX_HOSTS || domainCount <= Limits.MAX_DOMAINS) {
            for (int index = 0; index < 20; index++) {
              String name = addDomain(30);
              actions.add(OperatorAction.newBuilder().setRemoveDomain(name).build());
            }
            applyActions();
          }
          for (int index = 0; index < 2; index++) {
            addDomain(1);
            applyActions();
            cluster.waitUntil(
                "the new domain has a complete copy",
                () -> cluster.listHolderDomains().contains(domainCount - 1),
                30_000);
          }
          cluster.waitForSettling(30_000);

          // The log then needs both new domains.
          cluster.getHost(0).eraseDisk();
          cluster.waitForReceipt(30_000);
          cluster.waitForSettling(30_000);
          cluster.assertNoFailureSince(cluster.getTimeMs());
          assertThat(getRoster().getActiveDomains()).hasSize(6);
        });
  }

  private String addDomain(int newHostCount) {
    String name = "added-" + domainCount++;
    actions.add(OperatorAction.newBuilder().setAddDomain(name).build());
    TestCluster keys = cluster.simulation.cluster.getTestCluster();
    for (int index = 0; index < newHostCount; index++) {
      Host.Builder host =
          keys.getRoster().getHost(0).toBuilder()
              .setName(name + "-" + index)
              .setAddress("127.1.%d.%d".formatted(hostCount / 256, hostCount % 256))
              .setPublicKey(keys.getScheme().derivePublicKey(TestCluster.getHostKey(hostCount++)));
      actions.add(
          OperatorAction.newBuilder()
              .setAddHost(AddHost.newBuilder().setDomain(name).setHost(host))
              .build());
    }
    actions.add(
        OperatorAction.newBuilder()
            .setSetStandbys(SetStandbys.newBuilder().setDomain(name).addHosts(name + "-0"))
            .build());
    return name;
  }

  private void applyActions() {
    cluster.simulation.faults.sendOperatorChange(actions.toArray(OperatorAction[]::new));
    actions.clear();
    cluster.waitUntil(
        "the change is applied", () -> getRoster().getHostCount() == hostCount, 30_000);
    cluster.waitForReceipt(30_000);
  }

  private Roster getRoster() {
    return cluster.simulation.getClusterState().getRoster();
  }
}
