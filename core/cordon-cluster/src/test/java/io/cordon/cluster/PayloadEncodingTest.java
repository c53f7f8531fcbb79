package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadEncodingTest {
  /**
   * The suffixes are an announcement, a group with a tag of 6 bytes, an unknown field, and a field
   * out of order.
   */
  @ParameterizedTest
  @CsvSource({
    "4, '', true",
    "4, 807d04, true",
    "4, fb0788808080800001fc07, false",
    "4, f80701, false",
    "4, 2200, false",
    "3, fb0788808080800001fc07, true"
  })
  void onlyACanonicalPayloadCountsFromProtocolVersion4(
      int protocolVersion, String suffixHex, boolean counts) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder().setDomains(7, 1).setProtocolVersion(protocolVersion));
    driver.runFor(1_000);
    Member member = driver.clusterState.getGroup(0).getView().getMembers(0);
    Payload payload = Payload.newBuilder().addResignedReplicaIds(member.getReplicaId()).build();

    driver.extraBlocks.add(
        new DomainBlock(
            member.getDomain(),
            1,
            0,
            false,
            payload.toByteString().concat(ByteString.fromHex(suffixHex))));
    driver.applyCommit();

    assertThat(driver.clusterState.getGroup(0).getView().getMembersList().contains(member))
        .isEqualTo(!counts);
  }
}
