package io.cordon.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpecReaderTest {
  private static final String SPEC =
      "objects: 3\nreplicas: [1, 2]\ninventory: hosts.csv\nclients: 2\n";
  private static final String INVENTORY =
      "domain,host,address,http_port\na,a1,10.0.0.1,\nb,b1,10.0.0.2,80\n";

  @TempDir Path directory;

  @Test
  void spreadsheetExportsGiveTheSameHostsAsACleanFile() throws IOException {
    List<ClusterSpec.HostSpec> expected = readSpec(SPEC, INVENTORY).hosts;
    assertThat(expected).extracting(host -> host.endpoint().httpPort()).containsExactly(7401, 80);
    List<String> variants =
        List.of(
            "\uFEFF" + INVENTORY.replace("\n", "\r\n"),
            "\n" + INVENTORY.replace("\n", "\n\n,,,\n"),
            INVENTORY.replace(',', ';'),
            INVENTORY.replace(',', '\t'),
            INVENTORY.toUpperCase(Locale.ROOT).replace("HTTP_PORT", "HTTP Port"),
            INVENTORY.replace(",", " , ").replace("a1", "\"a1\"").strip());
    for (String variant : variants) {
      String spec = "\uFEFF" + SPEC.replace("objects", "Objects").replace("\n", "\r\n\r\n");
      assertThat(readSpec(spec, variant).hosts).as(variant).isEqualTo(expected);
    }
  }

  @Test
  void inventoryErrorsNameTheLineAndCause() {
    assertError(
        SPEC,
        INVENTORY + "\nc,A1,10.0.0.3\n",
        "hosts.csv: line 5: host a1 is already used on line 2");
    assertError(
        SPEC,
        INVENTORY + "c,c1,10.0.0.1\n",
        "line 4: port 7400 of 10.0.0.1 is already used on line 2");
    assertError(SPEC, INVENTORY + "c,c1\n", "line 4: the row has no address");
    assertError(SPEC, INVENTORY + "c,../c1,10.0.0.3\n", "line 4: host is '../c1'");
    assertError(SPEC, INVENTORY + "c,c1,10.0.0.3:80\n", "line 4: address '10.0.0.3:80'");
    assertError(
        SPEC, INVENTORY + "c,c1,10.0.0.3,80,x\n", "line 4: column 5 has a value but no header");
    assertError(SPEC, INVENTORY + "c,\"c1,10.0.0.3\n", "line 4: a quoted value is malformed");
  }

  @Test
  void specErrorsNameTheLineAndCause() {
    assertError(SPEC + "stanbys: 3\n", INVENTORY, "cluster.yaml: line 5: unknown key 'stanbys'");
    assertError(SPEC + "OBJECTS: 4\n", INVENTORY, "line 5: key 'objects' appears twice");
    assertError(SPEC + "standbys: 2\n", INVENTORY, "line 5: standbys is 2, expected 1, 3 or 5");
    assertError(
        SPEC + "parameters:\n  purgatory_ms: 1e3\n", INVENTORY, "line 6: purgatory_ms is '1e3'");
    assertError(SPEC + "\tport: 1\n", INVENTORY, "line 5: ");
    assertError("", INVENTORY, "is empty");
  }

  @Test
  void defaultsGiveLeastPrivilegeAndStandbysByDomainSize() throws IOException {
    StringBuilder inventory = new StringBuilder("domain,host,address\n");
    for (int host = 0; host < 10; host++) {
      inventory.append(
          "%s,h%d,10.0.0.%d%n"
              .formatted(host < 2 ? "two" : host < 5 ? "three" : "five", host, host));
    }
    ClusterSpec spec =
        readSpec(SPEC + "domains:\n  - {name: five, standbys: 5}\n", inventory.toString());
    Genesis genesis = GenesisBuilder.buildGenesis(spec).genesis();
    assertThat(genesis.getMembership().getDomainsList())
        .extracting(Domain::getStandbysCount)
        .containsExactly(1, 3, 5);
    assertThat(genesis.getObjectsList())
        .extracting(ObjectSpec::getReplicaCount)
        .containsExactly(1, 2, 1);
    assertThat(genesis.getClientsList())
        .extracting(Client::getRolesList)
        .containsExactly(
            List.of(Role.ROLE_DISPENSE), List.of(Role.ROLE_DISPENSE), List.of(Role.ROLE_AUDIT));
    assertThat(GenesisBuilder.buildGenesis(spec).genesis().getSeed()).isEqualTo(genesis.getSeed());
  }

  @Test
  void noBreakSpacesSeparateLikeSpacesButStayInsideValues() throws IOException {
    ClusterSpec spec =
        readSpec(
            (SPEC + "parameters :\n  purgatory_ms: 7000 \n").replace(' ', '\u00A0'),
            INVENTORY.replace(",", "\u202F,"));
    assertThat(spec.getParameters().getPurgatoryMs()).isEqualTo(7000);
    assertThat(spec.replicaCounts).containsExactly(1, 2);
    assertThat(spec.hosts).isEqualTo(readSpec(SPEC, INVENTORY).hosts);
    assertError(SPEC + "standbys: '1,\u00A03'\n", INVENTORY, "standbys is '1,<U+00A0>3'");
  }

  @Test
  void errorsShowInvisibleCharactersAndEveryValidForm() {
    assertError(SPEC + "standbys\u200B: 3\n", INVENTORY, "unknown key 'standbys<U+200B>'");
    assertError(SPEC.replace("[1, 2]", "1, 2"), INVENTORY, "or a list such as [5, 6, 7]");
    assertError(SPEC.replace("clients: 2", "clients: [shop]"), INVENTORY, "{name: shop}");
  }

  @Test
  void shardsAndSitesReachTheGenesis() throws IOException {
    String inventory =
        "domain,host,address,Site\na,a1,10.0.0.1,\na,a2,10.0.0.2,New York\nb,b1,10.0.0.3,\n";
    String spec = SPEC + "shards: 2\ndomains: [{name: b, site: Malmö}]\n";
    Genesis genesis = GenesisBuilder.buildGenesis(readSpec(spec, inventory)).genesis();
    assertThat(genesis.getShardsCount()).isEqualTo(2);
    assertThat(genesis.getMembership().getDomainsList())
        .extracting(Domain::getSite)
        .containsExactly("new york", "malmö");
    assertError(
        spec, inventory + "a,a3,10.0.0.4,Oslo", "line 5: domain a has the sites 'new york' and");
    assertError(SPEC + "shards: 4\n", inventory, "line 5: shards is '4'");
  }

  private ClusterSpec readSpec(String spec, String inventory) throws IOException {
    Files.writeString(directory.resolve("hosts.csv"), inventory);
    return SpecReader.readSpec(Files.writeString(directory.resolve("cluster.yaml"), spec));
  }

  private void assertError(String spec, String inventory, String message) {
    assertThatThrownBy(() -> readSpec(spec, inventory))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining(message);
  }
}
