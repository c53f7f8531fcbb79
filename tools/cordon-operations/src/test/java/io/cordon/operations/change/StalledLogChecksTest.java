package io.cordon.operations.change;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All seven validators answer. In a stall, they report every domain as silent. */
class StalledLogChecksTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(7, 1).setObjects(1, 4).build();
  private final Roster roster = cluster.getRoster();
  private final OperatorChange.Builder change = OperatorChange.newBuilder();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusalThatAStallCausesNamesTheStall(boolean allowsStall) {
    change.setAllowStall(allowsStall).addActionsBuilder().setRemoveDomain("d06");

    assertThatThrownBy(() -> checkChange(roster.getActiveDomains()))
        .hasMessageStartingWith("the change cannot be checked while the log is stalled")
        .hasMessageNotContaining("--allow");
  }

  @Test
  void anInvalidActionIsReportedDuringAStall() {
    change.addActionsBuilder().setRemoveDomain("unknown");

    assertThatThrownBy(() -> checkChange(roster.getActiveDomains()))
        .hasMessageEndingWith("domain unknown does not exist");
  }

  @Test
  void aChangeThatNeedsNoRunningDomainPassesDuringAStall() {
    change.addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(4);

    assertThatCode(() -> checkChange(roster.getActiveDomains())).doesNotThrowAnyException();
  }

  @Test
  void theSilentDomainsAreNamedWhileTheLogHasAQuorum() {
    change
        .addActionsBuilder()
        .getMoveHostBuilder()
        .setHost("d06-h00")
        .setAddress("127.0.9.9")
        .setPort(7400);

    assertThatThrownBy(() -> checkChange(List.of(0, 1)))
        .hasMessageContaining("these would not be running: d00 d01 d06;");
  }

  private void checkChange(List<Integer> silentDomains)
      throws IOException, InvalidMessageException {
    Map<Integer, HostStatus> statuses = new HashMap<>();
    HostStatus status =
        HostStatus.newBuilder().setValidator(true).addAllSilentDomains(silentDomains).build();
    roster
        .getActiveDomains()
        .forEach(domain -> statuses.put(roster.getStandbys(domain).getFirst(), status));
    VerifiedState state =
        VerifiedState.verifyState(
            cluster.getIdentity(), null, true, new ScriptedAuthority(cluster).certifyState(1_000));
    new ChangeChecks(/* force= */ false)
        .checkChange(
            cluster.getIdentity(), new History(state, List.of()), statuses, change.build());
  }
}
