package io.cordon.simulator;

import static io.cordon.simulator.Attack.DEFAULT_LEARNERS;
import static io.cordon.simulator.Attack.NO_LEARNERS;
import static io.cordon.simulator.AttackScript.createScript;
import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.proto.EndorsementMessage;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fewer than a third of the domains are hostile, but they hold a group's quorum, or all of it but
 * one member. Receipts must still be right, and their writes must read back.
 */
class HostileQuorumTest {
  private static final ByteString WRONG_ROOT = ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);
  private static final Set<Channel> BATCH_CHANNELS =
      Set.of(Channel.REPLICA, Channel.TRANSFER, Channel.PROBE);

  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void theClientReturnsNoWrongReceipt(int copyCount) {
    AttackScript script = createScript("forge-receipt", 10, 1, 4, 3, copyCount);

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

  /** The simulation compares every returned receipt with the sequential replay. */
  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void theClientReturnsNoWrongReceiptOfAGroupWithoutACorrectMember(int copyCount) {
    AttackScript script = createScript("forge-receipt", 10, 1, 3, 3, copyCount);

    script.runSteps(
        () -> {
          forgeReceipt(script);
          script.simulation.runForMs(10_000);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void theClientReturnsNoWrongReceiptWhileItIsCutOffFromTheCorrectMember(int copyCount) {
    AttackScript script = createScript("forge-receipt", 10, 1, 4, 3, copyCount);
    SimulatedNetwork network = script.simulation.cluster.getNetwork();

    script.runSteps(
        () -> {
          network.setClientsBlocked(script.listCorrectMembers().getFirst().getIndex(), true);
          forgeReceipt(script);
          script.simulation.runForMs(10_000);
        });
  }

  @Test
  void aGroupWithoutACorrectMemberCertifiesNoForkedResultOrCheckpoint() {
    AttackScript script = createScript("fork", 10, 1, 3, 3, NO_LEARNERS);
    Simulation simulation = script.simulation;

    script.runSteps(
        () -> {
          script.compromiseDomains();
          waitUntil(
              simulation,
              () -> simulation.attackCounters.getCounts().containsKey("fork.writes_discarded"),
              20_000);
          long forkHeight = simulation.getClusterState().getHead(0).getHeight();
          simulation.runForMs(8_000);

          Group group = simulation.getClusterState().getGroup(0);
          assertThat(group.getReportedHeightsList()).allMatch(height -> height > forkHeight);
          assertThat(group.getCheckpointsList().getLast().getHeight()).isLessThan(forkHeight);
        });
  }

  @Test
  void learnersExcludeAForkingGroupWithoutACorrectMember() {
    AttackScript script = createScript("fork", 10, 1, 3, 3, DEFAULT_LEARNERS);
    Simulation simulation = script.simulation;

    script.runSteps(
        () -> {
          script.compromiseDomains();
          waitUntil(
              simulation,
              () -> simulation.getClusterState().getRoster().getActiveDomains().size() == 7,
              28_000);
          readBackWrites(script);
          simulation.monitor.checkFinalState();
        });

    assertNoPendingRead(script);
  }

  @Test
  void writesReadBackAfterAGroupWithoutACorrectMemberDeletesItsState() {
    AttackScript script = createScript("slow", 10, 1, 3, 3, DEFAULT_LEARNERS);

    script.runSteps(
        () -> {
          script.compromiseDomains();
          script.simulation.runForMs(4_000);
          for (SimulatedHost host : script.simulation.cluster.getHosts()) {
            if (!script.isCorrectHost(host.getIndex())) {
              host.crash();
              host.eraseDisk();
            }
          }
          readBackWrites(script);
        });

    assertNoPendingRead(script);
  }

  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void writesReadBackAfterACapturedGroupWithholdsABatchFromItsCorrectMember(int copyCount) {
    assertWritesReadBack(createScript("slow", 10, 1, 4, 3, copyCount), 0, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void writesReadBackAfterACapturedGroupWithholdsABatchFromEveryCorrectHost(int copyCount) {
    assertWritesReadBackAfterWithholding(createScript("slow", 10, 1, 4, 3, copyCount));
  }

  @Test
  void writesReadBackAfterAGroupWithoutACorrectMemberWithholdsABatch() {
    assertWritesReadBackAfterWithholding(createScript("slow", 10, 1, 3, 3, DEFAULT_LEARNERS));
  }

  private static void assertWritesReadBackAfterWithholding(AttackScript script) {

    script.runSteps(
        () -> {
          script.compromiseDomains();
          routeClients(script, /* toCorrectHosts= */ false);
          script.simulation.runForMs(4_000);
          withholdBatches(script, List.of());
          withholdProofs(script);
          script.simulation.runForMs(4_000);
          routeClients(script, /* toCorrectHosts= */ true);
          readBackWrites(script);
        });

    assertNoPendingRead(script);
  }

  /** With {@code withholdsReports}, the correct member is not among those that delay settling. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesReadBackAfterTheEndorsersThatAloneStoreAnOrderedBatchRestart(
      boolean withholdsReports) {
    AttackScript script = createScript("slow", 10, 4, 4, 3, NO_LEARNERS);
    Simulation simulation = script.simulation;
    script.runSteps(
        () -> {
          List<SimulatedHost> endorsers = listCorrectEndorsers(script);
          script.compromiseDomains();
          routeClients(script, /* toCorrectHosts= */ false);
          simulation.runForMs(4_000);
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, _, channel, message) ->
                      !withholdsReports
                          || channel != Channel.SUBMISSION
                          || script.isCorrectHost(sender)
                          || Messages.parseTrusted(Payload.parser(), message)
                                  .getCheckpointReportsCount()
                              == 0);
          simulation.runForMs(2_500);
          withholdBatches(script, List.of());
          // The endorsers get no proof, and learn of the order only after the batch has expired.
          SimulatedNetwork.Filter endorserFilter =
              (sender, receiver, channel, message) ->
                  channel == Channel.FEED
                      ? !endorsers.contains(simulation.cluster.getHost(receiver))
                      : channel != Channel.ENDORSEMENT
                          || script.isCorrectHost(sender)
                          || Messages.parseTrusted(EndorsementMessage.parser(), message)
                                  .getProofsCount()
                              == 0;
          simulation.cluster.getNetwork().addFilter(endorserFilter);
          simulation.runForMs(300);
          long height = simulation.getClusterState().getHead(0).getHeight();
          waitUntil(
              simulation,
              () -> simulation.getClusterState().getHead(0).getHeight() > height + 1,
              3_000);
          withholdProofs(script);
          endorsers.forEach(SimulatedHost::crash);
          simulation.cluster.getNetwork().removeFilter(endorserFilter);
          routeClients(script, /* toCorrectHosts= */ true);
          simulation.runForMs(10_000);
          endorsers.forEach(SimulatedHost::restart);
          readBackWrites(script);
        });
    assertNoPendingRead(script);
  }

  /** The hostile members have themselves excluded, so that the log would abandon their batches. */
  @Test
  void writesReadBackAfterTheirOnlyCorrectHoldersWereDownDuringTheExclusionOfTheGroup() {
    AttackScript script = createScript("slow", 10, 4, 4, 3, NO_LEARNERS);
    Simulation simulation = script.simulation;
    AtomicBoolean lying = new AtomicBoolean();
    simulation.addBehavior(_ -> new WrongReporter(lying::get));

    script.runSteps(
        () -> {
          List<SimulatedHost> endorsers = listCorrectEndorsers(script);
          script.compromiseDomains();
          routeClients(script, /* toCorrectHosts= */ false);
          simulation.runForMs(4_000);
          SimulatedNetwork.Filter evidenceFilter =
              (_, _, channel, _) -> channel != Channel.EVIDENCE;
          simulation.cluster.getNetwork().addFilter(evidenceFilter);
          lying.set(true);
          waitUntil(
              simulation,
              () -> simulation.getClusterState().getGroup(0).getDisputedHeightsCount() > 1,
              10_000);
          withholdBatches(script, List.of());
          waitForNewReceipt(script);
          withholdProofs(script);
          endorsers.forEach(SimulatedHost::crash);
          routeClients(script, /* toCorrectHosts= */ true);
          simulation.cluster.getNetwork().removeFilter(evidenceFilter);
          waitUntil(
              simulation,
              () -> simulation.getClusterState().getRoster().getActiveDomains().size() == 7,
              15_000);
          simulation.runForMs(6_000);
          assertThat(simulation.monitor.getLog().getRecords())
              .flatMap(record -> record.getViewChange().getRemovalsList())
              .as("removals by an abandonment")
              .noneMatch(removal -> removal.getCause() == Cause.CAUSE_CHECKPOINT_VOIDED);
          endorsers.forEach(SimulatedHost::restart);
          readBackWrites(script);
        });

    assertNoPendingRead(script);
  }

  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void writesReadBackAfterTheOnlyCorrectSignerRestarts(int copyCount) {
    assertWritesReadBack(createFourHostileMembersOfSeven(copyCount), 1, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void writesReadBackAfterTheOnlyCorrectSignerLosesItsDisk(int copyCount) {
    assertWritesReadBack(createFourHostileMembersOfSeven(copyCount), 1, SimulatedHost::eraseDisk);
  }

  /** The attacker shows its batches to one correct member after another, until it has a receipt. */
  @ParameterizedTest
  @ValueSource(ints = {DEFAULT_LEARNERS, NO_LEARNERS})
  void writesReadBackAfterACorrectSignerLosesItsDiskWhereEndorsementsAreRequired(int copyCount) {
    AttackScript script = createScript("slow", 16, 3, 7, 4, copyCount);
    Simulation simulation = script.simulation;
    script.runSteps(
        () -> {
          List<SimulatedHost> members = script.listCorrectMembers();
          BitSet holderHosts = new BitSet();
          script.compromiseDomains();
          routeClients(script, /* toCorrectHosts= */ false);
          simulation.runForMs(4_000);
          SimulatedNetwork.Filter holderFilter =
              (_, receiver, channel, _) ->
                  !(BATCH_CHANNELS.contains(channel) || channel == Channel.ENDORSEMENT)
                      || !script.isCorrectHost(receiver)
                      || holderHosts.get(receiver);
          simulation.cluster.getNetwork().addFilter(holderFilter);
          long startMs = script.getTimeMs();
          for (SimulatedHost member : members) {
            holderHosts.set(member.getIndex(), !hasReceiptSince(script, startMs));
            simulation.cluster.runUntil(() -> hasReceiptSince(script, startMs), 3_000);
          }
          assertThat(hasReceiptSince(script, startMs)).isTrue();
          withholdBatches(script, List.of());
          withholdProofs(script);
          routeClients(script, /* toCorrectHosts= */ true);
          members.getFirst().crash();
          members.getFirst().eraseDisk();
          members.getFirst().restart();
          simulation.cluster.getNetwork().removeFilter(holderFilter);
          readBackWrites(script);
        });
    assertNoPendingRead(script);
  }

  /** With three hosts, a domain keeps its log although one loses its disk. */
  private static AttackScript createFourHostileMembersOfSeven(int copyCount) {
    return createScript("slow", 13, 3, 7, 4, copyCount);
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
          waitForNewReceipt(script);
          withholdBatches(script, List.of());
          routeClients(script, /* toCorrectHosts= */ true);
          holders.forEach(SimulatedHost::crash);
          holders.forEach(diskFault);
          simulation.cluster.getNetwork().removeFilter(fetchFilter);
          holders.forEach(SimulatedHost::restart);
          readBackWrites(script);
        });
    assertNoPendingRead(script);
  }

  private static void waitForNewReceipt(AttackScript script) {
    long startMs = script.getTimeMs();
    waitUntil(script.simulation, () -> hasReceiptSince(script, startMs), 10_000);
  }

  private static boolean hasReceiptSince(AttackScript script, long startMs) {
    return script.simulation.workload.getCompletions().stream()
        .anyMatch(request -> request.certified() && request.sendTimeMs() > startMs);
  }

  private static void readBackWrites(AttackScript script) {
    Workload workload = script.simulation.workload;
    workload.stopLoad();
    workload.readBackWrites();
    assertThat(workload.getPendingReadCount()).isPositive();
    script.simulation.cluster.runUntil(() -> workload.getPendingReadCount() == 0, 45_000);
  }

  private static void assertNoPendingRead(AttackScript script) {
    assertThat(script.simulation.workload.getPendingReadCount())
        .as("certified writes that do not read back")
        .isZero();
  }

  private static List<SimulatedHost> listCorrectEndorsers(AttackScript script) {
    LocalClusterState state = script.simulation.getClusterState();
    return state.getRoster().getActiveDomains().stream()
        .map(domain -> WitnessSelection.selectEndorser(state, domain, 0))
        .filter(host -> script.isCorrectHost(host) && !Views.isPlacedOn(state.getGroup(0), host))
        .map(script.simulation.cluster::getHost)
        .toList();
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

  private static void withholdProofs(AttackScript script) {
    script
        .simulation
        .cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, _) ->
                channel != Channel.ENDORSEMENT || script.isCorrectHost(sender));
  }

  private static void routeClients(AttackScript script, boolean toCorrectHosts) {
    SimulatedNetwork network = script.simulation.cluster.getNetwork();
    for (SimulatedHost host : script.simulation.cluster.getHosts()) {
      network.setClientsBlocked(
          host.getIndex(), script.isCorrectHost(host.getIndex()) != toCorrectHosts);
    }
  }

  /** Reports wrong checkpoint roots while {@code isLying} holds, and signs right headers. */
  private static final class WrongReporter implements Behavior {
    private final BooleanSupplier isLying;
    private long firstWrongHeight = Long.MAX_VALUE;

    WrongReporter(BooleanSupplier isLying) {
      this.isLying = isLying;
    }

    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel != Channel.SUBMISSION || !isLying.getAsBoolean()) {
        next.acceptMessage(host, channel, message);
        return;
      }
      Payload.Builder payload = Messages.parseTrusted(Payload.parser(), message).toBuilder();
      for (CheckpointReport.Builder report : payload.getCheckpointReportsBuilderList()) {
        firstWrongHeight = Math.min(firstWrongHeight, report.getHeight());
        report.setStateRoot(WRONG_ROOT);
        if (report.getStartHeight() >= firstWrongHeight) {
          report.setStartStateRoot(WRONG_ROOT);
        }
      }
      next.acceptMessage(host, channel, payload.build().toByteString());
    }
  }
}
