package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContainmentVersionTest {
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void onlyProtocolVersion3ActivatesAContainmentVersion(int protocolVersion, int expected) {
    LogDriver driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(protocolVersion));
    ServiceVersion service = driver.clusterState.getGlobalState().getService();
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().setSetService(service.toBuilder().setContainmentVersion(1));
    ChangeDriver changes = new ChangeDriver(driver);
    changes.submitChange(changes.signChange(List.of(0, 1), change));
    assertThat(driver.clusterState.getClients().getConfig().getService().getContainmentVersion())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 32, 2, false",
    "5, 32, 2, true",
    "5, 32, 0, true",
    "5, 32, 3, false",
    "5, 0, 0, false"
  })
  void protocolVersion5MarksTheHeightsOfAnOlderJar(
      int protocolVersion, int digestLength, int containmentVersion, boolean expected) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(protocolVersion)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getServiceBuilder()
                            .setJarDigest(ByteString.copyFrom(new byte[digestLength]))
                            .setContainmentVersion(containmentVersion)));
    driver.runUntil(() -> driver.getMembers(0).size() >= 4, 10_000);
    driver.orderBatch(0);
    assertThat(driver.findEntry(0, 1).getIsolatesRequests()).isEqualTo(expected);
  }
}
