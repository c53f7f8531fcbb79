package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.adversary.Behaviors;
import io.cordon.adversary.ForgeReceiptBehavior;
import io.cordon.adversary.ForgeReceiptBehavior.Forgery;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.SignerQuery;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Attacks by and on the default learners. */
class LearnerAttackTest {
  /** One run for each core would exceed the heap. */
  private static final int MAX_CONCURRENT_RUNS = 3;

  /**
   * Each run also checks the promises under attack, and that the behavior's counters are positive.
   */
  @Test
  void everyBehaviorFailsWithHostileLearners() {
    CoreLogging.disableLogging();
    // The blocked group is object 0, because withhold-replies answers no probe of object 1.
    List<String> counters =
        Behaviors.getNames().stream()
            .filter(name -> !Behaviors.COSTLY_NAMES.contains(name))
            .map(
                name ->
                    new Attack(name, 10, 1, 4, List.of(2, 1), false, 2)
                        .withCopyCount(Attack.DEFAULT_LEARNERS))
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_RUNS,
                    attack -> {
                      RunResult result =
                          new AttackSimulation(attack, TraceOptions.SILENT).runAttack();
                      assertThat(result.failure()).as("%s", attack).isNull();
                      return result.counts().keySet();
                    }))
            .flatMap(Set::stream)
            .toList();

    assertThat(counters)
        .as("actions of hostile learners")
        .contains("stall.reports_withheld", "false-endorse.endorsements_withheld");
  }

  /**
   * Only q colluders sign as members, and the others endorse. A group of three has no correct
   * member, so only its learners can prove the lie.
   */
  @ParameterizedTest
  @CsvSource({
    "4, 3, RESULT_ONLY",
    "4, 3, PREVIOUS_ROOT",
    "4, 3, ORDER_HASH",
    "4, 3, UNORDERED_HEIGHT",
    "3, 3, RESULT_ONLY",
    "4, 4, PREVIOUS_ROOT"
  })
  void oneWrongReceiptExcludesTheReplicasThatEndorsedIt(
      int groupSize, int hostileMemberCount, Forgery forgery) {
    AttackScript script =
        new AttackScript(
            LongStream.range(1, 100)
                .mapToObj(
                    seed ->
                        new Attack(
                                "forge-receipt",
                                13,
                                1,
                                groupSize,
                                List.of(hostileMemberCount),
                                false,
                                seed)
                            .withCopyCount(13))
                .filter(
                    attack ->
                        ForgeReceiptBehavior.selectForgery(
                                attack.createScenario().cluster().getGenesis(), 0)
                            == forgery)
                .findFirst()
                .orElseThrow());
    Simulation simulation = script.simulation;
    script.runSteps(
        () -> {
          List<Member> holders = Views.listHolders(simulation.getClusterState().getGroup(0));
          List<Integer> correctDomains =
              holders.stream()
                  .filter(holder -> script.isCorrectHost(holder.getHost()))
                  .map(Member::getDomain)
                  .toList();
          assertThat(holders).hasSize(correctDomains.size() + 4);
          script.compromiseDomains();
          blockClients(script, true);
          waitUntil(
              simulation,
              () ->
                  simulation
                      .attackCounters
                      .getCounts()
                      .containsKey("forge-receipt.receipts_forged"),
              10_000);
          blockClients(script, false);
          simulation.runForMs(8_000);

          assertThat(simulation.getClusterState().getRoster().getActiveDomains())
              .containsExactlyInAnyOrderElementsOf(correctDomains);
          simulation.monitor.checkFinalState();
        });
  }

  /** Every learner signs, so the member's complaint is false. */
  @Test
  void oneHostileMemberSpreadsItsObjectToNoFurtherDomain() {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(13, 5), IntStream.of(0));
    cluster.runSteps(
        () -> {
          List<Integer> initialDomains = cluster.listHolderDomains();
          long complaint = Complaint.createAboutLearners(0).encodeComplaint();
          for (int step = 0; step < 60; step++) {
            cluster.submitPayload(0, Payload.newBuilder().addComplaintReplicaIds(complaint));
            cluster.simulation.runForMs(500);
          }

          assertThat(cluster.listHolderDomains())
              .as("domains with a copy")
              .isEqualTo(initialDomains);
        });
  }

  /** The other members check the learners, find that enough sign, and do not complain. */
  @Test
  void oneHostileMemberThatAsksForChecksSpreadsItsObjectToNoFurtherDomain() {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(13, 5), IntStream.of(0));
    cluster.runSteps(
        () -> {
          List<Integer> initialDomains = cluster.listHolderDomains();
          long complaint = Complaint.createAboutLearners(0).encodeComplaint();
          ReplicaMessage query =
              ReplicaMessage.newBuilder()
                  .addSignerQueries(SignerQuery.getDefaultInstance())
                  .build();
          for (int step = 0; step < 60; step++) {
            cluster.submitPayload(0, Payload.newBuilder().addComplaintReplicaIds(complaint));
            for (int host = 1; host < 5; host++) {
              cluster.sendMessage(0, host, Channel.REPLICA, query.toByteString());
            }
            cluster.simulation.runForMs(500);
          }

          assertThat(cluster.listHolderDomains()).isEqualTo(initialDomains);
        });
  }

  /** Clients that prefer a correct member would give no liar a request to answer. */
  private static void blockClients(AttackScript script, boolean blocked) {
    script
        .listCorrectMembers()
        .forEach(
            host ->
                script.simulation.cluster.getNetwork().setClientsBlocked(host.getIndex(), blocked));
  }
}
