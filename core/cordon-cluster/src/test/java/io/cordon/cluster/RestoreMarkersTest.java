package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member of a group without a quorum has a marker ordered while operators sign a restore. */
class RestoreMarkersTest {
  @Test
  void aMarkerDoesNotOutdateARestore() {
    assertThat(restoreAfterMarker(3, 0)).isEmpty();
  }

  @Test
  void anyOtherEntryBelowTheMarkerDoes() {
    assertThat(restoreAfterMarker(3, -1)).contains("is at height");
  }

  @Test
  void aHeightAboveTheMarkerIsRejected() {
    assertThat(restoreAfterMarker(3, 2)).contains("is at height");
  }

  @Test
  void protocolVersionTwoRequiresTheExactHeight() {
    assertThat(restoreAfterMarker(2, 0)).contains("is at height");
  }

  /** Returns the error of a restore that expects the height before the marker, plus an offset. */
  private static String restoreAfterMarker(int protocolVersion, int heightOffset) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(protocolVersion)
                .setDomains(4, 1)
                .setObjects(1, 4));
    driver.orderBatch(0);
    driver.joinFilter = _ -> false;
    List<Member> members = driver.getMembers(0);
    for (Member member : members.subList(0, 2)) {
      driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    }
    driver.applyCommit();
    long height = driver.clusterState.getHead(0).getHeight();
    driver
        .getPayload(members.getLast().getDomain())
        .addHeaderMarkersBuilder()
        .setReplicaId(members.getLast().getReplicaId())
        .setHeaderDigest(LogDriver.createDigest(1));
    driver.applyCommit();
    assertThat(driver.clusterState.getHead(0).getHeight()).isEqualTo(height + 1);

    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .getRestoreObjectBuilder()
        .setExpectedHeight(height + heightOffset)
        .setStateRoot(LogDriver.createDigest(2));
    return new ChangeDriver(driver).applyChange(change);
  }
}
