package io.cordon.pages;

import static io.cordon.pages.TestStates.applyRandomWrites;
import static io.cordon.pages.TestStates.assertVersionsIntact;
import static io.cordon.pages.TestStates.buildState;
import static io.cordon.pages.TestStates.encodeKey;
import static io.cordon.pages.TestStates.listDamagedPositions;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodeCache;
import io.cordon.execution.NodePosition;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StoredStates;
import io.cordon.protocol.InvalidMessageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StateImportTest {
  /** Returns the number of bytes that {@code source} sent. */
  static long fetchParts(StateImporter importer, ObjectState source, int maxPartCount)
      throws IOException {
    long byteCount = 0;
    for (int count = 0; count < maxPartCount && !importer.isComplete(); count++) {
      ByteString part =
          source.exportSubtrees(
              importer.takeMissingPositions((int) (8 + source.getEntryCount() / 200)));
      byteCount += part.size();
      try {
        importer.addPart(ObjectState.decodeProof(source.getRoot(), part));
      } catch (InvalidMessageException e) {
        throw new AssertionError(e);
      }
    }
    return byteCount;
  }

  @Test
  void chunksInAnyOrderReachTheDiskAsTheyArrive() throws IOException, InvalidMessageException {
    ObjectState source = buildState(50_000);
    MemoryFiles files = new MemoryFiles();
    FilePageStore store = new FilePageStore(files, new GroupCache(0));
    StateImporter importer =
        new StateImporter(new StoredStates(store, new NodeCache(0)), source.getRoot(), List.of());
    List<Integer> indexes =
        new ArrayList<>(IntStream.range(0, source.getChunkCount()).boxed().toList());
    Collections.shuffle(indexes, new Random(1));
    indexes.addAll(5, List.copyOf(indexes.subList(0, 5)));
    for (int index : indexes) {
      assertThat(importer.isComplete()).isFalse();
      if (index == indexes.getLast()) {
        assertThat(files.writtenBytes)
            .isGreaterThan(source.getByteCount() - 2 * StateChunk.SPAN_BYTES);
      }
      importer.addChunk(StateChunk.verifyChunk(source.getRoot(), index, source.exportChunk(index)));
    }
    assertThat(store.listRoots()).isEmpty();

    assertThat(importer.commitState().exportChunk(3)).isEqualTo(source.exportChunk(3));
    assertVersionsIntact(store);
    assertThat(files.writtenBytes).isLessThan(source.getByteCount() * 11 / 10);
  }

  @Test
  void aReturningCopyFetchesAndWritesLittleMoreThanTheChangedPages() throws IOException {
    ObjectState older = buildState(50_000);
    ObjectState newer = applyRandomWrites(older, new Random(1), 50_000, 500);
    MemoryFiles files = new MemoryFiles();
    FilePageStore store = new FilePageStore(files, new GroupCache(0));
    StoredStates states = new StoredStates(store, new NodeCache(0));
    states.writeState(older);
    files.writtenBytes = 0;

    StateImporter importer = new StateImporter(states, newer.getRoot(), List.of());
    long fetchedBytes = fetchParts(importer, newer, Integer.MAX_VALUE);
    importer.commitState();

    assertThat(store.listRoots()).containsExactly(older.getRoot(), newer.getRoot());
    assertVersionsIntact(store);
    assertThat(fetchedBytes).isLessThan(2 * newer.countUnsharedBytes(older));
    assertThat(files.writtenBytes).isLessThan(2 * newer.countUnsharedBytes(older));
  }

  @Property(tries = 50)
  void anImportSurvivesSavesAndPowerLossesWhileItsSourceChanges(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    int keyCount = 1 + random.nextInt(2_000);
    ObjectState source = buildState(keyCount);
    MemoryFiles files = new MemoryFiles();
    for (int attempt = 0; attempt < 4; attempt++) {
      FilePageStore store = new FilePageStore(files, new GroupCache(0));
      assertVersionsIntact(store);
      StateImporter importer =
          new StateImporter(new StoredStates(store, new NodeCache(0)), source.getRoot(), List.of());
      while (!importer.isComplete() && (attempt == 3 || random.nextInt(5) > 0)) {
        fetchParts(importer, source, 1 + random.nextInt(4));
        if (random.nextBoolean()) {
          importer.saveProgress();
          store.runCompactionStep(store.getLiveBytes());
        }
      }
      if (importer.isComplete()) {
        assertThat(importer.commitState().exportChunk(0)).isEqualTo(source.exportChunk(0));
      }
      files = files.copyAfterCrash(random, /* losesPower= */ true);
      source = applyRandomWrites(source, random, keyCount, random.nextInt(200));
    }
  }

  @Property(tries = 30)
  void entriesOfTheMaximumSizeSurviveASaveAfterEveryPart(@ForAll long seed)
      throws IOException, InvalidMessageException {
    Random random = new Random(seed);
    MemoryFiles files = new MemoryFiles();
    // The second and third import have the previous state as their base.
    for (int attempt = 0; attempt < 3; attempt++) {
      StateBuilder builder = new StateBuilder();
      for (int key = random.nextInt(150); key >= 0; key--) {
        builder.put(encodeKey(key), new byte[random.nextInt(5) == 0 ? 100 : 16 << 10]);
      }
      ObjectState source = builder.buildState();
      FilePageStore store = new FilePageStore(files, new GroupCache(0));
      StateImporter importer =
          new StateImporter(new StoredStates(store, new NodeCache(0)), source.getRoot(), List.of());
      boolean usesChunks = random.nextBoolean();
      for (int index = 0; !importer.isComplete(); index++) {
        if (usesChunks) {
          importer.addChunk(
              StateChunk.verifyChunk(source.getRoot(), index, source.exportChunk(index)));
        } else {
          fetchParts(importer, source, 1);
        }
        importer.saveProgress();
      }
      assertThat(importer.commitState().getRoot()).isEqualTo(source.getRoot());
      assertVersionsIntact(store);
    }
  }

  @Property(tries = 100)
  void aScrubFindsAnyFlippedBitAndAnImportRepairsIt(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    ObjectState source = buildState(1 + random.nextInt(random.nextBoolean() ? 20 : 3_000));
    MemoryFiles files = new MemoryFiles();
    FilePageStore store =
        new FilePageStore(files, new GroupCache(random.nextBoolean() ? 0 : 1 << 20));
    StoredStates states = new StoredStates(store, new NodeCache(0));
    states.writeState(source);
    // The last segment ends with the top groups.
    String name = (files.listFiles().size() - 1) + ".pages";
    int size = files.listFiles().get(name).intValue();
    files.flipBit(
        name, size - 1 - random.nextInt(random.nextBoolean() ? size : Math.min(size, 3_000)));

    List<NodePosition> damagedPositions = listDamagedPositions(store, source.getRoot());
    assertThat(damagedPositions).hasSize(1);
    StateImporter importer = new StateImporter(states, source.getRoot(), damagedPositions);
    long fetchedBytes = fetchParts(importer, source, Integer.MAX_VALUE);
    importer.commitState();

    assertThat(listDamagedPositions(new FilePageStore(files, new GroupCache(0)), source.getRoot()))
        .isEmpty();
    assertThat(fetchedBytes)
        .isLessThan(10_000 + (3 * source.getByteCount() >> damagedPositions.getFirst().getDepth()));
  }
}
