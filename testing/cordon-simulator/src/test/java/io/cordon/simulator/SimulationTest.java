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
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimulationTest {
  private static final int FIXED_SEED_COUNT = 120;

  @Test
  void fixedSeedsPassAndExerciseEveryFaultKind() {
    StringWriter output = new StringWriter();
    int exitCode =
        SimulatorCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute("run", "--seeds", Integer.toString(FIXED_SEED_COUNT), "--threads", "4");
    assertThat(exitCode).as(output.toString()).isZero();
    for (FaultKind kind : FaultKind.values()) {
      assertThat(output.toString()).contains("faults." + kind.name().toLowerCase(Locale.ROOT));
    }
    assertThat(output.toString()).contains("view_change", "purgatory_change", "membership_change");
    assertThat(output.toString())
        .contains("faults.changes_during_outage", "faults.crash_after_join", "faults.one_survivor");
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

  private static RunResult runWithTrace(long seed, List<String> lines) {
    return Simulation.runSeed(
        seed, new TraceOptions(lines::add, Set.of(Channel.SUBMISSION), Set.of(), 5_000));
  }
}
