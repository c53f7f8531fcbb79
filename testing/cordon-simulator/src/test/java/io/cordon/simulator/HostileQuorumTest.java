package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Fewer than a third of the domains are hostile, but they hold a group's quorum, or all of it but
 * one member. Receipts must still be right, and their writes must read back.
 */
class HostileQuorumTest {
  private static final Set<Channel> BATCH_CHANNELS =
      Set.of(Channel.REPLICA, Channel.TRANSFER, Channel.PROBE);

  @Test
  @ExpectedFailure(
      reason = "The client returns a captured group's wrong result before its audit ends",
      messagePattern = "wrong receipts that the client returned.*RevokedReceipt")
  void theClientReturnsNoWrongReceipt() {
    AttackScript script = new AttackScript("forge-receipt", 10, 1, 4, List.of(3));

    script.runSteps(
        () -> {
          forgeReceipt(script);
          script.simulation.cluster.runUntil(
              () -> !script.simulation.workload.revokedReceipts.isEmpty(), 20_000);
        });

    assertThat(script.simulation.workload.revokedReceipts)
        .as("wrong receipts that the client returned")
        .isEmpty();
  }

  @Test
  @ExpectedFailure(
      reason = "Nobody audits the receipts of a group without a correct member",
      messagePattern = "revoked receipts.*not to be empty")
  void aWrongReceiptOfAGroupWithoutACorrectMemberIsRevoked() {
    AttackScript script = new AttackScript("forge-receipt", 10, 1, 3, List.of(3));

    script.runSteps(
        () -> {
          forgeReceipt(script);
          script.simulation.runForMs(40_000);
        });

    assertThat(script.simulation.workload.revokedReceipts).as("revoked receipts").isNotEmpty();
  }

  @Test
  @ExpectedFailure(
      reason = "An audit that reaches no correct member in time is never completed",
      messagePattern = "revoked receipts.*not to be empty")
  void aWrongReceiptIsRevokedAfterItsClientWasCutOffFromTheCorrectMember() {
    AttackScript script = new AttackScript("forge-receipt", 10, 1, 4, List.of(3));
    SimulatedNetwork network = script.simulation.cluster.getNetwork();

    script.runSteps(
        () -> {
          int correctHost = script.listCorrectMembers().getFirst().getIndex();
          network.setClientsBlocked(correctHost, true);
          forgeReceipt(script);
          script.simulation.runForMs(40_000);
          network.setClientsBlocked(correctHost, false);
          script.simulation.runForMs(10_000);
        });

    assertThat(script.simulation.workload.revokedReceipts).as("revoked receipts").isNotEmpty();
  }

  @Test
  @ExpectedFailure(
      reason = "A captured group that withholds an ordered batch stops its object",
      messagePattern = "certified writes that do not read back")
  void writesReadBackAfterACapturedGroupWithholdsABatch() {
    assertWritesReadBack(new AttackScript("slow", 10, 1, 4, List.of(3)), 0, _ -> {});
  }

  @Test
  void writesReadBackAfterTheOnlyCorrectSignerRestarts() {
    assertWritesReadBack(createFourHostileMembersOfSeven(), 1, _ -> {});
  }

  @Test
  @ExpectedFailure(
      reason = "With four hostile members of seven, a receipt has only one correct holder",
      messagePattern = "certified writes that do not read back")
  void writesReadBackAfterTheOnlyCorrectSignerLosesItsDisk() {
    assertWritesReadBack(createFourHostileMembersOfSeven(), 1, SimulatedHost::eraseDisk);
  }

  /** With three hosts, a domain keeps its log although one loses its disk. */
  private static AttackScript createFourHostileMembersOfSeven() {
    return new AttackScript("slow", 13, 3, 7, List.of(4));
  }

  /** Stops the load after the first wrong receipt. */
  private static void forgeReceipt(AttackScript script) {
    Simulation simulation = script.simulation;
    script.compromiseDomains();
    waitUntil(
        simulation,
        () -> simulation.attackCounters.getCounts().containsKey("forge-receipt.receipts_forged"),
        60_000);
    simulation.workload.stopLoad();
  }

  /**
   * The hostile members certify requests with the first {@code holderCount} correct members, and
   * then serve no client. Those members crash, have {@code diskFault} and restart.
   */
  private static void assertWritesReadBack(
      AttackScript script, int holderCount, Consumer<SimulatedHost> diskFault) {
    Simulation simulation = script.simulation;
    Workload workload = simulation.workload;
    workload.assumeTruthfulCoalition();
    script.runSteps(
        () -> {
          List<SimulatedHost> holders = script.listCorrectMembers().subList(0, holderCount);
          script.compromiseDomains();
          routeClients(script, /* toCorrectHosts= */ false);
          simulation.runForMs(4_000);
          withholdBatches(script, holders);
          // The crash comes before any correct host has fetched a batch from a holder.
          SimulatedNetwork.Filter fetchFilter =
              (sender, receiver, channel, _) ->
                  !BATCH_CHANNELS.contains(channel)
                      || !script.isCorrectHost(sender)
                      || !script.isCorrectHost(receiver)
                      || sender == receiver;
          simulation.cluster.getNetwork().addFilter(fetchFilter);
          long startMs = script.getTimeMs();
          waitUntil(
              simulation,
              () ->
                  workload.getCompletions().stream()
                      .anyMatch(request -> request.certified() && request.sendTimeMs() > startMs),
              10_000);
          withholdBatches(script, List.of());
          routeClients(script, /* toCorrectHosts= */ true);
          holders.forEach(SimulatedHost::crash);
          holders.forEach(diskFault);
          simulation.cluster.getNetwork().removeFilter(fetchFilter);
          holders.forEach(SimulatedHost::restart);
          workload.stopLoad();
          workload.readBackWrites();
          assertThat(workload.getPendingReadCount()).isPositive();
          simulation.cluster.runUntil(() -> workload.getPendingReadCount() == 0, 45_000);
        });
    assertThat(workload.getPendingReadCount())
        .as("certified writes that do not read back")
        .isZero();
  }

  /** From now on, hostile hosts send batches to no correct host but {@code recipients}. */
  private static void withholdBatches(AttackScript script, List<SimulatedHost> recipients) {
    script
        .simulation
        .cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, channel, _) ->
                !BATCH_CHANNELS.contains(channel)
                    || script.isCorrectHost(sender)
                    || !script.isCorrectHost(receiver)
                    || recipients.stream().anyMatch(host -> host.getIndex() == receiver));
  }

  private static void routeClients(AttackScript script, boolean toCorrectHosts) {
    SimulatedNetwork network = script.simulation.cluster.getNetwork();
    for (SimulatedHost host : script.simulation.cluster.getHosts()) {
      network.setClientsBlocked(
          host.getIndex(), script.isCorrectHost(host.getIndex()) != toCorrectHosts);
    }
  }
}
