package io.cordon.pages;

import static io.cordon.pages.StateImportTest.fetchParts;
import static io.cordon.pages.TestStates.applyRandomWrites;
import static io.cordon.pages.TestStates.assertVersionsIntact;
import static io.cordon.pages.TestStates.buildState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectDirectory;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Stores and imports states that have a directory of objects. */
class ShardStoreTest {
  @Property(tries = 30)
  void anImportSurvivesSavesAndPowerLossesWhileObjectsChange(@ForAll long seed)
      throws IOException, InvalidMessageException {
    Random random = new Random(seed);
    Map<Integer, ObjectState> objects = new TreeMap<>();
    MemoryFiles files = new MemoryFiles();
    if (random.nextBoolean()) {
      openStates(new FilePageStore(files, new GroupCache(0))).writeState(buildState(300));
    }
    for (int attempt = 0; attempt < 4; attempt++) {
      changeObjects(objects, random);
      ObjectState source = ObjectDirectory.combineStates(objects);
      FilePageStore store = new FilePageStore(files, new GroupCache(0));
      assertVersionsIntact(store);
      StateImporter importer = new StateImporter(openStates(store), source.getRoot(), List.of());
      if (random.nextInt(4) == 0) {
        importer.addChunk(StateChunk.verifyChunk(source.getRoot(), 0, source.exportChunk(0)));
      }
      while (!importer.isComplete() && (attempt == 3 || random.nextInt(8) > 0)) {
        fetchParts(importer, source, 1 + random.nextInt(4));
        if (random.nextBoolean()) {
          importer.saveProgress();
          store.runCompactionStep(store.getLiveBytes());
        }
      }
      if (importer.isComplete()) {
        ObjectState imported = importer.commitState();
        assertThat(imported.exportChunk(0)).isEqualTo(source.exportChunk(0));
        objects.forEach(
            (object, state) ->
                assertThat(imported.getObjectState(object).exportChunk(0))
                    .isEqualTo(state.exportChunk(0)));
      }
      files = files.copyAfterCrash(random, /* losesPower= */ true);
    }
  }

  @Test
  void theHalvesOfASplitShareFilesAndFreeTheOtherObjects() throws IOException {
    Map<Integer, ObjectState> objects = new TreeMap<>();
    for (int object = 0; object < 10; object++) {
      objects.put(object, buildState(1_000));
    }
    ObjectState whole = ObjectDirectory.combineStates(objects);
    FilePageStore parent = new FilePageStore(new MemoryFiles(), new GroupCache(0));
    openStates(parent).writeState(whole);
    long wholeBytes = parent.getLiveBytes();
    FilePageStore child = new FilePageStore(new MemoryFiles(), new GroupCache(0));
    child.linkLastVersion(parent);
    StateImporter importer = new StateImporter(openStates(child), whole.getRoot(), List.of());
    assertThat(fetchParts(importer, whole, Integer.MAX_VALUE)).isLessThan(1_000);
    importer.commitState();

    dropOtherObjects(parent, whole.getRoot(), ObjectSet.ofRange(0, 3));
    dropOtherObjects(child, whole.getRoot(), ObjectSet.ofRange(3, 10));

    assertThat((double) parent.getLiveBytes() / wholeBytes).isBetween(0.29, 0.31);
    assertThat((double) child.getLiveBytes() / wholeBytes).isBetween(0.69, 0.71);
  }

  private static void dropOtherObjects(FilePageStore store, ByteString root, ObjectSet objects)
      throws IOException {
    ClusterIdentity cluster =
        TestCluster.newBuilder().setObjects(10, 4).setShardCount(1).build().getIdentity();
    ClientDirectory clients = new ClientDirectory(cluster.getGenesis(), cluster.getInitialConfig());
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setConfigDigest(clients.getConfigDigest())
            .addAllObjectRanges(objects.encodeRanges())
            .build();
    StoredStates states = openStates(store);
    states.writeState(
        new BatchExecutor(cluster, new RequestAuthenticator(cluster))
            .executeBatch(
                states.openState(root),
                entry,
                Batch.getDefaultInstance(),
                clients,
                TestStates.WRITER)
            .state());
    store.deleteVersion(root);
    store.commitDeletions();
    assertVersionsIntact(store);
  }

  private static StoredStates openStates(FilePageStore store) {
    return new StoredStates(store, new NodeCache(0));
  }

  private static void changeObjects(Map<Integer, ObjectState> objects, Random random) {
    objects.keySet().removeIf(_ -> random.nextInt(5) == 0);
    objects.replaceAll((_, state) -> applyRandomWrites(state, random, 500, random.nextInt(20)));
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      objects.put(
          random.nextInt(random.nextBoolean() ? 20 : 4_096),
          buildState(1 + random.nextInt(random.nextBoolean() ? 10 : 500)));
    }
  }
}
