package io.cordon.cli;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_SERVICE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RuleSet;
import io.cordon.manager.ServiceCatalog;
import io.cordon.replica.execution.ExecutionPipeline.Step;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's process stands in for the optimized code of release 0.4.0. */
class InitializerReplayTest extends JarBatchFixture {
  /** In the second case, a throwing hash prevents the construction of the service. */
  @ParameterizedTest
  @ValueSource(strings = {"", "static final int COPY = Units.HASH;"})
  void aReplayFindsASignedResultOfAnInitializerWithAnOptimizedStringHash(String field)
      throws IOException {
    containmentVersion = 2;
    ruleSet = RuleSet.RELEASE_0_4;
    installJar(
        field
            + """
            static class Units { static final int HASH = new String(new char[] {956, 103}).hashCode(); }
            static long computeStep(byte[] name) { return Units.HASH; }
            """);
    ServiceCatalog host = new ServiceCatalog(directory);
    ExecutionInput input = createInput("a");
    ExecutedBatch signed =
        new Step(input, host.findService(version).orElseThrow(), executor, _ -> false)
            .executeBatch(ObjectState.EMPTY);
    assertThat(listCounts(signed)).containsExactly((long) "μg".hashCode());

    Service service = host.findService(version, input.entry(), input.batch()).orElseThrow();
    Step step = new Step(input, service, executor, header -> !header.equals(signed.header()));
    assertThat(step.executeBatch(ObjectState.EMPTY).header()).isEqualTo(signed.header());
    assertThat(executeBatch(host, input).results().getFirst().getStatus())
        .as("status without the search")
        .isEqualTo(field.isEmpty() ? RESULT_STATUS_SERVICE_FAILED : RESULT_STATUS_EXECUTED);
  }
}
