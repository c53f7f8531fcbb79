package io.cordon.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.MoveHost;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Standing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeReaderTest {
  private static final String KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo=";

  private final Genesis genesis =
      GenesisBuilder.buildGenesis(ClusterSpec.createLoopback(5, 3, 2, List.of(4), 2)).genesis();

  @TempDir Path directory;

  @Test
  void aFileAsWindowsSavesItGivesTheSameChange() throws IOException {
    assertThat(
            readChange(
                "\uFEFF\r\n- Revoke-Client: CLIENT-0001 \r\n\r\n- Set_Replicas: {Objects: ALL, Replicas: 5}\r\n"))
        .isEqualTo(
            readChange("revoke_client: client-0001\nset_replicas: {objects: [0, 1], replicas: 5}"));
  }

  @Test
  void anUpdateKeepsWhatItDoesNotName() throws IOException {
    OperatorChange change = readChange("update_client: {name: client-0001, rate_limit: 7}");
    assertThat(change.getSequence()).isEqualTo(3);
    assertThat(change.getActions(0).getPutClient())
        .isEqualTo(genesis.getClients(1).toBuilder().setRateLimit(7).build());
  }

  @Test
  void aRotatedStandbyKeepsItsEndpointAndItsPosition() throws IOException {
    OperatorChange change = readChange("rotate_host_key: {host: d00-h01, public_key: " + KEY + "}");
    assertThat(change.getActions(1).getAddHost().getHost().getPort())
        .isEqualTo(genesis.getMembership().getHosts(1).getPort());
    assertThat(change.getActions(2).getSetStandbys().getHostsList())
        .containsExactly("d00-h00", "d00-h01", "d00-h02");
  }

  @Test
  void aMovedHostKeepsThePortsThatTheChangeOmits() throws IOException {
    OperatorChange change = readChange("move_host: {host: d00-h01, address: 127.0.9.9}");

    assertThat(change.getActions(0).getMoveHost())
        .extracting(MoveHost::getAddress, MoveHost::getPort, MoveHost::getHttpPort)
        .containsExactly(
            "127.0.9.9",
            genesis.getMembership().getHosts(1).getPort(),
            genesis.getMembership().getHosts(1).getHttpPort());
  }

  @Test
  void errorsNameTheLineAndTheCause() {
    Map.of(
            "revoke_clients: a",
            "unknown key 'revoke_clients'",
            "revoke_client: nobody",
            "client nobody does not exist",
            "readmit_domain: {name: d01}",
            "domain d01 is not excluded",
            "remove_host: d00-h00",
            "the standbys of domain d00",
            "set_replicas: {objects: 0, replicas: 6}",
            "replicas is '6', expected an integer from 1 to 5",
            "enrol_client: {name: auditor}",
            "client auditor already exists",
            "enrol_client: {name: shop, public_key: " + "A".repeat(43) + "}",
            "public_key is a weak key",
            "enrol_client: {name: shop}",
            "enrol_client has no public_key",
            "set_operators: {threshold: 4}",
            "threshold is '4'",
            "add_host: {domain: d00, name: d01, address: a}",
            "name d01 is already used")
        .forEach(
            (text, cause) ->
                assertThatThrownBy(() -> readChange("\n- " + text))
                    .hasMessageContaining("line 2: " + cause));
  }

  @Test
  void anInvalidObjectListNamesEveryValidForm() {
    assertThatThrownBy(() -> readChange("set_replicas: {objects: all., replicas: 5}"))
        .hasMessageEndingWith(
            "objects is 'all.', expected an integer from 0 to 1, a list such as [0, 1], or 'all'");
  }

  @Test
  void aHostNeedsTwoDifferentPorts() {
    assertThatThrownBy(
            () -> readChange("move_host: {host: d00-h01, address: a, port: 9, http_port: 9}"))
        .hasMessageContaining("port and http_port are both 9");
  }

  private OperatorChange readChange(String text) throws IOException {
    NavigableMap<Integer, Client> clients = new TreeMap<>();
    genesis.getClientsList().forEach(client -> clients.put(client.getId(), client));
    Standing standing =
        Standing.newBuilder().setOperatorSequence(3).setOperators(genesis.getOperators()).build();
    return ChangeReader.readChange(
        Files.writeString(directory.resolve("change.yaml"), text),
        new ChangeReader.CurrentState(2, new Roster(genesis.getMembership()), standing, clients));
  }
}
