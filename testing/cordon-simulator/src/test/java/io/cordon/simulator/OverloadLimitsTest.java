package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.simulator.OverloadScript.Completion;
import io.cordon.simulator.OverloadScript.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The cluster of {@link OverloadTest}, in the cases that its admission policy does not cover. */
class OverloadLimitsTest {
  private static final int CAPACITY = 420;
  private static final Range ALL_OBJECTS = new Range(0, OverloadScript.OBJECT_COUNT);
  private static final Range ALL_CLIENTS = new Range(0, OverloadScript.CLIENT_COUNT);

  private OverloadScript script = new OverloadScript(7, Long.getLong("overload.seed", 1));

  @Test
  @ExpectedFailure(
      reason = "The start of an overload looks like a burst, so its requests are queued",
      messagePattern = "longest time to a failure")
  void theFirstRefusalsOfAnOverloadTakeLessThanOneSecond() {
    List<Completion> load =
        runLoad(() -> script.startLoad(4 * CAPACITY, 4_000, ALL_OBJECTS, ALL_CLIENTS), 4_000);

    assertThat(listFailures(load).stream().mapToLong(Completion::latencyMs).max().orElseThrow())
        .as("longest time to a failure")
        .isLessThan(1_000);
  }

  /** Sixteen clients send twice the capacity, and another one less than a thirtieth of it. */
  @Test
  @ExpectedFailure(
      reason = "Clients that are not dominant share one admission queue",
      messagePattern = "failed requests of the light client")
  void anOverloadByManyClientsFailsNoRequestOfALightClient() {
    List<Completion> load =
        runLoad(
            () -> {
              script.startLoad(2 * CAPACITY, 6_000, ALL_OBJECTS, new Range(1, 17));
              return script.startLoad(10, 6_000, ALL_OBJECTS, new Range(0, 1));
            },
            6_000);

    assertThat(listFailures(load).size()).as("failed requests of the light client").isZero();
  }

  @Test
  void fourFifthsOfTheCapacityFailNoRequest() {
    assertThat(countFailuresWithDelayStep(/* stepMs= */ 0)).isZero();
  }

  @Test
  void aStepInTheDelayOfAClientsLinkFailsNoRequest() {
    assertThat(countFailuresWithDelayStep(/* stepMs= */ 1_200))
        .as("failed requests after the step")
        .isZero();
  }

  /** About a third of the seeds fail, so a single one could pass without a fix. */
  @Test
  @ExpectedFailure(
      reason = "After a step in a link's delay, busy proposers refuse requests as overloaded",
      messagePattern = "failed requests after the step")
  void aStepInTheDelayOfAClientsLinkFailsNoRequestWithFurtherSeeds() {
    for (int seed = 2; seed <= 12; seed++) {
      script = new OverloadScript(7, seed);
      aStepInTheDelayOfAClientsLinkFailsNoRequest();
    }
  }

  private int countFailuresWithDelayStep(long stepMs) {
    return listFailures(
            runLoad(
                () -> {
                  List<Completion> load = script.startLoad(340, 9_000, ALL_OBJECTS, ALL_CLIENTS);
                  script.simulation.runForMs(4_000);
                  script.setSendDelayMs(stepMs);
                  return load;
                },
                5_000))
        .size();
  }

  /**
   * Returns the outcomes of the load that {@code starter} returns, which lasts {@code remainingMs}
   * more.
   */
  private List<Completion> runLoad(Supplier<List<Completion>> starter, long remainingMs) {
    List<Completion> completions = new ArrayList<>();
    script.runSteps(
        () -> {
          List<Completion> load = starter.get();
          script.finishLoad(remainingMs);
          completions.addAll(load);
        });
    assertThat(completions).anyMatch(Completion::isCertified);
    return completions;
  }

  private static List<Completion> listFailures(List<Completion> load) {
    return load.stream().filter(completion -> !completion.isCertified()).toList();
  }
}
