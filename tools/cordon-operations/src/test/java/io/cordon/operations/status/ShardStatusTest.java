package io.cordon.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.SplitRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Objects 2 and 3 have left shard 0 for shard 2, which has no members yet. */
class ShardStatusTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(4, 1).setObjects(8, 4).setShardCount(2).build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);

  @BeforeEach
  void splitShard() {
    authority.splitShard(0, ObjectSet.ofRange(2, 4), /* timeMs= */ 1_000);
    authority.setGlobalState(
        GlobalState.newBuilder()
            .addSplitRequests(SplitRequest.newBuilder().addAllObjectRanges(List.of(2, 4)))
            .build());
  }

  @Test
  void aFormingChildIsPendingButNoProblem() throws InvalidMessageException {
    ObjectNode report = buildReport(/* logTimeMs= */ 2_000);

    assertThat(report.path("groups").findValuesAsText("shard"))
        .containsExactly("0", "0", "2", "2", "1", "1", "1", "1");
    assertThat(report.at("/hosts/0/replica_count").asInt()).isEqualTo(6);
    assertThat(report.path("problems").toString()).doesNotContain("shard 2");
    assertThat(String.join("\n", StatusText.formatReport(report, /* showMembers= */ false)))
        .contains("Pending split: objects 2-3", "0/4 forming");
    assertThat(
            new HealthCheck(report, List.of(), /* canBuildCopy= */ true, /* requiredCopyCount= */ 3)
                .listProblems())
        .contains("the split of objects 2-3 is pending");
  }

  @Test
  void aChildThatStaysWithoutMembersIsAProblem() throws InvalidMessageException {
    assertThat(buildReport(/* logTimeMs= */ 6_000).path("problems").toString())
        .containsOnlyOnce("shard 2 (objects 2-3) refuses requests");
  }

  private ObjectNode buildReport(long logTimeMs) throws InvalidMessageException {
    VerifiedState state =
        VerifiedState.verifyState(
            cluster.getIdentity(), null, true, authority.certifyState(logTimeMs));
    return new StatusReport(cluster.getIdentity(), state, Map.of())
        .buildReport("", logTimeMs, /* selectedObject= */ null);
  }
}
