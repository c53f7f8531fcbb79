package io.cordon.operations.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.evidence.RecordVerifier;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Neither a wrong input nor the time of an audit causes a violation. */
class ClusterAuditorTest {
  private static final Path FIXTURES = Path.of("../../test-vectors/release-0.1.0");

  @Test
  void aReplacedKeyIsRefused() {
    TestCluster cluster =
        TestCluster.newBuilder().setClientCount(2).addClientRole(Role.ROLE_AUDIT).build();
    Client original = cluster.getGenesis().getClients(0);
    Client replaced =
        original.toBuilder()
            .setPublicKey(cluster.getGenesis().getClients(1).getPublicKey())
            .build();
    ClientKey key = new ClientKey(0, cluster.createClientSigner(0));

    ClusterAuditor.checkAuditRole(cluster.getIdentity(), Map.of(0, original), key);
    assertThatThrownBy(
            () -> ClusterAuditor.checkAuditRole(cluster.getIdentity(), Map.of(0, replaced), key))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("--key");
  }

  @Test
  void aMissingServiceIsDistinguishedFromAnInvalidRecord() throws IOException {
    ByteString file = ByteString.copyFrom(Files.readAllBytes(FIXTURES.resolve("exclusion.record")));

    assertThat(verifyWithoutService(file))
        .isInstanceOf(RecordChecker.UndecidedRecordException.class);
    assertThat(verifyWithoutService(file.substring(1))).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void aStallAfterTheLastRecordIsResolvedByTheNextOne() throws Exception {
    TestCluster cluster = TestCluster.newBuilder().setDomains(7, 1).setObjects(1, 4).build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    authority.changeView(0, List.of(0, 1, 2), 1_000);
    History afterStall = createHistory(cluster, authority, 61_000);
    authority.changeView(0, List.of(0, 1, 2, 4), 62_000);
    History afterJoin = createHistory(cluster, authority, 63_000);

    assertThat(
            ClusterAuditor.awaitConclusiveHistory(
                cluster.getGenesis(), afterStall, () -> afterJoin))
        .isSameAs(afterJoin);
    assertThat(
            ClusterAuditor.awaitConclusiveHistory(
                cluster.getGenesis(), afterStall, () -> afterStall))
        .isSameAs(afterStall);
    assertThat(
            ClusterAuditor.awaitConclusiveHistory(
                cluster.getGenesis(), afterJoin, () -> afterStall))
        .isSameAs(afterJoin);
  }

  private static History createHistory(
      TestCluster cluster, ScriptedAuthority authority, long logTimeMs)
      throws InvalidMessageException {
    return new History(
        VerifiedState.verifyState(
            cluster.getIdentity(), null, true, authority.certifyState(logTimeMs)),
        authority.getHistory());
  }

  private static IOException verifyWithoutService(ByteString file) throws IOException {
    RecordVerifier verifier =
        new RecordVerifier(
            ClusterFiles.readIdentity(FIXTURES.resolve("genesis.json")), _ -> Optional.empty());
    String error = catchThrowable(() -> verifier.verifyExclusion(file)).getMessage();
    return RecordChecker.explainFailure(new IOException("no valid copy"), List.of(error));
  }
}
