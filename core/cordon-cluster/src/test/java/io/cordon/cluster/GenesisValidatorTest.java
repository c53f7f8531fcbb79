package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Genesis;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GenesisValidatorTest {
  private final Genesis genesis =
      TestCluster.newBuilder()
          .setDomains(4, 3)
          .setObjects(3, 4)
          .setCapacity(1)
          .build()
          .getGenesis();

  @Test
  void acceptsAClusterThatIsExactlyFullAndRefusesOneMoreObject() throws InvalidMessageException {
    GenesisValidator.validateGenesis(genesis);
    checkRefusal(
        edited -> edited.addObjectsBuilder().setReplicaCount(1),
        "only 0 domains have a host with free capacity");
  }

  @Test
  void eachRefusalNamesItsCause() {
    checkRefusal(
        edited -> edited.getObjectsBuilder(1).setReplicaCount(5),
        "object 1 has replica_count 5, but there are only 4 domains");
    checkRefusal(
        edited -> edited.getObjectsBuilder(0).addPinnedDomains(4), "pinned domain 4 of object 0");
    checkRefusal(
        edited -> edited.getMembershipBuilder().getHostsBuilder(1).setName("D00-H00"),
        "D00-H00 is already used");
    checkRefusal(
        edited -> edited.getMembershipBuilder().getHostsBuilder(1).setName("../x"),
        "host name '../x' must be");
    checkRefusal(
        edited -> edited.getMembershipBuilder().getHostsBuilder(1).setDomain(-1),
        "domain is -1, expected 0 to 3");
    checkRefusal(
        edited -> edited.getMembershipBuilder().getDomainsBuilder(0).addStandbys(1),
        "has 4 standbys");
    checkRefusal(
        edited -> edited.getMembershipBuilder().getDomainsBuilder(0).setStandbys(0, 5),
        "not in that domain");
    checkRefusal(
        edited -> edited.getOperatorsBuilder().setThreshold(4),
        "operator threshold is 4, expected 1 to 3");
    checkRefusal(
        edited ->
            edited.getOperatorsBuilder().addPublicKeys(genesis.getOperators().getPublicKeys(0)),
        "has been used before");
    checkRefusal(edited -> edited.getClientsBuilder(2).setId(9), "index 2 is 9");
    checkRefusal(
        edited -> edited.getParametersBuilder().setSuspicionTimeoutMs(799),
        "suspicion_timeout_ms is 799");
  }

  private void checkRefusal(Consumer<Genesis.Builder> edit, String expectedReason) {
    Genesis.Builder edited = genesis.toBuilder();
    edit.accept(edited);
    assertThatThrownBy(() -> GenesisValidator.validateGenesis(edited.build()))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(expectedReason);
  }
}
