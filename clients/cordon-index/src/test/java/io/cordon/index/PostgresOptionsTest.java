package io.cordon.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.ExternalPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.Driver;

/** The expectations are libpq's behaviour, and the results are those of the driver's parser. */
class PostgresOptionsTest {
  @TempDir Path home;

  @Test
  void theEnvironmentSelectsWhatTheUrlOmits() throws IOException {
    Map<String, String> environment =
        Map.of(
            "PGHOST", "a,::1",
            "PGPORT", "6000",
            "PGDATABASE", "x+y z",
            "PGUSER", "reader",
            "PGTARGETSESSIONATTRS", "read-write",
            "PGOPTIONS", "-c search_path=restricted");
    Properties properties = parseUrl("", environment);
    assertThat(properties)
        .containsEntry("PGHOST", "a,[::1]")
        .containsEntry("PGPORT", "6000,6000")
        .containsEntry("PGDBNAME", "x+y z")
        .containsEntry("user", "reader")
        .containsEntry("targetServerType", "primary");
    assertThat(properties.getProperty("options")).endsWith(" -c search_path=restricted");
    assertThat(parseUrl("b/d", environment)).containsEntry("PGPORT", "6000");
    assertThat(parseUrl("b:7000,c/d", environment)).containsEntry("PGPORT", "7000,5432");
    assertThat(parseUrl("[::2]:7000/d?port=8000&dbname=e", environment))
        .containsEntry("PGHOST", "[::2]")
        .containsEntry("PGPORT", "8000")
        .containsEntry("PGDBNAME", "e");
  }

  @Test
  void aSettingThatCannotBeObeyedIsNamed() {
    for (String variable : List.of("PGHOSTADDR", "PGSSLCERTMODE", "PGSERVICE", "PGPORT")) {
      assertThatThrownBy(() -> parseUrl("a/d", Map.of(variable, "x")))
          .hasMessageContaining(variable);
    }
    for (String option : List.of("service", "hostaddr", "sslcrl", "target_session_attrs")) {
      assertThatThrownBy(() -> parseUrl("a/d?" + option + "=x", Map.of()))
          .hasMessageContaining(option);
    }
    assertThatThrownBy(() -> parseUrl("/d", Map.of("PGHOST", "/run/postgresql")))
        .hasMessageContaining("PGHOST");
  }

  @Test
  void theSystemsCertificatesNeedFullVerification() throws IOException {
    Map<String, String> environment = Map.of("PGSSLROOTCERT", "system", "SSL_CERT_FILE", "all.crt");
    assertThat(parseUrl("a/d", environment))
        .containsEntry("sslmode", "verify-full")
        .containsEntry("sslrootcert", "all.crt");
    for (String mode : List.of("disable", "prefer", "require", "verify-ca")) {
      assertThatThrownBy(() -> parseUrl("a/d?sslmode=" + mode, environment))
          .hasMessageContaining("sslrootcert=system");
    }
  }

  @Test
  void requireVerifiesTheServerIfThereIsARootCertificate() throws IOException {
    Map<String, String> environment = Map.of("PGSSLMODE", "require");
    assertThat(parseUrl("a/d", environment)).containsEntry("sslmode", "require");
    assertThat(parseUrl("a/d?sslrootcert=r.crt", environment))
        .containsEntry("sslmode", "verify-ca");
    Path directory = Files.createDirectory(home.resolve(".postgresql"));
    Files.createFile(directory.resolve("root.crt"));
    assertThat(parseUrl("a/d", environment)).containsEntry("sslmode", "verify-ca");
    Files.createFile(directory.resolve("root.crl"));
    assertThatThrownBy(() -> parseUrl("a/d", environment)).hasMessageContaining("sslcrl");
  }

  @Test
  void theDefaultClientKeyIsUsedOrRefused() throws Exception {
    Path directory = Files.createDirectory(home.resolve(".postgresql"));
    ExternalPrograms.findProgram("openssl");
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a -keyout postgresql.key -out postgresql.crt";
    ExternalPrograms.runProcess(
        new ProcessBuilder(command.split(" ")).directory(directory.toFile()));
    Path keyFile = directory.resolve("postgresql.key");
    assertThat(parseUrl("a/d", Map.of()))
        .containsEntry("sslkey", keyFile.toString())
        .containsEntry("pemKeyAlgorithm", "EC");
    Files.writeString(keyFile, Files.readString(keyFile).replace("PRIVATE", "EC PRIVATE"));
    assertThatThrownBy(() -> parseUrl("a/d", Map.of())).hasMessageContaining("sslkey");
  }

  private Properties parseUrl(String suffix, Map<String, String> variables) throws IOException {
    Map<String, String> environment = new HashMap<>(variables);
    environment.put("HOME", home.toString());
    DatabaseAddress address =
        DatabaseAddress.parsePostgresUrl("postgresql://" + suffix, false, environment);
    return Driver.parseURL(address.jdbcUrl(), address.properties());
  }
}
