package io.cordon.operations.change;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.operator.ChangeContext;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientLimitTest {
  private static final int ENROLLED_COUNT = 63_536;

  private final TestCluster cluster = TestCluster.newBuilder().build();

  @Test
  void partsThatExceedTheClientLimitTogetherAreRefused() throws IOException {
    List<Client> enrolled =
        IntStream.range(0, ENROLLED_COUNT)
            .mapToObj(id -> Client.newBuilder().setId(id).setName("client-" + id).build())
            .toList();
    ChangeContext context =
        new ChangeContext(
            cluster.getGenesis().getParameters(),
            cluster.getRoster(),
            GlobalState.newBuilder().setOperators(cluster.getGenesis().getOperators()).build(),
            new ChangeContext.ClientStatus(List.of(), enrolled, 0),
            List.of(),
            cluster.getRoster().getActiveDomains(),
            /* quorumEndsEpochs= */ true,
            /* maxShardCount= */ 1);
    List<OperatorChange> parts =
        IntStream.range(0, 2_001).mapToObj(ClientLimitTest::createPart).toList();

    ChangeChecks.checkCombinedParts(context, parts.subList(0, 2_000));
    assertThatThrownBy(() -> ChangeChecks.checkCombinedParts(context, parts))
        .hasMessageContaining("more than 65536 clients");
  }

  private static OperatorChange createPart(int index) {
    OperatorChange.Builder part = OperatorChange.newBuilder();
    part.addActionsBuilder()
        .getEnrolClientBuilder()
        .setName("shop-" + index)
        .addRoles(Role.ROLE_DISPENSE)
        .setPublicKey(Ed25519.INSTANCE.derivePublicKey(Ed25519.generatePrivateKey()));
    return part.build();
  }
}
