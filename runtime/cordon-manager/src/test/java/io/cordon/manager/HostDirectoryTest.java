package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostDirectoryTest {
  private TestHosts hosts;
  private Path directory;

  @BeforeEach
  void createHosts(@TempDir Path root) throws IOException {
    hosts = new TestHosts(root);
    directory = hosts.getDirectory(2);
  }

  @AfterEach
  void closeHosts() {
    hosts.close();
  }

  @Test
  void settingsDefaultToTheGenesisEntry() throws IOException {
    Host entry = hosts.getEndpoint(2);
    assertThat(HostDirectory.readDirectory(directory).getConfig())
        .isEqualTo(
            new ManagerConfig(
                entry.getName(),
                2,
                2,
                entry.getAddress(),
                entry.getPort(),
                entry.getHttpPort(),
                directory.resolve("data"),
                4096,
                72));
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("host.key"))))
        .isEqualTo("rw-------");
  }

  @Test
  void fileWithByteOrderMarkCrlfAndOtherLetterCaseIsAccepted() throws IOException {
    ManagerConfig config =
        readConfig(
            "\uFEFFformat_version: 1\r\n\r\nHost: D02-H00\r\nPORT: 65535\r\ndata_directory: /var/x\r\n");
    assertThat(config.host()).isEqualTo(2);
    assertThat(config.port()).isEqualTo(65_535);
    assertThat(config.dataDirectory()).isEqualTo(Path.of("/var/x"));
  }

  @Test
  void hostAddedAfterGenesisTakesItsIdentityFromTheFile() throws IOException {
    assertThat(
            readConfig(
                "{format_version: 1, host: new, host_index: 4, domain_index: 1, listen_address: localhost, port: 1, http_port: 0}"))
        .isEqualTo(
            new ManagerConfig("new", 4, 1, "localhost", 1, 0, directory.resolve("data"), 4096, 72));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "host: d02-h00;port: 65536 | line 3: port is 65536, expected 1 to 65535",
        "host: d02-h00;port: high | line 3: port is high",
        "host: d02-h00;prot: 1 | line 3: setting 'prot' is unknown",
        "host: d02-h00;host: d02-h00 | line 3: host is set twice",
        "host: [a, b] | line 2: host needs a single value",
        "host: \"open | is not valid YAML",
        "port: 1 | host is required",
        "host: other | host other is not in genesis.json",
        "host: other;host_index: 4 | domain_index is required",
        "host: d01-h00 | is not the key of host d01-h00"
      })
  void invalidSettingIsReportedWithItsCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readConfig("format_version: 1\n" + lines.replace(';', '\n')))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ManagerConfig readConfig(String text) throws IOException {
    Files.writeString(directory.resolve("manager.yaml"), text);
    return HostDirectory.readDirectory(directory).getConfig();
  }
}
