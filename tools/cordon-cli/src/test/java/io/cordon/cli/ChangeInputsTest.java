package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.operations.change.ChangeChecks;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.change.GroupTransitions;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.GroupTransition;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeInputsTest {
  @Test
  void aGroupTransitionCountsIfMoreThanFDomainsReportIt() {
    GroupTransition correct =
        GroupTransition.newBuilder()
            .setTargetCount(5)
            .addFormerHosts(1)
            .setUnsettledLoss(RedundancyLoss.newBuilder().addDomains(3))
            .build();
    GroupTransition forged =
        GroupTransition.newBuilder()
            .setTargetCount(9)
            .addAllFormerHosts(List.of(2, 2, -1))
            .setUnsettledLoss(
                RedundancyLoss.newBuilder()
                    .addAllDomains(List.of(2, 2, -1))
                    .setMaxFaultyIncreased(true))
            .build();
    HostStatus correctStatus = HostStatus.newBuilder().addGroupTransitions(correct).build();
    HostStatus forgedStatus =
        HostStatus.newBuilder().addGroupTransitions(forged).addGroupTransitions(forged).build();

    GroupTransitions transitions =
        new GroupTransitions(
            TestCluster.newBuilder().setDomains(5, 1).setObjects(2, 4).build().getRoster(),
            List.of(correctStatus, forgedStatus, correctStatus));

    View.Builder view = View.newBuilder().setReplicaCount(4);
    assertThat(transitions.getTargetCount(view.build())).isEqualTo(5);
    assertThat(transitions.getTargetCount(view.setShard(1).build())).isEqualTo(4);
    assertThat(transitions.listFormerHosts(0)).containsExactly(1);
    assertThat(transitions.getUnsettledLoss(0)).isEqualTo(correct.getUnsettledLoss());
  }

  @Test
  void aConfirmedTimeIsAtMostADayAfterTheClocksOfMostDomains() throws IOException {
    long dayMs = 86_400_000;
    Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();
    HostStatus correct =
        HostStatus.newBuilder().setLogTimeMs(10 * dayMs).setClockOffsetMs(5 * dayMs).build();
    HostStatus ahead = correct.toBuilder().setClockOffsetMs(1_000 * dayMs).build();
    Map<Integer, HostStatus> statuses = Map.of(0, correct, 1, correct, 2, correct, 3, ahead);
    ChangeChecks.checkConfirmedTime(16 * dayMs, roster, statuses);
    assertThatThrownBy(() -> ChangeChecks.checkConfirmedTime(16 * dayMs + 1, roster, statuses))
        .hasMessageContaining("24 hours after the hosts' clocks");
  }

  @Test
  void submitRefusesAnAllowedLossBecauseOperatorsHaveNotSignedIt() {
    assertThat(
            CommandResult.runCommand("change submit --genesis g.json --allow-loss=3 c.json")
                .assertExitCode(2)
                .error())
        .contains("Unknown option: '--allow-loss=3'");
  }

  @Test
  void theFileOfTheLargestChangeIsReadable(@TempDir Path directory) throws IOException {
    SignedOperatorChange.Builder change = SignedOperatorChange.newBuilder();
    int actionBytes = 6;
    for (int i = 0; i < Limits.MAX_OPERATOR_CHANGE_BYTES / actionBytes; i++) {
      change.getChangeBuilder().addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(5);
    }
    Path file = directory.resolve("change.json");
    JsonFiles.writeMessage(file, change.build(), "rw-r--r--");

    assertThat(ChangeFiles.readParts(file)).containsExactly(change.build());
  }
}
