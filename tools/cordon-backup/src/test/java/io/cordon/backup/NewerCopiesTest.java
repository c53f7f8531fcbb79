package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewerCopiesTest {
  private final Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();

  @Test
  void onlyALoadedCopyOfTheObjectAboveTheBackupPreventsARestore() throws IOException {
    HostStatus.Builder status = HostStatus.newBuilder();
    status.addReplicasBuilder().setPhase("retired").setExecutedHeight(23).setStateBytes(100);
    status.addReplicasBuilder().setPhase("transferring").setExecutedHeight(24);
    status.addReplicasBuilder().setShard(1).setExecutedHeight(99).setStateBytes(100);
    Map<Integer, HostStatus> statuses = Map.of(2, status.build());
    NewerCopies.checkNoNewerCopy(roster, statuses, View.getDefaultInstance(), 23);
    assertThatThrownBy(
            () -> NewerCopies.checkNoNewerCopy(roster, statuses, View.getDefaultInstance(), 22))
        .hasMessageContaining("{d02-h00=23}")
        .hasMessageContaining("--object 0 --source d02-h00'");
  }

  @Test
  void aCopyOfTheParentFromBeforeTheSplitPreventsARestoreOfTheChild() throws IOException {
    View child = View.newBuilder().setShard(1).addObjectRanges(2).addObjectRanges(4).build();
    HostStatus.Builder status = HostStatus.newBuilder();
    status.addReplicasBuilder().setExecutedHeight(99).setStateBytes(100);
    NewerCopies.checkNoNewerCopy(roster, Map.of(2, status.build()), child, 22);

    status.addReplicasBuilder().setReplayableHeight(23).addObjectRanges(0).addObjectRanges(4);

    assertThatThrownBy(
            () -> NewerCopies.checkNoNewerCopy(roster, Map.of(2, status.build()), child, 22))
        .hasMessageContaining("{d02-h00=23}");
  }

  @Test
  void anUnfinishedReplayAboveTheBackupPreventsARestore() throws IOException {
    HostStatus.Builder unloaded = HostStatus.newBuilder();
    unloaded.addReplicasBuilder().setReplayableHeight(23);
    HostStatus.Builder replaying = HostStatus.newBuilder();
    replaying.addReplicasBuilder().setExecutedHeight(5).setStateBytes(100).setReplayableHeight(24);
    Map<Integer, HostStatus> statuses = Map.of(1, unloaded.build(), 2, replaying.build());

    NewerCopies.checkNoNewerCopy(roster, statuses, View.getDefaultInstance(), 24);
    assertThatThrownBy(
            () -> NewerCopies.checkNoNewerCopy(roster, statuses, View.getDefaultInstance(), 22))
        .hasMessageContaining("{d01-h00=23, d02-h00=24}")
        .hasMessageContaining("[d01-h00, d02-h00] must first finish");
  }
}
