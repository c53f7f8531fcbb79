package io.cordon.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.MoveHost;
import io.cordon.protocol.proto.OperatorChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeReaderTest {
  private static final String KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo=";

  private final Genesis genesis =
      GenesisBuilder.buildGenesis(ClusterSpec.createLoopback(5, 3, 2, List.of(4), 2)).genesis();

  private final NavigableMap<Integer, Client> clients = new TreeMap<>();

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
  void aRangeEqualsTheListOfItsObjects() throws IOException {
    assertThat(readChange("set_replicas: {objects: 0-1, replicas: 5}"))
        .isEqualTo(readChange("set_replicas: {objects: [0, 1], replicas: 5}"));
    assertThatThrownBy(() -> readChange("set_replicas: {objects: 0-2, replicas: 5}"))
        .hasMessageContaining("line 1: objects is '0-2', expected objects from 0 to 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "{}", "{object: 1, shard: 0}"})
  void aSplitNamesEitherAnObjectOrAShard(String arguments) {
    assertThatThrownBy(() -> readChange("split_shard: " + arguments))
        .hasMessageContaining("either {object: N} or {shard: N}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'%s'", "['%s']", "{public_keys: ['%s']}", "[{public_key: '%s'}]"})
  void delegatesAreOneListInAnyNotation(String keys) throws IOException {
    OperatorChange change = readChange("set_responders: " + keys.replace("%s", KEY));
    assertThat(change.getActionsList()).hasSize(1);
    assertThat(change.getActions(0).getSetResponders().getPublicKeysCount()).isEqualTo(1);
  }

  @Test
  void onlyAnEmptyListRevokesAllDelegates() throws IOException {
    assertThat(readChange("set_registrars: []").getActions(0).hasSetRegistrars()).isTrue();
    assertThatThrownBy(() -> readChange("set_registrars:")).hasMessageContaining("line 1");
    assertThatThrownBy(() -> readChange("lift_quarantine: d01"))
        .hasMessageContaining("no quarantine has the name d01");
  }

  @Test
  void onlyAClusterWithoutASpecGeneratesAResponder() throws IOException {
    assertThat(genesis.getResponders().getPublicKeysCount()).isEqualTo(1);
    Path file =
        Files.writeString(
            directory.resolve("cluster.yaml"), "{objects: 1, replicas: 4, domains: 4}");
    assertThat(GenesisBuilder.buildGenesis(SpecReader.readSpec(file)).genesis().hasResponders())
        .isFalse();
  }

  @Test
  void aRestoreRefusesARevokedDelegate() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "{objects: 1, replicas: 4, domains: 4, registrars: ['" + KEY + "']}");
    ClusterSpec spec = SpecReader.readSpec(file);
    CertifiedKeys keys =
        new CertifiedKeys(genesis.getOperators(), Set.copyOf(spec.registrars.getPublicKeysList()));
    assertThatThrownBy(() -> keys.applyToSpec(spec, /* hasNewOperators= */ false))
        .hasMessageContaining("a registrar");
  }

  @Test
  void aNewDomainGetsItsSite() throws IOException {
    OperatorChange change =
        readChange(
            "add_domain: {name: x, site: Oslo, hosts: {name: x1, address: a, public_key: '%s'}}"
                .formatted(KEY));
    assertThat(change.getActions(1).getSetSite())
        .extracting("domain", "site")
        .containsExactly("x", "oslo");
  }

  @Test
  void anUpdateKeepsWhatItDoesNotName() throws IOException {
    OperatorChange change = readChange("update_client: {name: client-0001, rate_limit: 7}");
    assertThat(change.getSequence()).isEqualTo(3);
    assertThat(change.getActions(0).getPutClient())
        .isEqualTo(genesis.getClients(1).toBuilder().setRateLimit(7).build());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update_client: {name: client-0001, public_key: ''}",
        "update_client: {name: client-0001, public_key: }",
        "update_client: {name: client-0001, roles: ' '}",
        "rotate_client_key: {name: client-0001, public_key: '', overlap_seconds: 9}",
        "set_operators: {threshold: 1, public_keys: ''}"
      })
  void aBlankValueIsNotReadAsAnAbsentKey(String action) {
    assertThatThrownBy(() -> readChange("\n- " + action))
        .hasMessageMatching(".*line 2: \\w+ is blank.*");
  }

  @Test
  void anUpdateAfterARotationKeepsItsOverlap() throws IOException {
    OperatorChange change =
        readChange(
            "- rotate_client_key: {name: client-0001, public_key: "
                + KEY
                + "}\n- update_client: {name: client-0001, rate_limit: 7}");

    assertThat(change.getActionsList()).hasSize(1);
    assertThat(change.getActions(0).getRotateClientKey().getClient())
        .extracting(Client::getRateLimit, Client::getPreviousPublicKey)
        .containsExactly(7, genesis.getClients(1).getPublicKey());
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
            "objects is 'all.', expected an integer from 0 to 1, a list such as [0, 4-7], or 'all'");
  }

  @Test
  void aHostNeedsTwoDifferentPorts() {
    assertThatThrownBy(
            () -> readChange("move_host: {host: d00-h01, address: a, port: 9, http_port: 9}"))
        .hasMessageContaining("port and http_port are both 9");
  }

  @Test
  void aSpreadsheetExportGivesTheSameChangeAsYaml() throws IOException {
    assertThat(
            readFile(
                "Clients.CSV",
                "\uFEFFName;Public Key;Roles;Notes\r\n\r\nShop;"
                    + KEY
                    + ";Register, dispense;new\r\n",
                null))
        .isEqualTo(
            readChange(
                "enrol_client: {name: shop, public_key: "
                    + KEY
                    + ", roles: [register, dispense]}"));
    assertThatThrownBy(
            () -> readFile("a.csv", "name,public_key\n" + ("shop," + KEY + "\n").repeat(2), null))
        .hasMessageContaining("line 3: client shop is listed twice");
  }

  @Test
  void aRepeatedListEnrolsOnlyItsNewClients() throws IOException {
    ClientKeyDirectory keys = new ClientKeyDirectory(directory);
    Client first = readFile("a.csv", "name\nfirst\n", keys).getActions(0).getEnrolClient();
    assertThat(keys.writeNewKeys()).isEqualTo(1);
    clients.put(100, first.toBuilder().setId(100).build());

    assertThat(
            readFile("a.csv", "name\nfirst\nsecond\n", new ClientKeyDirectory(directory))
                .getActionsList())
        .map(action -> action.getEnrolClient().getName())
        .containsExactly("second");
  }

  @Test
  void manyClientsAreSplitIntoPartsUnlessTheChangeHasOtherActions() throws IOException {
    String names =
        IntStream.range(0, 3_000)
            .mapToObj(index -> "shop-" + index)
            .collect(Collectors.joining("\n"));
    OperatorChange.Builder change =
        readFile("a.csv", "name\n" + names, new ClientKeyDirectory(directory)).toBuilder()
            .setExpiryMs(1);

    List<OperatorChange> parts = ChangeParts.splitChange(change.build());
    assertThat(parts)
        .hasSize(3)
        .allMatch(part -> part.getSerializedSize() < Limits.MAX_OPERATOR_CHANGE_BYTES);
    assertThat(parts).flatMap(OperatorChange::getActionsList).isEqualTo(change.getActionsList());
    change.addActionsBuilder().setRemoveHost("d00-h00");
    assertThat(ChangeParts.splitChange(change.build())).hasSize(1);
  }

  @Test
  void aRotationKeepsThePreviousKeyUntilAReplacementOrRevocation() throws IOException {
    Client rotated =
        readChange("rotate_client_key: {name: client-0001, public_key: " + KEY + "}")
            .getActions(0)
            .getRotateClientKey()
            .getClient();
    assertThat(rotated.getPreviousPublicKey()).isEqualTo(genesis.getClients(1).getPublicKey());
    clients.put(1, rotated);
    String otherKey = "PUAXw+hDiVqStwqnTRt+vJyYLM8uxJaMwM1V8Sr0Zgw=";

    assertThat(
            readChange("rotate_client_key: {name: client-0001, overlap_seconds: 0}")
                .getActions(0)
                .getRotateClientKey()
                .getClient())
        .isEqualTo(rotated);
    assertThat(readChange("update_client: {name: client-0001}").getActions(0).getPutClient())
        .isEqualTo(rotated);
    for (String text :
        List.of(
            "revoke_client: client-0001",
            "update_client: {name: client-0001, public_key: " + otherKey + "}")) {
      assertThat(readChange(text).getActions(0).getPutClient())
          .extracting(Client::getId, client -> client.getPreviousPublicKey().size())
          .containsExactly(1, 0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a.csv | name/first/Name/second | line 3: the row repeats the header",
        "a.csv | name,rate_limit/first,150/Total,150 | line 3: the last row looks like a total",
        "a.csv | name/Harbor-Street | rename it to harbor-street.key",
        "a.txt | name\troles/first\tdispense | needs the suffix .csv or .tsv",
        "a.yaml | revoke_client: a/---/revoke_client: b | expected a single document"
      })
  void aFileThatWouldBeMisreadIsRefusedWithItsCause(String fileName, String lines, String cause)
      throws IOException {
    Files.createFile(directory.resolve("Harbor-Street.key"));

    assertThatThrownBy(
            () -> readFile(fileName, lines.replace('/', '\n'), new ClientKeyDirectory(directory)))
        .hasMessageContaining(cause);
  }

  private OperatorChange readChange(String text) throws IOException {
    return readFile("change.yaml", text, null);
  }

  private OperatorChange readFile(String fileName, String text, ClientKeyDirectory keys)
      throws IOException {
    genesis.getClientsList().forEach(client -> clients.putIfAbsent(client.getId(), client));
    GlobalState globalState =
        GlobalState.newBuilder()
            .setOperatorSequence(3)
            .setOperators(genesis.getOperators())
            .build();
    return ChangeReader.readChange(
        Files.writeString(directory.resolve(fileName), text),
        new ChangeReader.CurrentState(2, new Roster(genesis.getMembership()), globalState, clients),
        keys);
  }
}
