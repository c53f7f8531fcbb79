package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The seeds up to 10,000 that fail. A change of the code can move a failure to another seed. */
class FailedSeedTest {
  @Test
  @ExpectedFailure(
      reason = "A follower keeps a wall time that stepped forward before the first commit",
      messagePattern = "reads have no receipt")
  void aClockStepBeforeTheFirstCommitDoesNotStopTheService() {
    assertThat(Simulation.runSeed(9857, TraceOptions.SILENT).failure()).isNull();
  }

  @Test
  @ExpectedFailure(
      reason = "VoteChecker reads the executed height when a vote is sent, not when it is cast",
      messagePattern = "votes at executed height")
  void aVoteThatIsSentAfterItsCopyWasReopenedIsNoViolation() {
    assertThat(Simulation.runSeed(1943, TraceOptions.SILENT).failure()).isNull();
  }
}
