package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.simulator.faults.FaultKind;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
  private static final int FIXED_SEED_COUNT = 120;
  private static final int EXTENDED_SEED_COUNT = 10;
  private static final int SHARD_SEED_COUNT = 30;
  private static final int QUARANTINE_SEED_COUNT = 12;

  @Test
  void fixedSeedsPassAndExerciseEveryFaultKind() {
    String output = runSeeds(1, FIXED_SEED_COUNT, FaultKind.BASIC_KINDS);
    assertThat(output).contains("view_change", "purgatory_change", "membership_change");
    assertThat(output)
        .contains("faults.changes_during_outage", "faults.crash_after_join", "faults.one_survivor");
  }

  @Test
  void extendedSeedsPassAndEachOfTheirFaultsTakesEffect() {
    String output =
        runSeeds(ExtendedSimulation.FIRST_SEED, EXTENDED_SEED_COUNT, FaultKind.EXTENDED_KINDS);
    for (String name :
        List.of(
            "effects.writes_without_space",
            "effects.hosts_below_reserve",
            "effects.saturated_link_ms",
            "effects.failed_reads",
            "effects.crashes_in_cold_start",
            "limits.disk_bytes",
            "limits.large_states",
            "limits.link_bytes_per_second")) {
      assertThat(output).containsPattern(name + " +[1-9]");
    }
  }

  @Test
  void seedsWithShardsPassAndSplitUnderFaults() {
    assertThat(runSeeds(ShardScenarios.FIRST_SEED, SHARD_SEED_COUNT, FaultKind.BASIC_KINDS))
        .containsPattern("shard_split +[1-9][0-9]");
  }

  @Test
  void seedsWithAStolenResponderKeyPass() {
    assertThat(runSeeds(Simulation.FIRST_QUARANTINE_SEED, QUARANTINE_SEED_COUNT, List.of()))
        .containsPattern("quarantine_change +[1-9][0-9]");
  }

  /** In these seeds, later copies of an empty child store nothing below its settled checkpoint. */
  @ParameterizedTest
  @ValueSource(longs = {104_509, 104_957})
  void requiresNoHolderBelowASettledEmptyState(long seed) {
    assertThat(runSeeds(seed, /* seedCount= */ 1, List.of())).containsPattern("shard_split +[1-9]");
  }

  @Test
  void everyFaultKindIsBasicOrExtended() {
    assertThat(Stream.concat(FaultKind.BASIC_KINDS.stream(), FaultKind.EXTENDED_KINDS.stream()))
        .containsExactly(FaultKind.values());
  }

  @Test
  void equalSeedsGiveEqualRunsWithOrWithoutATrace() {
    for (long seed = 1; seed <= 3; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      RunResult silent = Simulation.runSeed(seed, TraceOptions.SILENT);
      assertThat(runWithTrace(seed, firstTrace)).isEqualTo(silent);
      assertThat(runWithTrace(seed, secondTrace)).isEqualTo(silent);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    }
  }

  @Test
  void colludingLiarsAreExcludedAndNoWrongAnswerIsAccepted() {
    TestCluster cluster = TestCluster.newBuilder().setDomains(7, 1).setObjects(2, 7).build();
    Scenario scenario =
        new Scenario(
            1, cluster, 10, List.of(), 5_000, 1_000, List.of(1, 4), List.of("wrong-reply"), true);
    RunResult result = new Simulation(scenario, TraceOptions.SILENT).runScenario();
    assertThat(result.failure()).isNull();
    assertThat(result.counts().get("wrong-reply.headers_forged")).isPositive();
    assertThat(result.counts()).containsEntry("excluded_domains", 2L);
  }

  @Test
  void nonPositiveSeedCountIsAUsageError() {
    StringWriter errors = new StringWriter();
    CommandLine command = SimulatorCommand.createCommandLine().setErr(new PrintWriter(errors));
    assertThat(command.execute("run", "--seeds", "0")).isEqualTo(2);
    assertThat(errors.toString()).contains("--seeds 0");
  }

  /** Returns the summary, which must show that all seeds passed and drew {@code expectedKinds}. */
  private static String runSeeds(long firstSeed, int seedCount, List<FaultKind> expectedKinds) {
    StringWriter output = new StringWriter();
    int exitCode =
        SimulatorCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute("run", "--first-seed=" + firstSeed, "--seeds=" + seedCount, "--threads=4");
    assertThat(exitCode).as(output.toString()).isZero();
    for (FaultKind kind : expectedKinds) {
      assertThat(output.toString()).contains("faults." + kind.name().toLowerCase(Locale.ROOT));
    }
    return output.toString();
  }

  private static RunResult runWithTrace(long seed, List<String> lines) {
    return Simulation.runSeed(
        seed, new TraceOptions(lines::add, Set.of(Channel.SUBMISSION), Set.of(), 5_000));
  }
}
