package io.cordon.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.ShardLearners;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The report of one object with a copy count of 3, and members on hosts 0, 2 and 4. */
class LearnerStatusTest {
  @Test
  void aGroupBelowTheSizeThatOperatorsAskedForLacksACopy() throws InvalidMessageException {
    JsonNode report = buildReport(ShardLearners.newBuilder().setTargetReplicaCount(4));

    assertThat(report.path("copies_complete").asBoolean()).isFalse();
    assertThat(
            new HealthCheck(report, List.of(), /* canBuildCopy= */ true, /* requiredCopyCount= */ 3)
                .listProblems())
        .anyMatch(problem -> problem.endsWith("3 of 4 complete copies"));
  }

  @Test
  void aSuccessorIsListedAndUsesTheCapacityOfItsHost() throws InvalidMessageException {
    JsonNode report = buildReport(ShardLearners.newBuilder().addSuccessorHosts(1));

    assertThat(report.at("/groups/0/learners/0/host")).isEqualTo(report.at("/hosts/1/name"));
    assertThat(report.at("/hosts/1/copy_count").asInt()).isEqualTo(1);
    assertThat(report.path("copies_complete").asBoolean()).isTrue();
  }

  @Test
  void anObjectThatWaitsForHoldersIsAProblem() throws InvalidMessageException {
    JsonNode report = buildReport(ShardLearners.newBuilder().setLacksHolders(true));

    assertThat(report.path("problems").valueStream().map(JsonNode::asText))
        .anyMatch(problem -> problem.startsWith("shard 0 refuses requests until 2 domains"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void aMissingLearnerIsAProblemOnlyIfAHostHasCapacityForIt(int capacity, int expectedCount)
      throws InvalidMessageException {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(4, 1)
            .setObjects(1, 3)
            .setCapacity(capacity)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(4).build())
            .build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    VerifiedState state =
        VerifiedState.verifyState(cluster.getIdentity(), null, true, authority.certifyState(1));
    JsonNode report =
        new StatusReport(cluster.getIdentity(), state, Map.of())
            .buildReport("", /* nowMs= */ 1, /* selectedObject= */ null);
    HealthCheck check =
        HealthCheck.createCheck(cluster.getIdentity().getParameters(), state, report, List.of());

    assertThat(check.listProblems())
        .filteredOn(problem -> problem.endsWith("3 of 4 complete copies"))
        .hasSize(expectedCount);
    assertThat(check.listWarnings()).hasSize(1 - expectedCount);
  }

  private static JsonNode buildReport(ShardLearners.Builder learners)
      throws InvalidMessageException {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(4, 2)
            .setObjects(1, 3)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(3).build())
            .build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    authority.setGlobalState(GlobalState.newBuilder().addLearners(learners).build());
    VerifiedState state =
        VerifiedState.verifyState(cluster.getIdentity(), null, true, authority.certifyState(1));
    return new StatusReport(cluster.getIdentity(), state, Map.of())
        .buildReport("", /* nowMs= */ 1, /* selectedObject= */ null);
  }
}
