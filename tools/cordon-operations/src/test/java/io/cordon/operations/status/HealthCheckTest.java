package io.cordon.operations.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthCheckTest {
  private final ObjectNode report =
      Json.parseObject(
          """
          {"problems": [],
           "hosts": [{"name": "a1", "domain": "a", "state": "active", "reported": {"not_ready_reason": ""}},
                     {"name": "b1", "domain": "b", "state": "excluded"}],
           "groups": [{"object": 0, "members": [{}], "target_replica_count": 1, "learners": [],
                       "complete_copy_count": 3, "copy_count": 3}]}
          """
              .getBytes(UTF_8));

  @Test
  void aHostMustBeReachableAndActiveUnlessItIsIgnoredOrExcluded() {
    assertThat(listProblems()).isEmpty();
    report.withObject("/hosts/0").put("state", "draining");
    assertThat(listProblems()).containsExactly("host a1 has the state draining");
    report.withObject("/hosts/0").remove("reported");
    assertThat(listProblems()).containsExactly("host a1 is not ready: unreachable");
    assertThat(listProblems("A1")).isEmpty();
    assertThatThrownBy(() -> listProblems("a2")).hasMessage("host a2 does not exist");
  }

  @Test
  void anExclusionAlarmIsAProblem() {
    report.put("exclusion_alarm", true);
    assertThat(listProblems()).singleElement().asString().contains("exclusion alarm");
  }

  @Test
  void anIgnoredDomainExcusesOneMissingCopy() {
    report.withObject("/groups/0").put("complete_copy_count", 2);
    assertThat(listProblems()).singleElement().asString().contains("2 of 3 complete copies");
    assertThat(listProblems("a1")).isEmpty();
    report.withObject("/groups/0").put("complete_copy_count", 1);
    assertThat(listProblems("a1")).hasSize(1);
  }

  @Test
  void anIgnoredHostExcusesNeitherAStallNorAnotherHostsTransfer() {
    report.withArray("/problems").add("the log is stalled");
    report.withArray("/groups/0/learners").addObject().put("host", "c1").put("complete", false);

    assertThat(listProblems("a1")).hasSize(2);
  }

  @Test
  void aSuccessorIsNoMissingCopy() {
    report
        .withArray("/groups/0/learners")
        .addObject()
        .put("host", "c1")
        .put("complete", false)
        .put("successor", true);

    assertThat(listProblems()).isEmpty();
  }

  @Test
  void aGroupMustHaveTheSizeThatOperatorsAskedFor() {
    report.withObject("/groups/0").put("replica_count", 1).put("target_replica_count", 2);

    assertThat(listProblems()).singleElement().asString().contains("1 of 2 members");
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 7, true", "1, 2, 7, false", "4, 3, 7, false", "1, 1, 2, true"})
  void fullHostsExcuseNeitherAMemberNorARequiredCopy(
      int replicaCount, int completeCount, int copyCount, boolean isHealthy) {
    ObjectNode group = report.withObject("/groups/0");
    group.put("target_replica_count", replicaCount).put("copy_count", copyCount);
    group.put("complete_copy_count", completeCount);
    while (group.withArray("members").size() < Math.min(replicaCount, completeCount)) {
      group.withArray("members").addObject();
    }
    HealthCheck check =
        new HealthCheck(report, List.of(), /* canBuildCopy= */ false, /* requiredCopyCount= */ 3);

    assertThat(check.listProblems()).hasSize(isHealthy ? 0 : 1);
    assertThat(check.listWarnings()).hasSize(isHealthy ? 1 : 0);
  }

  private List<String> listProblems(String... ignoredHosts) {
    return new HealthCheck(
            report, List.of(ignoredHosts), /* canBuildCopy= */ true, /* requiredCopyCount= */ 3)
        .listProblems();
  }
}
