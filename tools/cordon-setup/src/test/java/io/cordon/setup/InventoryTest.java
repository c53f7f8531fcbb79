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

  private List<ClusterSpec.HostSpec> readHosts(String text) throws IOException {
    Files.writeString(directory.resolve("hosts.csv"), text);
    return SpecReader.readSpec(
            Files.writeString(
                directory.resolve("cluster.yaml"),
                "{objects: 1, replicas: 1, inventory: hosts.csv}"))
        .hosts;
  }
}
