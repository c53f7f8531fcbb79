package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.QuarantineRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Ten domains under load, whose first five have the members. The invariants check the isolation.
 */
class QuarantineSimulationTest {
  private static final List<Integer> HOSTILE_DOMAINS = List.of(3, 4, 5);

  /** With six copies, two quarantined domains leave four, so endorsers get proofs. */
  @ParameterizedTest
  @CsvSource({"0, 3", "6, 2"})
  void aQuarantineUnderLoadFailsNoRequest(int copyCount, int domainCount) {
    SplitCluster cluster = new SplitCluster(SplitCluster.createBuilder(10, 5, copyCount));
    cluster.runSteps(() -> assertThat(quarantineFirstDomains(cluster, domainCount)).isEmpty());
    assertThat(cluster.listFailures(0)).isEmpty();
  }

  @Test
  void aThiefIsRefusedWhileHostileDomainsMakeThemselvesUnavailable() {
    SplitCluster cluster =
        new SplitCluster(
            SplitCluster.createBuilder(10, 5, 0), HOSTILE_DOMAINS, List.of("steer-placement"));
    cluster.runSteps(
        () -> {
          HOSTILE_DOMAINS.forEach(cluster.simulation::compromiseDomain);
          cluster.simulation.runForMs(500);
          assertThat(quarantineFirstDomains(cluster, 3))
              .contains("4 other domains would be available");
        });
  }

  @ParameterizedTest
  @CsvSource({"silent, 3", "withhold-data, 3", "steer-placement, 1"})
  void aThiefThatQuarantinesTheCorrectMembersDuringAnAttackLosesNoWrite(
      String behavior, int domainCount) {
    SplitCluster cluster =
        new SplitCluster(SplitCluster.createBuilder(10, 5, 0), HOSTILE_DOMAINS, List.of(behavior));
    cluster.runSteps(
        () -> {
          HOSTILE_DOMAINS.forEach(cluster.simulation::compromiseDomain);
          cluster.simulation.runForMs(500);
          assertThat(quarantineFirstDomains(cluster, domainCount)).isEmpty();
        });
  }

  /** Returns the recorded error, after the quarantine would have expired. */
  private static String quarantineFirstDomains(SplitCluster cluster, int domainCount) {
    TestCluster keys = cluster.simulation.getCluster().getTestCluster();
    OperatorAction.Builder grant = OperatorAction.newBuilder();
    grant.getSetRespondersBuilder().addPublicKeys(keys.getDelegatePublicKey(0));
    cluster.applyActions(grant);
    OperatorChange.Builder change =
        OperatorChange.newBuilder()
            .setSequence(cluster.getState().getGlobalState().getDelegates(0).getSequence())
            .setExpiryMs(Long.MAX_VALUE);
    QuarantineRequest.Builder request =
        change.addActionsBuilder().getQuarantineBuilder().setDurationSeconds(10).setReason("test");
    IntStream.range(0, domainCount)
        .forEach(domain -> request.addNames(keys.getRoster().getDomain(domain).getName()));
    // A standby refuses the change until it has applied the grant, and a hostile one can drop it.
    for (int attempt = 0; attempt < 2 && listDelegatedOutcomes(cluster).isEmpty(); attempt++) {
      for (int copy = 0; copy < 4; copy++) {
        cluster.simulation.faults.sendSignedChange(keys.signDelegatedChange(0, change));
      }
      cluster.simulation.runForMs(500);
    }
    cluster.simulation.runForMs(12_000);
    List<OperatorChangeOutcome> outcomes = listDelegatedOutcomes(cluster);
    assertThat(outcomes).hasSize(1);
    return outcomes.getFirst().getError();
  }

  private static List<OperatorChangeOutcome> listDelegatedOutcomes(SplitCluster cluster) {
    return cluster.simulation.monitor.getLog().getRecords().stream()
        .map(ManagementRecord::getOperatorChange)
        .filter(outcome -> Delegates.isDelegated(outcome.getChange().getChange()))
        .toList();
  }
}
