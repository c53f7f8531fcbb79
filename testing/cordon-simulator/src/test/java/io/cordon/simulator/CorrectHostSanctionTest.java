package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.pauseHosts;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.Removal;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Correct hosts with one busy core each must stay out of purgatory. */
class CorrectHostSanctionTest {
  private static final String DISPLACEMENT_PATTERN = "causes of removals.*CAUSE_COMPLAINTS";

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  void pausesOfTwoSecondsSanctionNobody(int copyCount) {
    AttackScript script = createScript(Attack.NO_BEHAVIOR, 16, copyCount);

    script.runSteps(() -> pauseMembers(script, 2));

    assertNoSanction(script);
  }

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  void pausesOfTwoSecondsDuringAnAttackSanctionNoCorrectHost(int copyCount) {
    AttackScript script = createScript("silent+false-accuse", 12, copyCount);

    script.runSteps(
        () -> {
          script.compromiseDomains();
          script.simulation.runForMs(5_000);
          pauseMembers(script, 1);
        });

    assertNoSanction(script);
  }

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  void falseAccusationsSanctionNoCorrectHost(int copyCount) {
    AttackScript script = createScript("false-accuse", 19, copyCount);

    script.runSteps(
        () -> {
          runControlPeriod(script);
          script.compromiseDomains();
          runUntilSanction(script, 40_000);
        });

    assertNoSanction(script);
  }

  @Test
  void aColdStartAfterAPowerLossSanctionsNobody() {
    assertNoSanctionAfterColdStart(createScript(Attack.NO_BEHAVIOR, 8));
  }

  @Test
  void aColdStartSanctionsNobodyWithAnySeed() {
    CoreLogging.disableLogging();
    LongStream.rangeClosed(2, 80)
        .parallel()
        .forEach(
            seed -> {
              AttackScript script =
                  new AttackScript(Attack.NO_BEHAVIOR, 7, 1, 5, List.of(1, 1, 1), seed);
              script.setCpuSlowdown(8);
              assertNoSanctionAfterColdStart(script);
            });
  }

  /** Two JVMs are ten times slower during the 35 s in which they compile. */
  private static void assertNoSanctionAfterColdStart(AttackScript script) {
    List<SimulatedHost> hosts = script.simulation.cluster.getHosts();

    script.runSteps(
        () -> {
          hosts.forEach(SimulatedHost::crash);
          script.simulation.runForMs(4_000);
          listFirstMembers(script).forEach(host -> host.setCpuSlowdown(80));
          hosts.forEach(SimulatedHost::restart);
          runUntilSanction(script, 35_000);
        });

    assertNoSanction(script);
  }

  /** Two members have less than half the speed of the others, and the load saturates them. */
  @Test
  void overloadAloneSanctionsNobody() {
    AttackScript script = createScript(Attack.NO_BEHAVIOR, 6);
    listFirstMembers(script).forEach(host -> host.setCpuSlowdown(14));

    script.runSteps(
        () -> {
          script.simulation.workload.startLoad(1_000);
          runUntilSanction(script, 16_000);
        });

    assertNoSanction(script);
  }

  /** The validator resigns for its lag, and the elections time out beyond the grace period. */
  @Test
  void standbysThatAreTooSlowToElectAValidatorAreNotSanctioned() {
    AttackScript script = new AttackScript(Attack.NO_BEHAVIOR, 7, 3, 5, List.of(1, 1, 1));
    script.simulation.cluster.getHostsOfDomain(1).forEach(host -> host.setCpuSlowdown(60));

    script.runSteps(() -> runUntilSanction(script, 20_000));

    assertNoSanction(script);
  }

  @Test
  void aValidatorThatSendsButDoesNotReceiveIsSilent() {
    AttackScript script = createScript(Attack.NO_BEHAVIOR, 0);

    script.runSteps(
        () -> {
          script
              .simulation
              .cluster
              .getNetwork()
              .addFilter((sender, receiver, _, _) -> sender == 0 || receiver != 0);
          script.simulation.runForMs(4_750);
        });

    assertThat(listSanctions(script)).containsExactly(Cause.CAUSE_DOMAIN_SILENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  void pausesOfTwoSecondsDisplaceNoMember(int copyCount) {
    AttackScript script = createScript(Attack.NO_BEHAVIOR, 16, copyCount);

    script.runSteps(() -> pauseMembers(script, 2));

    assertNoDisplacement(script.simulation);
    assertCorrectHostsKeepTheirCopies(script);
  }

  /** A sanction fails this test, because its message does not match {@code messagePattern}. */
  @Test
  @ExpectedFailure(
      reason = "The load of feigned gaps has the voters that serve them substituted",
      messagePattern = "hosts of substituted members")
  void feignedGapsSubstituteNoCorrectMember() {
    Simulation simulation = assertFeignedGapsSanctionNobody(Attack.DEFAULT_LEARNERS);

    assertThat(simulation.monitor.getLog().getRecords())
        .flatMap(record -> record.getViewChange().getRemovalsList())
        .filteredOn(removal -> removal.getCause() == Cause.CAUSE_SUBSTITUTED)
        .map(removal -> removal.getMember().getHost())
        .as("hosts of substituted members")
        .isSubsetOf(StagedAttack.HOSTILE_DOMAINS);
  }

  @Test
  @ExpectedFailure(
      reason = "The load of feigned gaps counts as the lateness of the voters that serve them",
      messagePattern = DISPLACEMENT_PATTERN)
  void feignedGapsCauseNeitherPurgatoryNorDisplacement() {
    assertFeignedGapsSanctionNobody(Attack.NO_LEARNERS);
  }

  /** Three correct hosts share six groups with four hostile members. */
  private static Simulation assertFeignedGapsSanctionNobody(int copyCount) {
    List<Integer> ranking = List.of(0, 1, 2, 3, 4, 5, 6);
    Simulation simulation =
        StagedAttack.createSimulation(
            StagedAttack.createCluster(1, 6, ranking, ObjectState.EMPTY, copyCount), "flood-gaps");
    simulation.cluster.getHosts().subList(4, 7).forEach(host -> host.setCpuSlowdown(8));

    StagedAttack.runStages(simulation, () -> simulation.runForMs(3_000));

    assertThat(StagedAttack.listSanctionedHosts(simulation))
        .isSubsetOf(StagedAttack.HOSTILE_DOMAINS);
    assertNoDisplacement(simulation);
    return simulation;
  }

  /** The faults of the scenario {@code pauses-under-attack}, with three objects. */
  @Test
  void pausesUnderAttackDisplaceNoCorrectMember() {
    String behavior = "slow+valid-flood+withhold-data+withhold-replies";
    AttackScript script =
        AttackScript.createScript(behavior, 7, 1, 6, List.of(2, 2, 2), Attack.DEFAULT_LEARNERS);
    script.setCpuSlowdown(4);

    script.runSteps(
        () -> {
          script.compromiseDomains();
          script.simulation.runForMs(5_000);
          List<SimulatedHost> members = script.listCorrectMembers();
          for (int index = 0; index < 8; index++) {
            pauseHosts(script.simulation, List.of(members.get(index % members.size())), 2_000);
            script.simulation.runForMs(3_000);
            assertThat(script.simulation.monitor.getLog().getRecords())
                .flatMap(record -> record.getViewChange().getRemovalsList())
                .filteredOn(removal -> script.isCorrectHost(removal.getMember().getHost()))
                .map(Removal::getCause)
                .as("causes of removals of correct members")
                .doesNotContain(Cause.CAUSE_COMPLAINTS);
          }
        });

    assertNoSanction(script);
    assertCorrectHostsKeepTheirCopies(script);
  }

  /** Complaints can substitute a member under another cause, but must leave it its replica. */
  private static void assertCorrectHostsKeepTheirCopies(AttackScript script) {
    for (ManagementRecord record : script.simulation.monitor.getLog().getRecords()) {
      int shard = record.getViewChange().getView().getShard();
      for (Removal removal : record.getViewChange().getRemovalsList()) {
        if (script.isCorrectHost(removal.getMember().getHost())) {
          assertThat(Views.listHolders(script.simulation.getClusterState().getGroup(shard)))
              .extracting(Member::getReplicaId)
              .as("replica ids of shard %d after a removal for %s", shard, removal.getCause())
              .contains(removal.getMember().getReplicaId());
        }
      }
    }
  }

  private static void assertNoDisplacement(Simulation simulation) {
    assertThat(simulation.monitor.getLog().getRecords())
        .flatMap(record -> record.getViewChange().getRemovalsList())
        .map(Removal::getCause)
        .as("causes of removals")
        .doesNotContain(Cause.CAUSE_COMPLAINTS);
  }

  @Test
  void anOverloadOfSeveralHostsOfADomainSanctionsNobody() {
    AttackScript script = new AttackScript(Attack.NO_BEHAVIOR, 7, 3, 5, Collections.nCopies(6, 1));

    script.runSteps(
        () -> {
          script.simulation.cluster.getHosts().stream()
              .filter(host -> host.getDomain() == 0 || host.getDomain() == 2)
              .forEach(host -> host.setComputeLatency(Latency.ofMs(900, 900)));
          runUntilSanction(script, 20_000);
        });

    assertNoSanction(script);
  }

  private static AttackScript createScript(String behavior, int cpuSlowdown) {
    return createScript(behavior, cpuSlowdown, Attack.NO_LEARNERS);
  }

  private static AttackScript createScript(String behavior, int cpuSlowdown, int copyCount) {
    AttackScript script = AttackScript.createScript(behavior, 7, 1, 5, List.of(1, 1, 1), copyCount);
    script.setCpuSlowdown(cpuSlowdown);
    return script;
  }

  /** Returns the hosts of two members that object 0 has at genesis. */
  private static List<SimulatedHost> listFirstMembers(AttackScript script) {
    SimulatedCluster cluster = script.simulation.cluster;
    List<Integer> domains =
        cluster.getTestCluster().getGenesis().getObjects(0).getPinnedDomainsList();
    return domains.stream().limit(2).map(cluster::getHost).toList();
  }

  /** Pauses {@code hostCount} members at once, and other ones every 12 s. */
  private static void pauseMembers(AttackScript script, int hostCount) {
    assertThat(listSanctions(script)).as("sanctions before the pauses").isEmpty();
    List<SimulatedHost> members = script.listCorrectMembers();
    for (int index = 0;
        index + hostCount <= members.size() && listSanctions(script).isEmpty();
        index++) {
      pauseHosts(script.simulation, members.subList(index, index + hostCount), 2_000);
      runUntilSanction(script, 10_000);
    }
  }

  private static void runControlPeriod(AttackScript script) {
    script.simulation.runForMs(8_000);
    assertThat(listSanctions(script)).as("sanctions before the trigger").isEmpty();
  }

  private static void runUntilSanction(AttackScript script, long timeoutMs) {
    long endMs = script.getTimeMs() + timeoutMs;
    while (script.getTimeMs() < endMs && listSanctions(script).isEmpty()) {
      script.simulation.runForMs(250);
    }
  }

  private static void assertNoSanction(AttackScript script) {
    assertThat(listSanctions(script)).as("sanctions of correct hosts").isEmpty();
  }

  private static List<Cause> listSanctions(AttackScript script) {
    return script.simulation.monitor.getLog().getRecords().stream()
        .map(ManagementRecord::getPurgatoryChange)
        .filter(change -> change.getHostsList().stream().anyMatch(script::isCorrectHost))
        .map(PurgatoryChange::getCause)
        .toList();
  }
}
