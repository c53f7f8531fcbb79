package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import org.junit.jupiter.api.Test;

/** The time until hundreds of lost copies are back. */
class BroadRepairTest {
  @Test
  void threeHundredConvictedReplicasAreReplacedAtOnceAndAllCopiesAreBackInNinetySeconds() {
    RepairModel model =
        new RepairModel(
            RepairModel.configureCluster(10, 300)
                .setCapacity(60)
                .customizeGenesis(
                    genesis ->
                        genesis.getObjectsBuilderList().forEach(spec -> spec.addPinnedDomains(0))));
    model.driver.silentDomains.add(0);

    model.runUntil(() -> !model.hasCopies(20), 5_000);

    assertThat(model.driver.getRemovalCauses()).hasSize(300);
    assertThat(model.areGroupsFull()).isTrue();
    assertThat(model.runUntil(() -> model.hasCopies(20), 90_000)).isPositive();
  }

  @Test
  void aHostWhoseTransfersEndQuicklyGetsSeveralAtATime() {
    RepairModel model =
        new RepairModel(
            TestCluster.newBuilder().setDomains(5, 1).setObjects(300, 4).setCapacity(900));
    model.urgentTransferMs = 0;
    model.driver.transferMs = 300;
    model.driver.getPayload(0).addDrainRequestsBuilder().setHost(0).setDraining(true);
    model.runFor(10_000);
    assertThat(model.driver.clusterState.getPlacedShards(0).cardinality()).isZero();

    model.driver.getPayload(0).addDrainRequestsBuilder().setHost(0).setDraining(false);

    model.runUntil(() -> model.hasCopies(5), 20_000);
  }
}
