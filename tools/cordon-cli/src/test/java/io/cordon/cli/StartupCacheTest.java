package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupCacheTest {
  private final Genesis genesis =
      TestCluster.newBuilder().build().getGenesis().toBuilder().setName("first").build();
  private Path genesisFile;
  private Path entryFile;
  @TempDir Path cacheDirectory;

  @BeforeEach
  void fillCache(@TempDir Path directory) throws IOException {
    genesisFile = directory.resolve("genesis.json");
    GenesisFile.writeGenesis(genesisFile, genesis);
    assertThat(readGenesis()).isEqualTo(genesis);
    try (Stream<Path> entries = Files.list(cacheDirectory)) {
      entryFile = entries.findFirst().orElseThrow();
    }
  }

  @Test
  void anEntryIsUsedUntilTheContentChanges() throws IOException {
    Files.setLastModifiedTime(entryFile, FileTime.fromMillis(0));
    assertThat(readGenesis()).isEqualTo(genesis);
    assertThat(Files.getLastModifiedTime(entryFile).toMillis()).isZero();

    Files.writeString(genesisFile, Files.readString(genesisFile).replace("first", "other"));
    assertThat(readGenesis().getName()).isEqualTo("other");
    Files.writeString(genesisFile, "{");
    assertThatThrownBy(this::readGenesis).isInstanceOf(InvalidFileException.class);
  }

  @Test
  void aDamagedEntryIsIgnored() throws IOException {
    byte[] entry = Files.readAllBytes(entryFile);
    entry[entry.length - Long.BYTES - 1] ^= 1;
    Files.write(entryFile, entry);

    assertThat(readGenesis()).isEqualTo(genesis);
  }

  @Test
  void aCachedIdentityHasTheIdOfItsGenesis() throws IOException {
    assertThat(new StartupCache(cacheDirectory).readIdentity(genesisFile).getClusterId())
        .isEqualTo(ClusterFiles.readIdentity(genesisFile).getClusterId());
  }

  @Test
  void anUnwritableCacheFailsNoRead() throws IOException {
    assertThat(
            new StartupCache(cacheDirectory.resolve("absent"))
                .readIdentity(genesisFile)
                .getGenesis())
        .isEqualTo(genesis);
  }

  private Genesis readGenesis() throws IOException {
    return new StartupCache(cacheDirectory).readIdentity(genesisFile).getGenesis();
  }
}
