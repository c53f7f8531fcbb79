package io.cordon.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.manager.HostDirectory;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.GenesisFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AdversaryMainTest {
  private final TestCluster cluster = createCluster(1);
  private final Coalition coalition = new Coalition(cluster.getIdentity());

  @TempDir Path root;

  @Test
  void unknownBehaviorIsAUsageErrorThatListsTheKnownOnes() {
    StringWriter errors = new StringWriter();
    int exitCode =
        new CommandLine(new AdversaryMain())
            .setErr(new PrintWriter(errors))
            .execute("--config", root.toString(), "--behavior", "wrong-reply,unheard-of");
    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains("'unheard-of'", "wrong-reply");
  }

  @Test
  void coalitionGrowsWithItsFile() throws IOException {
    Path file = root.resolve("coalition.txt");
    CoalitionFile reader = new CoalitionFile(file, cluster.getIdentity(), coalition);
    String firstLine = createHostDirectory(cluster, 2) + "\r\n\r\n";
    Files.writeString(file, firstLine);
    reader.loadNewHosts();
    assertThat(coalition.getHosts()).containsExactly(2);
    Files.writeString(file, firstLine + createHostDirectory(cluster, 0));
    reader.loadNewHosts();
    assertThat(coalition.getHosts()).containsExactly(0, 2);
  }

  @Test
  void hostOfAnotherClusterIsRefused() throws IOException {
    Path file = root.resolve("coalition.txt");
    Files.writeString(file, createHostDirectory(createCluster(2), 1).toString());
    assertThatThrownBy(new CoalitionFile(file, cluster.getIdentity(), coalition)::loadNewHosts)
        .hasMessageContaining("another cluster");
    assertThat(coalition.getHosts()).isEmpty();
  }

  private Path createHostDirectory(TestCluster owner, int host) throws IOException {
    Path genesisFile = root.resolve("genesis-" + host + ".json");
    GenesisFile.writeGenesis(genesisFile, owner.getGenesis());
    String name = owner.getRoster().getHost(host).getName();
    Path directory = Files.createDirectory(root.resolve(name));
    HostDirectory.createDirectory(directory, name, TestCluster.getHostKey(host), genesisFile);
    return directory;
  }

  private static TestCluster createCluster(long placementSeed) {
    return TestCluster.newBuilder()
        .setScheme(Ed25519.INSTANCE)
        .setPlacementSeed(placementSeed)
        .build();
  }
}
