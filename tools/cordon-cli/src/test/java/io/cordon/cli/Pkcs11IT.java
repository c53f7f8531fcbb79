package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static io.cordon.cli.release.Programs.findProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ReservedPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses operator keys in SoftHSM, from new processes because its configuration is a variable. */
class Pkcs11IT {
  private static final String PIN = "pin-7391";
  private static final Path LAUNCHER = Path.of(System.getProperty("cordon.root"), "bin/cordon");

  private Path module;
  private String keyUri;
  private String publicKey;
  @TempDir Path directory;

  @BeforeEach
  void generateKeyInToken() throws Exception {
    Path utility = findProgram("softhsm2-util");
    module = utility.toRealPath().resolve("../../lib/softhsm/libsofthsm2.so").normalize();
    Path tokens = Files.createDirectory(directory.resolve("tokens"));
    Files.writeString(directory.resolve("softhsm2.conf"), "directories.tokendir = " + tokens);
    Files.writeString(directory.resolve("pin"), PIN + "\r\n");
    runProcess(
            utility, "--init-token", "--free", "--label=on call", "--pin=" + PIN, "--so-pin=0000")
        .assertExitCode(0);
    keyUri = "pkcs11:token=on%20call;object=first?module-path=" + module + "&pin-source=pin";
    publicKey =
        runProcess(LAUNCHER, "keygen", "--output", keyUri).assertExitCode(0).output().strip();
  }

  @Test
  void keysInATokenSignAChangeAndADrain() throws Exception {
    assertThat(runTokenTool("--list-objects").output())
        .contains("always sensitive, never extractable");
    runTokenTool("--keypairgen --key-type=EC:edwards25519 --id=ff --always-auth");
    String foreignUri = keyUri.replace("object=first", "id=%ff");
    String foreignKey =
        runProcess(LAUNCHER, "keygen", "--output", foreignUri)
            .assertExitCode(2)
            .error()
            .replaceFirst("(?s).*public key is ", "")
            .strip();

    try (OperatedCluster cluster = new OperatedCluster(directory.resolve("cluster"))) {
      runCommand(
              "init --domains 1 --hosts-per-domain 2 --objects 1 --replicas 1 --output %s --base-port %s",
              cluster.root, ReservedPorts.reservePorts(4))
          .assertExitCode(0);
      cluster.startManagers();
      cluster.applyChange(
          "set_operators: {threshold: 2, public_keys: ['%s', '%s']}"
              .formatted(publicKey, foreignKey));
      Path change = cluster.prepareChange("revoke_client: client-0000");
      for (String uri : new String[] {keyUri, foreignUri}) {
        assertThat(cluster.submitChange(change).exitCode()).isNotZero();
        runProcess(LAUNCHER, "change", "sign", "--genesis", cluster.genesis, "--key", uri, change)
            .assertExitCode(0);
      }
      cluster.submitChange(change).assertExitCode(0);
      assertThat(
              runProcess(
                      LAUNCHER,
                      "drain",
                      "--genesis",
                      cluster.genesis,
                      "--key",
                      keyUri,
                      "--host=d00-h01")
                  .assertExitCode(0)
                  .output())
          .contains("safe to stop");
    }
  }

  @Test
  void errorsNameTheirCauseAndNeverThePin() throws Exception {
    Files.writeString(directory.resolve("wrong"), PIN + "0");
    Map<String, String> messagesByUri =
        Map.of(
            keyUri,
            "already has this key; its public key is " + publicKey,
            keyUri.replace("=pin", "=wrong"),
            "CKR_PIN_INCORRECT",
            keyUri.replace("&pin-source=pin", ""),
            "needs a PIN",
            keyUri.replace("pin-source=pin", "pin-value=" + PIN),
            "pin-value is refused",
            keyUri.replace("on%20call", "other"),
            "the module has [token=on call;serial=",
            keyUri.replace("libsofthsm2", "missing"),
            "is no PKCS#11 library",
            keyUri.replace("object=", "label="),
            "attribute 'label'",
            "pkcs11:token=on%20call",
            "needs object or id, and module-path");
    for (Map.Entry<String, String> entry : messagesByUri.entrySet()) {
      CommandResult result = runProcess(LAUNCHER, "keygen", "--output", entry.getKey());
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.error())
          .startsWith("error: ")
          .contains(entry.getValue())
          .doesNotContain(PIN);
    }
  }

  @Test
  void aKeyWithTheIdOrLabelOfAnotherKeyIsNotGenerated() throws Exception {
    String secondUri = keyUri.replace("object=first", "object=second;id=%01");
    runProcess(LAUNCHER, "keygen", "--output", secondUri).assertExitCode(0);
    String objects = runTokenTool("--list-objects").output();

    for (String uri :
        new String[] {
          secondUri.replace("=second", "=third"), secondUri.replace("id=%01", "id=%02")
        }) {
      assertThat(runProcess(LAUNCHER, "keygen", "--output", uri).assertExitCode(2).error())
          .contains("already has another key");
    }
    assertThat(runTokenTool("--list-objects").output()).hasSameSizeAs(objects);
  }

  private CommandResult runTokenTool(String options) throws Exception {
    return runProcess(
            "sh",
            "-c",
            "\"$0\" --module \"$1\" --login --pin " + PIN + " " + options,
            findProgram("pkcs11-tool"),
            module)
        .assertExitCode(0);
  }

  private CommandResult runProcess(Object... command) throws Exception {
    Path errorFile = directory.resolve("stderr");
    ProcessBuilder builder =
        new ProcessBuilder(Arrays.stream(command).map(Object::toString).toList())
            .directory(directory.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("SOFTHSM2_CONF", directory.resolve("softhsm2.conf").toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), output, Files.readString(errorFile));
  }
}
