package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.adversary.ForgeReceiptBehavior;
import io.cordon.adversary.ForgeReceiptBehavior.Forgery;
import io.cordon.client.RevokedReceipt;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.node.Node;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three of an object's four members are hostile. The client rejects their wrong receipt, which
 * still excludes them.
 */
class CapturedGroupTest {
  @ParameterizedTest
  @EnumSource
  void oneWrongReceiptExcludesItsSigners(Forgery forgery) {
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

  @ParameterizedTest
  @EnumSource(names = {"RESULT_ONLY", "PREVIOUS_ROOT", "ORDER_HASH"})
  void theSpareProvesAReceiptWhoseCorrectMemberNeverAnswers(Forgery forgery) {
    List<RevokedReceipt> revoked =
        runForgery(
            forgery,
            /* isExclusionLate= */ true,
            (simulation, correctHost) -> {
              correctHost.crash();
              correctHost.eraseDisk();
              simulation.runForMs(20_000);
              correctHost.restart();
            });
    // The liars' right receipts that the member never confirmed are revoked.
    assertThat(revoked).isNotEmpty();
  }

  /** No certified head covers the height until the log resumes, and the audit has ended by then. */
  @Test
  void aWrongOrderIsProvenAfterALongStallOfTheLog() {
    runForgery(
        Forgery.ORDER_HASH,
        /* isExclusionLate= */ true,
        (simulation, _) -> {
          Group group = simulation.getClusterState().getGroup(0);
          List<SimulatedHost> outsiders =
              simulation.cluster.getHosts().stream()
                  .filter(host -> !Views.isPlacedOn(group, host.getIndex()))
                  .toList();
          outsiders.forEach(SimulatedHost::pause);
          simulation.runForMs(45_000);
          outsiders.forEach(SimulatedHost::resume);
        });
  }

  /** An even seed has learners, which pause too. */
  @ParameterizedTest
  @CsvSource({"1, 8000", "2, 11000", "3, 14000"})
  void aForgedStateDoesNotOutlastAPauseOfEveryCorrectCopy(long seed, long pauseMs) {
    CoreLogging.disableLogging();
    Scenario scenario =
        new Attack("covert-fork", 10, 1, 4, List.of(3), false, seed).createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    runAttack(
        simulation,
        scenario,
        () -> {
          simulation.runForMs(2_000);
          Group group = simulation.getClusterState().getGroup(0);
          List<SimulatedHost> holders =
              simulation.cluster.getHosts().stream()
                  .filter(host -> Views.isPlacedOn(group, host.getIndex()))
                  .filter(host -> !scenario.compromisedDomains().contains(host.getDomain()))
                  .toList();
          holders.forEach(SimulatedHost::pause);
          simulation.runForMs(pauseMs);
          holders.forEach(SimulatedHost::resume);
        });
  }

  /** Headers go only to the proposer, so clients reach only the correct members. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4, 5, 6})
  void liarsThatWithholdHeadersFromACorrectProposerAreExcluded(long seed) {
    CoreLogging.disableLogging();
    Scenario scenario =
        new Attack("covert-fork", 10, 1, 4, List.of(3, 3), false, seed).createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);

    runAttack(
        simulation,
        scenario,
        () -> {
          scenario
              .compromisedDomains()
              .forEach(host -> simulation.cluster.getNetwork().setClientsBlocked(host, true));
          simulation.runForMs(10_000);
        });

    assertThat(simulation.attackCounters.getCounts()).containsKey("covert-fork.headers_withheld");
  }

  @Test
  void everyCorrectStandbyStoresListedEvidenceOutsideTheRelay() {
    CoreLogging.disableLogging();
    Scenario scenario = new Attack("covert-fork", 10, 1, 4, List.of(3), false, 1).createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    runAttack(simulation, scenario, () -> simulation.runForMs(10_000));
    StorageKey key = new StorageKey(Table.LISTED_EVIDENCE, 0, 0);
    assertThat(simulation.cluster.getHosts())
        .filteredOn(host -> !scenario.compromisedDomains().contains(host.getDomain()))
        .allMatch(host -> host.getEnvironment().getSnapshotStorage().get(key) != null);
  }

  /** Operators replace the next disk on readiness. */
  @Test
  void anEmptiedStandbyIsNotReadyUntilItHasTheEvidence() {
    CoreLogging.disableLogging();
    Scenario scenario = new Attack("covert-fork", 10, 1, 4, List.of(3), false, 1).createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    runAttack(simulation, scenario, () -> simulation.runForMs(10_000));
    SimulatedHost host =
        simulation.cluster.getHost(
            simulation.getClusterState().getRoster().getActiveDomains().getFirst());
    StorageKey key = new StorageKey(Table.LISTED_EVIDENCE, 0, 0);
    assertThat(host.getEnvironment().getSnapshotStorage().get(key)).isNotNull();
    SimulatedNetwork.Filter noEvidence =
        (_, _, channel, message) ->
            channel != Channel.HISTORY
                || !Messages.parseTrusted(HistoryMessage.parser(), message).hasEvidence();
    simulation.cluster.getNetwork().addFilter(noEvidence);

    host.eraseDisk();
    host.restart();
    simulation.runForMs(60_000);

    assertThat(host.getEnvironment().getSnapshotStorage().get(key)).isNull();
    assertThat(host.getHandler(Node.class).getStatus().getNotReadyReason())
        .as("not_ready_reason of a standby without the evidence")
        .isNotEmpty();
  }

  private static void assertDetected(Forgery forgery, BiConsumer<Simulation, SimulatedHost> fault) {
    assertThat(runForgery(forgery, /* isExclusionLate= */ false, fault)).isEmpty();
  }

  private static List<RevokedReceipt> runForgery(
      Forgery forgery, boolean isExclusionLate, BiConsumer<Simulation, SimulatedHost> fault) {
    CoreLogging.disableLogging();
    // An even seed has a spare.
    Scenario scenario =
        LongStream.range(1, 100)
            .map(index -> isExclusionLate ? 12 * index : index)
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
    runAttack(
        simulation,
        scenario,
        () -> {
          int correctHost = scenario.cluster().getGenesis().getObjects(0).getPinnedDomains(3);
          // Clients that prefer the correct member would give no liar a request to answer.
          simulation.cluster.getNetwork().setClientsBlocked(correctHost, true);
          assertThat(simulation.cluster.runUntil(() -> forgedCount.getAsLong() > 0, 10_000))
              .isTrue();
          simulation.cluster.getNetwork().setClientsBlocked(correctHost, false);
          if (!isExclusionLate) {
            // The client would take its rejected request to the next liar, which forges too.
            scenario
                .cluster()
                .getGenesis()
                .getObjects(0)
                .getPinnedDomainsList()
                .subList(0, 3)
                .forEach(host -> simulation.cluster.getNetwork().setClientsBlocked(host, true));
          }
          fault.accept(simulation, simulation.cluster.getHost(correctHost));
        });
    // Each liar forges once, so another can follow before a late exclusion.
    assertThat(forgedCount.getAsLong()).isBetween(1L, isExclusionLate ? 3L : 1L);
    return simulation.workload.revokedReceipts;
  }

  /** Checks that the liars are excluded, and that the final state is that of the order. */
  private static void runAttack(Simulation simulation, Scenario scenario, Runnable fault) {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(2_000);
              scenario.compromisedDomains().forEach(simulation::compromiseDomain);
              fault.run();
              simulation.runForMs(8_000);
              simulation.waitUntilServing("the exclusions", /* outage= */ false);
              simulation.workload.stopLoad();
              simulation.workload.readBackWrites();
              simulation.waitForReads("reading back");
              simulation.monitor.checkFinalState();
            });

    assertThat(result.failure()).isNull();
    assertThat(result.counts()).containsEntry("excluded_domains", 3L);
  }
}
