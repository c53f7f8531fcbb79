package io.cordon.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InventoryTest {
  @TempDir Path directory;

  @Test
  void exportArtifactsGiveTheSameHosts() throws IOException {
    assertThat(
            readHosts(
                "sep=;\r\nDomain;Host;Address;Port;Remarks\r\na;a1;10.0.0.1;7500.0;moved, 2025\r\n"))
        .isEqualTo(readHosts("domain,host,address,port\na,a1,10.0.0.1,7500"));
  }

  @Test
  void ambiguousFilesAreRefusedWithTheCause() {
    Map.of(
            "Our hosts\ndomain,host,address\na,a1,b", "line 1: the first row must be the header",
            "domain,host,address\n", "has no rows",
            "domain,host,address,capacity\na,a1,b,1.000", "line 2: capacity is '1.000'",
            "domain,host,address,prot\na,a1,b,1", "line 2: unknown key 'prot'")
        .forEach(
            (text, cause) -> assertThatThrownBy(() -> readHosts(text)).hasMessageContaining(cause));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "192168100101",
        "167772417",
        "1.92168E11",
        "10.0.1.256",
        "10.0.1",
        "10.0..1",
        "010.0.1.1",
        "10.0.1.1.7400",
        "10.0.1.x",
        "10.0.1.1.",
        "10.0.1.0/24",
        "0.0.0.0",
        "::",
        "224.0.0.1",
        "255.255.255.255",
        "fd00:::1",
        "[fd00::1]:7400",
        "fe80::1%1",
        "-",
        "a..b",
        "a-.b",
        "a b"
      })
  void invalidAddressesAreRefusedWithTheirLine(String address) {
    assertThatThrownBy(() -> readHosts("domain,host,address\na,a1," + address))
        .hasMessageContaining("line 2: address '" + address + "'");
  }

  @ParameterizedTest
  @CsvSource({
    "[FD00:0::1], fd00::1",
    "::ffff:10.0.1.1, 10.0.1.1",
    "10.0.1.1.Example.org., 10.0.1.1.example.org.",
    "3f_node-1, 3f_node-1"
  })
  void addressesAreStoredInCanonicalForm(String address, String expected) throws IOException {
    assertThat(readHosts("domain,host,address\na,a1," + address).getFirst().endpoint().address())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "domain,host,address,notes\na,a1,x,\"\nb,b1,y,\"\n",
        "notes;domain;host;address\r\n\";a;a1;x\r\n\";b;b1;y\r\n",
        "domain,host,notes,address\ra,a1,\",x\rb,b1,19\",y\r",
        "domain,host,address,notes,remarks\na,a1,x,,\"\nb,b1,y,\"\n"
      })
  void aQuoteThatEnclosesARowIsRefused(String text) {
    assertThatThrownBy(() -> readHosts(text))
        .hasMessageContainingAll("line 2: the quote in column", "ends on line 3");
  }

  @Test
  void aNoteOfSeveralLinesIsIgnored() throws IOException {
    assertThat(
            readHosts("domain,host,address,notes\na,a1,x,\"new, 19\"\"\nmoved\"\nb,b1,y,\"\"\"\""))
        .hasSize(2);
  }

  private List<ClusterSpec.HostSpec> readHosts(String text) throws IOException {
    Files.writeString(directory.resolve("hosts.csv"), text);
    return SpecReader.readSpec(
            Files.writeString(
                directory.resolve("cluster.yaml"),
                "{objects: 1, replicas: 1, inventory: hosts.csv}"))
        .hosts;
  }
}
