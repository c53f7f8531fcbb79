package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.simulator.OverloadScript.Completion;
import io.cordon.simulator.OverloadScript.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardFairnessTest {
  private static final int CAPACITY = 420;
  private static final Range ALL_CLIENTS = new Range(0, OverloadScript.CLIENT_COUNT);

  @Test
  void anOverloadOfOneObjectByAllClientsFailsNoRequestOfTheShardsOtherObjects() {
    OverloadScript script = OverloadScript.createWithOneShard(/* seed= */ 1);
    script.runSteps(
        () -> {
          Range otherObjects = new Range(1, OverloadScript.OBJECT_COUNT);
          List<Completion> others = script.startLoad(40, 11_000, otherObjects, ALL_CLIENTS);
          script.simulation.runForMs(2_000);
          List<Completion> hot =
              script.startLoad(3 * CAPACITY, 9_000, new Range(0, 1), ALL_CLIENTS);
          script.finishLoad(9_000);

          assertThat(countFailures(hot)).isBetween(hot.size() / 3L, hot.size() * 5L / 6);
          assertThat(others).hasSizeGreaterThan(400);
          assertThat(countFailures(others)).isZero();
        });
  }

  private static long countFailures(List<Completion> load) {
    return load.stream().filter(completion -> !completion.isCertified()).count();
  }
}
