package io.cordon.pages;

import static io.cordon.pages.TestStates.applyRandomWrites;
import static io.cordon.pages.TestStates.assertVersionsIntact;
import static io.cordon.pages.TestStates.buildState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StoredStates;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FilePageStoreTest {
  private static FilePageStore openStore(StoreFiles files) throws IOException {
    return new FilePageStore(files, new GroupCache(8 << 10));
  }

  /** Counts the bytes of the distinct records that the manifest's versions reach. */
  private static long countReachableBytes(MemoryFiles files) throws IOException {
    SegmentLog log =
        new SegmentLog(files.copyAfterCrash(new Random(0), false), new DiskBudget(null));
    Deque<RecordAddress> pending = new ArrayDeque<>();
    log.getCommittedManifest().versions().forEach(version -> pending.add(version.address()));
    Set<RecordAddress> reached = new HashSet<>();
    while (pending.poll() instanceof RecordAddress address) {
      if (reached.add(address) && address.isGroup()) {
        StoredGroup group = StoredGroup.decodeGroup(address, log.readRecord(address));
        IntStream.range(0, group.nodeRecord.getChildCount())
            .forEach(index -> pending.add(group.getChildAddress(index)));
      }
    }
    return reached.stream().mapToLong(RecordAddress::length).sum();
  }

  /** Writes, forks, imports, deletes and compacts at random, and tracks the confirmed versions. */
  private static final class Workload {
    final MemoryFiles files = new MemoryFiles();
    final FilePageStore store = openStore(files);
    final StoredStates states = new StoredStates(store, new NodeCache(20_000));
    final List<ByteString> confirmedRoots = new ArrayList<>();
    final Random random;
    final int keyCount;

    Workload(long seed) throws IOException {
      random = new Random(seed);
      keyCount = random.nextInt(4) == 0 ? 12 : 700;
      confirmRoot(states.writeState(buildState(keyCount)));
    }

    void runOperation() throws IOException {
      ByteString anyRoot = confirmedRoots.get(random.nextInt(confirmedRoots.size()));
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> store.runCompactionStep(store.getLiveBytes());
        case 3, 4, 5 -> {
          if (confirmedRoots.size() > 1) {
            confirmedRoots.remove(anyRoot);
            store.deleteVersion(anyRoot);
          }
        }
        case 6 -> confirmRoot(states.writeState(deriveState(anyRoot)));
        case 7 -> importState(deriveState(anyRoot));
        default -> confirmRoot(states.writeState(deriveState(confirmedRoots.getLast())));
      }
    }

    void assertCrashKeepsConfirmedVersions() {
      for (boolean losesPower : new boolean[] {false, true}) {
        try (FilePageStore reopened = openStore(files.copyAfterCrash(random, losesPower))) {
          assertThat(reopened.listRoots()).containsAll(confirmedRoots);
          assertVersionsIntact(reopened);
        } catch (IOException e) {
          throw new AssertionError(e);
        }
      }
    }

    /** Half of the imports are abandoned after a few parts. */
    private void importState(ObjectState source) throws IOException {
      StateImporter importer = new StateImporter(states, source.getRoot(), List.of());
      StateImportTest.fetchParts(importer, source, random.nextBoolean() ? 4 : Integer.MAX_VALUE);
      if (importer.isComplete()) {
        confirmRoot(importer.commitState());
      }
    }

    private ObjectState deriveState(ByteString root) {
      return applyRandomWrites(states.openState(root), random, keyCount, random.nextInt(60));
    }

    private void confirmRoot(ObjectState state) {
      confirmedRoots.remove(state.getRoot());
      confirmedRoots.add(state.getRoot());
    }
  }

  @Property(tries = 40)
  void everyRetainedVersionStaysReadableAndTheLiveBytesAreExact(@ForAll long seed)
      throws IOException {
    Workload workload = new Workload(seed);
    for (int step = 0; step < 100; step++) {
      workload.runOperation();
      assertThat(workload.store.listRoots()).isEqualTo(workload.confirmedRoots);
      assertThat(workload.store.getLiveBytes()).isEqualTo(countReachableBytes(workload.files));
    }
    assertVersionsIntact(workload.store);
  }

  @Property(tries = 10)
  void aKillOrPowerLossBeforeAnyFileOperationKeepsEveryConfirmedVersion(@ForAll long seed)
      throws IOException {
    Workload workload = new Workload(seed);
    workload.files.beforeChange = workload::assertCrashKeepsConfirmedVersions;
    for (int step = 0; step < 40; step++) {
      workload.runOperation();
    }
  }

  @Property(tries = 20)
  void failedReadsWritesAndSyncsLoseNoConfirmedVersion(@ForAll long seed) throws IOException {
    Workload workload = new Workload(seed);
    workload.files.beforeChange = () -> failAtRandom(workload.random, 15);
    workload.files.beforeRead = () -> failAtRandom(workload.random, 200);
    for (int step = 0; step < 80; step++) {
      try {
        workload.runOperation();
      } catch (IOException | StateReadException e) {
        assertThat(e).hasStackTraceContaining("injected");
      }
      workload.assertCrashKeepsConfirmedVersions();
    }
    workload.files.beforeChange = () -> {};
    workload.files.beforeRead = () -> {};
    for (int step = 0; step < 20; step++) {
      workload.runOperation();
    }
    workload.assertCrashKeepsConfirmedVersions();
  }

  private static void failAtRandom(Random random, int meanInterval) throws IOException {
    if (random.nextInt(meanInterval) == 0) {
      throw new IOException("injected");
    }
  }

  @Test
  void aVersionWritesOnlyItsChangedPathAndOpeningReadsOnlyTheTop() throws IOException {
    MemoryFiles files = new MemoryFiles();
    ByteString root =
        new StoredStates(openStore(files), new NodeCache(0))
            .writeState(buildState(50_000))
            .getRoot();
    files.readBytes = 0;
    files.writtenBytes = 0;

    StoredStates states = new StoredStates(openStore(files), new NodeCache(0));
    ObjectState state = states.openState(root);
    assertThat(files.readBytes).isLessThan(3_000);

    states.writeState(applyRandomWrites(state, new Random(1), 50_000, 1));
    assertThat(files.writtenBytes).isBetween(1L, 8_000L);
  }

  @Test
  void aStateStaysReadableWhenCompactionOrAnotherStoreInvalidatesItsLocators() throws IOException {
    FilePageStore store = openStore(new MemoryFiles());
    StoredStates states = new StoredStates(store, new NodeCache(30_000));
    ObjectState expected = buildState(3_000);
    ObjectState state = states.writeState(expected);
    for (int seed = 0; seed < 20; seed++) {
      expected = applyRandomWrites(expected, new Random(seed), 3_000, 100);
      state = states.writeState(applyRandomWrites(state, new Random(seed), 3_000, 100));
      TestStates.retainLastVersions(store, 2);
      if (seed % 2 == 0) {
        store.runCompactionStep(Long.MAX_VALUE);
      } else {
        new StoredStates(openStore(new MemoryFiles()), new NodeCache(0)).writeState(state);
      }
      assertThat(state.getRoot()).isEqualTo(expected.getRoot());
    }
    assertThat(states.getFailedReadCount()).isZero();
  }

  /** The state has short-lived groups, and several compaction steps and write buffers. */
  @Test
  void aLargeStoreKeepsExactLiveBytesWhileItsHeadIsAheadOfItsVersions() throws IOException {
    MemoryFiles files = new MemoryFiles();
    FilePageStore store = new FilePageStore(files, new GroupCache(1 << 20));
    store.separateShortLivedRecords();
    StoredStates states = new StoredStates(store, new NodeCache(1 << 20));
    ObjectState expected = buildState(20_000);
    ObjectState head = states.writeState(expected);
    for (int seed = 0; seed < 40; seed++) {
      ObjectState checkpoint = head;
      expected = applyRandomWrites(expected, new Random(seed), 20_000, 300);
      head = applyRandomWrites(head, new Random(seed), 20_000, 300);
      states.writeState(checkpoint);
      TestStates.retainLastVersions(store, 3);
      store.runCompactionStep(/* hostLiveBytes= */ 20 << 20);

      assertThat(head.getRoot()).isEqualTo(expected.getRoot());
      assertThat(store.getLiveBytes()).isEqualTo(countReachableBytes(files));
    }
    assertVersionsIntact(store);
    assertThat(store.getFileBytes()).isLessThan(3 * head.getByteCount());
    assertThat(states.getFailedReadCount()).isZero();
  }

  @Test
  void aLocatorNamesTheSameAddressAfterItsSegmentBitsWrap() {
    for (int segmentId : new int[] {1, (1 << 19) - 1, 1 << 19, 5_000_000}) {
      for (boolean isGroup : new boolean[] {false, true}) {
        RecordAddress address = new RecordAddress(segmentId, 270_000_000, 16_600, isGroup);
        assertThat(RecordAddress.decodeLocator(address.toLocator(), segmentId + 1_000))
            .isEqualTo(address);
      }
    }
  }

  @Test
  void aDamagedOrMissingManifestIsReportedAndNoSegmentIsDeleted() throws IOException {
    MemoryFiles files = new MemoryFiles();
    ObjectState state =
        new StoredStates(openStore(files), new NodeCache(0)).writeState(buildState(100));

    files.flipBit(Manifest.FILE_NAME, 20);
    assertThatThrownBy(() -> openStore(files)).hasMessageContaining("wrong checksum");
    files.deleteFile(Manifest.FILE_NAME);
    StoredStates states = new StoredStates(openStore(files), new NodeCache(0));
    assertThatThrownBy(() -> states.openState(state.getRoot()))
        .isInstanceOf(StateReadException.class);
    assertThat(files.listFiles()).containsKey("1.pages");
  }

  @Test
  void noVersionIsConfirmedThatNeedsADeletedSegment() throws IOException {
    MemoryFiles files = new MemoryFiles();
    FilePageStore store = new FilePageStore(files, new GroupCache(1 << 20));
    StoredStates states = new StoredStates(store, new NodeCache(0));
    ObjectState older = buildState(2_000);
    states.writeState(older);
    assertThat(store.findLostFile()).isNull();

    files.deleteFile("1.pages");

    assertThat(store.findLostFile()).hasMessageContaining("1.pages");
    assertThatThrownBy(() -> states.writeState(applyRandomWrites(older, new Random(1), 2_000, 1)))
        .hasMessageContaining("1.pages");
  }

  @Test
  void aDamagedGroupOfTheNewestVersionDoesNotHideAnOlderOne() throws IOException {
    MemoryFiles files = new MemoryFiles();
    ObjectState older = buildState(100);
    new StoredStates(openStore(files), new NodeCache(0)).writeState(older);
    new StoredStates(openStore(files), new NodeCache(0))
        .writeState(applyRandomWrites(older, new Random(1), 100, 5));
    // The second process has appended to its own segment, which ends with the root group.
    files.flipBit("2.pages", files.listFiles().get("2.pages").intValue() - 1);

    assertThat(TestStates.listDamagedPositions(openStore(files), older.getRoot())).isEmpty();
  }
}
