package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.adversary.ForgeReceiptBehavior;
import io.cordon.adversary.ForgeReceiptBehavior.Forgery;
import io.cordon.fixtures.SimulatedHost;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three of an object's four members are hostile. */
class CapturedGroupTest {
  @ParameterizedTest
  @EnumSource
  void oneWrongReceiptExcludesItsSignersAndItsClientIsTold(Forgery forgery) {
    assertDetected(forgery, (_, _) -> {});
  }

  @ParameterizedTest
  @EnumSource(names = {"PREVIOUS_ROOT", "UNORDERED_HEIGHT"})
  void theCorrectMemberProvesAReceiptFromWhileItWasPaused(Forgery forgery) {
    assertDetected(
        forgery,
        (simulation, correctHost) -> {
          correctHost.pause();
          simulation.runForMs(2_000);
          correctHost.resume();
        });
  }

  /** The host is its domain's only standby, so the start of the proof comes from another domain. */
  @Test
  void theCorrectMemberProvesAReceiptFromBeforeItsRestart() {
    assertDetected(
        Forgery.PREVIOUS_ROOT,
        (simulation, correctHost) -> {
          correctHost.crash();
          simulation.runForMs(200);
          correctHost.restart();
        });
  }

  private static void assertDetected(Forgery forgery, BiConsumer<Simulation, SimulatedHost> fault) {
    CoreLogging.disableLogging();
    Scenario scenario =
        LongStream.range(1, 100)
            .mapToObj(
                seed ->
                    new Attack("forge-receipt", 10, 1, 4, List.of(3), false, seed).createScenario())
            .filter(
                drawn ->
                    ForgeReceiptBehavior.selectForgery(drawn.cluster().getGenesis(), 0) == forgery)
            .findFirst()
            .orElseThrow();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    LongSupplier forgedCount =
        () ->
            simulation.attackCounters.getCounts().getOrDefault("forge-receipt.receipts_forged", 0L);
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(2_000);
              scenario.compromisedDomains().forEach(simulation::compromiseDomain);
              assertThat(simulation.cluster.runUntil(() -> forgedCount.getAsLong() > 0, 10_000))
                  .isTrue();
              fault.accept(
                  simulation,
                  simulation.cluster.getHost(
                      scenario.cluster().getGenesis().getObjects(0).getPinnedDomains(3)));
              simulation.runForMs(8_000);
              simulation.waitUntilServing("the exclusions", /* outage= */ false);
              simulation.workload.stopLoad();
              simulation.workload.readBackWrites();
              simulation.waitForReads("reading back");
              simulation.monitor.checkFinalState();
            });

    assertThat(result.failure()).isNull();
    assertThat(forgedCount.getAsLong()).isOne();
    assertThat(result.counts()).containsEntry("excluded_domains", 3L);
    assertThat(simulation.workload.revokedReceipts).hasSize(1);
  }
}
