package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.HostDirectory;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitHostTest {
  @TempDir private Path directory;

  @Test
  void onlyTheFirstDirectoryOfANewKeyIsAFirstStart() throws IOException {
    assumeCopiesUpdateAccessTime();
    Path genesis = initializeCluster();

    assertThat(initializeHost(genesis, "new", "").resolve("data/first-start")).exists();
    assertThat(initializeHost(genesis, "rebuilt", "").resolve("data/first-start")).doesNotExist();
    assertThat(initializeHost(genesis, "forced", " --first-start").resolve("data/first-start"))
        .exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatReturnsBesideItsLeftoverMarkerIsNoFirstStart(boolean returnsAsCopy)
      throws IOException {
    Path genesis = initializeCluster();
    Path key = directory.resolve("host.key");
    Path installedKey = Files.move(key, directory.resolve("cluster/hosts/h/host.key"));
    if (returnsAsCopy) {
      Files.copy(installedKey, key, StandardCopyOption.COPY_ATTRIBUTES);
    } else {
      Files.move(installedKey, key);
    }

    assertThat(initializeHost(genesis, "rebuilt", "").resolve("data/first-start")).doesNotExist();
  }

  @Test
  void aMovedGenesisHostGetsItsCurrentPortAndTheEpochs() throws Exception {
    TestCluster cluster = TestCluster.newBuilder().setScheme(Ed25519.INSTANCE).build();
    Path genesis = directory.resolve(GenesisFile.FILE_NAME);
    GenesisFile.writeGenesis(genesis, cluster.getGenesis());
    new KeyFile(TestCluster.getHostKey(1)).writeKey(directory.resolve("host.key"));
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    authority.moveHost(1, 4_321, 1);
    EpochFile.writeEpochs(
        VerifiedState.verifyState(cluster.getIdentity(), null, false, authority.certifyState(2))
            .getChain(),
        genesis);

    Path host = initializeHost(genesis, "host", " --first-start");

    assertThat(HostDirectory.readDirectory(host).getConfig().port()).isEqualTo(4_321);
    assertThat(host.resolve(EpochFile.FILE_NAME)).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatWasCopiedIntoItsDirectoryIsNoFirstStart(boolean followsFailedCall)
      throws IOException {
    assumeCopiesUpdateAccessTime();
    Path genesis = initializeCluster();
    Path key = directory.resolve("host.key");
    if (followsFailedCall) {
      runWithMissingGenesis();
    }
    Files.write(directory.resolve("cluster/hosts/h/host.key"), Files.readAllBytes(key));

    String command = "init-host --genesis %s --key %s --output %s/rebuilt";
    assertThat(runCommand(command, genesis, key, directory).assertExitCode(2).error())
        .contains("has been read");
    Files.delete(directory.resolve("host.key.unused"));
    assertThat(initializeHost(genesis, "rebuilt", "").resolve("data/first-start")).doesNotExist();
  }

  /** New files inherit the directory's attribute A, which has the effect of {@code noatime}. */
  @Test
  void aKeyThatWasCopiedUnderNoatimeIsNoFirstStart() throws Exception {
    assumeTrue(runProgram("chattr", "+A", directory.toString()) == 0, "chattr +A is unsupported");
    Path genesis = initializeCluster();
    Path key = directory.resolve("host.key");
    Files.copy(key, directory.resolve("cluster/hosts/h/host.key"));

    String command = "init-host --genesis %s --key %s --output %s/rebuilt";
    assertThat(runCommand(command, genesis, key, directory).assertExitCode(2).error())
        .contains("does not update the access time", "--first-start");
    assertThat(directory.resolve("rebuilt/data")).doesNotExist();
    assertThat(initializeHost(genesis, "forced", " --first-start").resolve("data/first-start"))
        .exists();
    assertThat(initializeHost(genesis, "rebuilt", "").resolve("data/first-start")).doesNotExist();
  }

  @Test
  @ExpectedFailure(
      reason = "A read with O_NOATIME changes no attribute of the key file",
      messagePattern = "(?s).*marker of a first start.*")
  void aKeyThatWasCopiedWithTheNoatimeFlagIsNoFirstStart() throws Exception {
    assumeCopiesUpdateAccessTime();
    Path genesis = initializeCluster();
    Path key = directory.resolve("host.key");
    Path copy = directory.resolve("cluster/hosts/h/host.key");
    assertThat(runProgram("dd", "iflag=noatime", "if=" + key, "of=" + copy)).isZero();

    runCommand("init-host --genesis %s --key %s --output %s/rebuilt", genesis, key, directory);

    assertThat(directory.resolve("rebuilt/data/first-start"))
        .as("marker of a first start")
        .doesNotExist();
  }

  @Test
  void aFailedCallKeepsTheFirstStart() throws IOException {
    assumeCopiesUpdateAccessTime();
    Path genesis = initializeCluster();
    runWithMissingGenesis();

    assertThat(initializeHost(genesis, "new", "").resolve("data/first-start")).exists();
  }

  /** On other file systems, every first start needs {@code --first-start}. */
  private void assumeCopiesUpdateAccessTime() throws IOException {
    Path source = Files.writeString(directory.resolve("source"), "content");
    Files.setAttribute(source, "lastAccessTime", FileTime.fromMillis(0));
    Files.copy(source, directory.resolve("copy"));
    assumeTrue(
        ((FileTime) Files.getAttribute(source, "lastAccessTime")).toMillis() > 0,
        "a copy does not update the access time");
  }

  private void runWithMissingGenesis() {
    String command = "init-host --genesis %s/missing --key %s/host.key --output %s/new";
    assertThat(runCommand(command, directory, directory, directory).assertExitCode(2).error())
        .contains(directory.resolve("missing").toString());
  }

  private Path initializeCluster() throws IOException {
    String publicKey =
        runCommand("keygen --output %s/host.key", directory).assertExitCode(0).output().strip();
    Path spec =
        Files.writeString(
            directory.resolve("spec.yaml"),
            "{objects: 1, replicas: 1, domains: [{name: a, hosts: [{name: h, address: 127.0.0.1, port: %d, public_key: '%s'}]}]}"
                .formatted(findUnusedPort(), publicKey));
    runCommand("init --spec %s --output %s/cluster", spec, directory).assertExitCode(0);
    return directory.resolve("cluster/genesis.json");
  }

  private Path initializeHost(Path genesis, String name, String options) {
    Path output = directory.resolve(name);
    runCommand(
            "init-host --genesis %s --key %s/host.key --output %s" + options,
            genesis,
            directory,
            output)
        .assertExitCode(0);
    return output;
  }

  private static int runProgram(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  private static int findUnusedPort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
