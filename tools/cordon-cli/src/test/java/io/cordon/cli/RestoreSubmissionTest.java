package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.ChangeContext;
import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.fixtures.TestCluster;
import io.cordon.operations.change.RunningCopyChecks;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restore of height 4 was prepared while every holder of the object was down. */
class RestoreSubmissionTest {
  private final Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();
  private final View.Builder view = View.newBuilder().setReplicaCount(4);
  private final HostStatus.Builder holder = HostStatus.newBuilder();
  private final RestoreObject.Builder restore =
      RestoreObject.newBuilder()
          .setExpectedHeight(7)
          .setBackupHeight(4)
          .setStateRoot(ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]));

  @Test
  void aReturnedCopyPreventsTheSubmissionOnlyIfItIsNewer() {
    holder.addReplicasBuilder().setExecutedHeight(4).setStateBytes(100);
    assertThatCode(this::validateChange).doesNotThrowAnyException();

    holder.getReplicasBuilder(0).setExecutedHeight(5);
    assertThatThrownBy(this::validateChange).hasMessageContaining("newer copies: {d00-h00=5}");
  }

  @Test
  void aReturnedMemberPreventsTheSubmission() {
    view.addMembersBuilder().setReplicaId(1);
    assertThatThrownBy(this::validateChange).hasMessageContaining("object 0 has 1 members");
  }

  @Test
  void aChangeWithoutABackupHeightDiscardsMembersAndCopies() {
    view.addMembersBuilder().setReplicaId(1);
    holder.addReplicasBuilder().setExecutedHeight(5).setStateBytes(100);
    restore.clearBackupHeight();
    assertThatCode(this::validateChange).doesNotThrowAnyException();
  }

  private void validateChange() throws Exception {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().setRestoreObject(restore);
    ChangeContext context =
        new ChangeContext(
            Limits.DEFAULT_PARAMETERS,
            roster,
            GlobalState.getDefaultInstance(),
            new ChangeContext.ClientStatus(List.of(), List.of(), 0),
            List.of(
                new ShardStatus(
                    view.build(), 7, 0, 0, 4, List.of(), RedundancyLoss.getDefaultInstance())),
            roster.getActiveDomains(),
            /* quorumEndsEpochs= */ true,
            /* maxShardCount= */ 1);
    RunningCopyChecks.validateChange(context, change.build(), Map.of(0, holder.build()));
  }
}
