package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientRoles;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.setup.ChangeReader;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import io.cordon.setup.SpecReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServiceRolesTest {
  @TempDir Path directory;

  @BeforeEach
  void buildJar() throws IOException {
    CounterJars.buildJar(
        directory.resolve("a.jar"),
        "(context.hasRole(\"supervisor\") ? 10 : 0) + (context.hasRole(\"clerk\") ? 1 : 0)",
        "public java.util.Set<String> getRoles() { return java.util.Set.of(\"supervisor\", \"clerk\", \"audit\"); }");
  }

  @Test
  void aSpecAndAChangeGrantTheRolesThatTheJarDeclares() throws Exception {
    ClusterSpec spec = readSpec("Supervisor, audit");
    Genesis genesis = GenesisBuilder.buildGenesis(spec).genesis();
    Client client = genesis.getClients(0);
    assertThat(ClientRoles.listNames(client)).containsExactly("audit", "supervisor");
    assertThat(executeRequest(spec, client)).isEqualTo(10);

    Client updated = readChange(genesis, "roles: [clerk]").getActions(0).getPutClient();
    assertThat(executeRequest(spec, updated)).isEqualTo(1);
    assertThat(
            ClientRoles.listNames(
                readChange(genesis, "rate_limit: 5").getActions(0).getPutClient()))
        .containsExactly("audit", "supervisor");
    assertThatThrownBy(() -> readChange(genesis, "roles: [clark]"))
        .hasMessageContaining("role is 'clark'");
  }

  @Test
  void anUndeclaredRoleIsRefused() {
    assertThatThrownBy(() -> readSpec("superviser"))
        .hasMessageContaining("role is 'superviser', expected")
        .hasMessageContaining("clerk or supervisor");
  }

  private ClusterSpec readSpec(String roles) throws IOException {
    return SpecReader.readSpec(
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "domains: 4\nobjects: 1\nreplicas: 4\nservice: {jar: a.jar}\nclients: [{name: a, roles: [%s]}]"
                .formatted(roles)));
  }

  private OperatorChange readChange(Genesis genesis, String field) throws Exception {
    return ChangeReader.readChange(
        Files.writeString(
            directory.resolve("change.yaml"), "- update_client: {name: a, " + field + "}"),
        new ChangeReader.CurrentState(
            /* objectCount= */ 1,
            TestCluster.newBuilder().build().getIdentity().getGenesisRoster(),
            GlobalState.newBuilder().setService(genesis.getService()).build(),
            new TreeMap<>(Map.of(0, genesis.getClients(0)))),
        /* keyDirectory= */ null);
  }

  private static long executeRequest(ClusterSpec spec, Client caller) {
    OfflineObject.Call call =
        new OfflineObject.Call(
            spec.getService().version(), caller, 0, 1, 0, ByteString.copyFromUtf8("a"));
    return new OfflineObject(ObjectState.EMPTY)
        .executeCall(spec.getService().getService(), call)
        .getPayload()
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
