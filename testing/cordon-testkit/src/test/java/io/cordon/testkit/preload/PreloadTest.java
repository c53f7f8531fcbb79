package io.cordon.testkit.preload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.proto.Genesis;
import io.cordon.testkit.TestGenesis;
import io.cordon.testkit.generate.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreloadTest {
  private static final Population POPULATION = new Population(3_000, 10, 7, true);

  private static final List<InitialShard> OBJECT_SHARDS =
      InitialShard.listShards(TestGenesis.createGenesis(3));

  @TempDir Path directory;
  private Preload preload;

  @BeforeEach
  void generatePreload() throws IOException {
    preload = Preload.generatePreload(POPULATION, 3, directory);
  }

  @Test
  void storesEveryPrescriptionOnceInAboutThreeHundredBytes() throws IOException {
    Preload.readPreload(directory).writeStates(directory, OBJECT_SHARDS, directory);
    long entryCount = 0;
    long byteCount = 0;
    for (int object = 0; object < 3; object++) {
      ObjectState state =
          StateFile.readState(
              StateFile.getPath(directory, object), preload.parseStateRoots().get(object));
      entryCount += state.getEntryCount();
      byteCount += state.getByteCount();
    }
    assertThat(entryCount).isEqualTo(3_000 * (1 + Population.PRELOAD_CLAIM_COUNT));
    assertThat(byteCount / 3_000).isBetween(290L, 330L);
  }

  @Test
  void aShardsFileHasTheStatesOfItsObjectsUnderTheComputedRoot() throws IOException {
    Genesis.Builder genesis = TestGenesis.createGenesis(3);
    genesis.addShardsBuilder().addAllObjectRanges(List.of(1, 2));
    genesis.addShardsBuilder().addAllObjectRanges(List.of(0, 1, 2, 3));

    preload.writeStates(directory, InitialShard.listShards(genesis).subList(1, 2), directory);

    ObjectState state =
        StateFile.readState(
            directory.resolve("shard-1.state"), preload.computeShardRoots(genesis.build()).get(1));
    for (int object : List.of(0, 2)) {
      assertThat(state.getObjectState(object).getRoot())
          .isEqualTo(preload.parseStateRoots().get(object));
    }
    assertThat(state.getObjectState(1).getEntryCount()).isZero();
    assertThat(directory.resolve("shard-0.state")).doesNotExist();
  }

  @Test
  void writesTheSameStateWithoutTheIndex() throws IOException {
    preload.writeStates(directory, OBJECT_SHARDS.subList(1, 2), directory.resolve("indexed"));
    Files.delete(directory.resolve("object-1.ranks"));
    preload.writeStates(directory, OBJECT_SHARDS.subList(1, 2), directory.resolve("scanned"));
    assertThat(directory.resolve("scanned/object-1.state"))
        .hasSameBinaryContentAs(directory.resolve("indexed/object-1.state"));
  }

  @Test
  void refusesAnIncompleteIndexAndAnotherGenesis() throws IOException {
    Files.write(directory.resolve("object-1.ranks"), new byte[0]);
    assertThatThrownBy(() -> preload.writeStates(directory, OBJECT_SHARDS.subList(1, 2), directory))
        .hasMessageContaining("does not have the root");
    assertThatThrownBy(() -> Preload.readPreload(directory, TestGenesis.createGenesis(3).build()))
        .hasMessageContaining("differ from the genesis");
  }

  @Test
  void findsTheRanksOfExactlyItsOwnIds() {
    assertThat(POPULATION.findRank("RX-P7-2999")).hasValue(2_999);
    assertThat(List.of("RX-P7-3000", "RX-P7-01", "RX-P8-1", "RX-7-1", "RX-P7-", ""))
        .allMatch(id -> POPULATION.findRank(id).isEmpty());
  }
}
