package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormerOperatorKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theStateListsARemovedKeyFromProtocolVersion3(int protocolVersion) {
    LogDriver driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(protocolVersion));
    OperatorPolicy policy = driver.cluster.getGenesis().getOperators();
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .setSetOperators(
            policy.toBuilder()
                .setPublicKeys(0, driver.cluster.getGenesis().getClients(0).getPublicKey()));
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
    assertThat(new SnapshotReader(driver.machine.createSnapshot().state()).listFormerOperatorKeys())
        .isEqualTo(protocolVersion == 2 ? List.of() : List.of(policy.getPublicKeys(0)));
  }
}
