package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.adversary.Behaviors;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Each run also checks the promises under attack, and that the behavior's counters are positive.
 */
class AttackTest {
  private static final List<String> PROBE_BEHAVIORS =
      List.of(
          "select-witnesses",
          "delay-answers",
          "feign-gap",
          "fill-probes",
          "false-witness",
          "starve-members",
          "starve-and-probe",
          "rotate-hosts");

  @BeforeAll
  static void disableLogging() {
    CoreLogging.disableLogging();
  }

  @Test
  void everyBehaviorFailsAgainstGroupsWithThreeHostileMembersOfSeven() {
    assertOnlySilenceFailsRequests(
        Behaviors.getNames().stream()
            .filter(
                name -> !Behaviors.COSTLY_NAMES.contains(name) && !PROBE_BEHAVIORS.contains(name))
            .map(name -> new Attack(name, 10, 1, 7, List.of(3), false, 1)));
  }

  @Test
  void attacksOnProbesFailAgainstGroupsWithTwoHostileMembersOfFive() {
    List<RunResult> results =
        runAttacks(
            PROBE_BEHAVIORS.stream().map(name -> new Attack(name, 7, 1, 5, List.of(2), false, 1)));
    assertThat(results)
        .zipSatisfy(
            PROBE_BEHAVIORS,
            (result, name) ->
                assertThat(result.counts().get("requests_failed"))
                    .as("failed requests of %s", name)
                    .isLessThan(result.counts().get("requests_certified")));
  }

  @Test
  void aCapturedGroupThatStarvesAndProbesItsCorrectMemberCannotRemoveIt() {
    List<RunResult> results =
        runAttacks(Stream.of(new Attack("starve-and-probe", 10, 1, 4, List.of(3), false, 2)));
    assertThat(results.getFirst().counts().get("starve-and-probe.transfer_items_withheld"))
        .isPositive();
  }

  @Test
  void aPauseOfTwoStandbysOnSlowMachinesSanctionsNobody() {
    Attack.Conditions conditions =
        new Attack.Conditions(
            10,
            8_000,
            8,
            Simulation.DEFAULT_FLOOD_INTERVAL_MS,
            Attack.Interruption.PAUSE_SLOW_STANDBYS);
    runAttacks(
        Stream.of(
            new Attack(Attack.NO_BEHAVIOR, 13, 3, 7, List.of(1, 3, 4), false, 1, conditions)));
  }

  @Test
  void fourHostileMembersOfSevenFailNoRequestAfterFifteenSeconds() {
    runAttacks(
        Stream.of("withhold-replies", "stall")
            .map(name -> new Attack(name, 13, 1, 7, List.of(4, 4, 4), false, 1)));
  }

  @Test
  void aCapturedGroupThatLiesIsExcludedAndItsObjectRestored() {
    List<RunResult> results =
        runAttacks(
            Stream.of("fork", "wrong-reply")
                .map(name -> new Attack(name, 10, 1, 4, List.of(3, 3), false, 2)));
    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.counts())
                    .containsEntry("captured_objects", 2L)
                    .containsEntry("excluded_domains", 3L));
  }

  @Test
  void aCapturedGroupThatStopsSigningCorrectRootsBeforeItLiesIsExcluded() {
    List<RunResult> results =
        runAttacks(
            Stream.of(1, 2, 3, 4, 5, 6, 7, 8)
                .map(seed -> new Attack("covert-fork", 10, 1, 4, List.of(3, 3), false, seed)));
    assertThat(results)
        .allSatisfy(result -> assertThat(result.counts()).containsEntry("excluded_domains", 3L));
    assertThat(results)
        .filteredOn(result -> result.counts().containsKey("checkpoint_voided"))
        .isEmpty();
    // Headers go only to a proposer, and a correct one need not have a batch before the exclusion.
    assertThat(results)
        .filteredOn(result -> result.counts().containsKey("covert-fork.headers_withheld"))
        .hasSizeGreaterThanOrEqualTo(4);
  }

  /** The simulation itself tolerates failed requests for 15 s in a group that can be blocked. */
  private static void assertOnlySilenceFailsRequests(Stream<Attack> attacks) {
    List<Attack> attackList = attacks.toList();
    assertThat(runAttacks(attackList.stream()))
        .zipSatisfy(
            attackList,
            (result, attack) -> {
              if (!attack.behavior().equals("silent")) {
                assertThat(result.counts().get("uncaptured_requests_failed"))
                    .as("%s", attack)
                    .isZero();
              }
            });
  }

  private static List<RunResult> runAttacks(Stream<Attack> attacks) {
    return attacks.toList().parallelStream()
        .map(
            attack -> {
              RunResult result = new AttackSimulation(attack, TraceOptions.SILENT).runAttack();
              assertThat(result.failure()).as("%s", attack).isNull();
              return result;
            })
        .toList();
  }
}
