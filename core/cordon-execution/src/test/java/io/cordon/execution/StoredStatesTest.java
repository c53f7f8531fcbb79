package io.cordon.execution;

import static io.cordon.execution.ObjectStateTest.buildState;
import static io.cordon.execution.ObjectStateTest.drawWrites;
import static io.cordon.execution.ObjectStateTest.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StoredStatesTest {
  private static ObjectState writeValue(ObjectState state, int key, int value) {
    NavigableMap<KeyHash, Entry> writes = new TreeMap<>();
    writes.put(
        KeyHash.hashServiceKey(encodeKey(key)),
        new Entry(ByteBuffer.allocate(200).putInt(value).array(), Entry.NEVER_EXPIRES));
    return state.applyWrites(writes, 0, 0, 0, 0);
  }

  private static void readAllKeys(ObjectState state) {
    for (int key = 0; key < state.getEntryCount(); key++) {
      assertThat(state.findValue(encodeKey(key), 0)).isPresent();
    }
  }

  @Property(tries = 100)
  void aStoredStateHasTheRootsProofsAndChunksOfOneInMemory(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    MemoryPageStore store = new MemoryPageStore();
    int capacityBytes = random.nextBoolean() ? 0 : random.nextInt(60_000);
    NodeCache cache = new NodeCache(capacityBytes);
    StoredStates states = new StoredStates(store, cache);
    ObjectState expected = ObjectState.EMPTY;
    ObjectState actual = states.openState(ByteString.EMPTY);
    for (long nowMs = 0; nowMs < 40; nowMs++) {
      NavigableMap<KeyHash, Entry> writes = drawWrites(random, nowMs, new TreeMap<>());
      int purgeUnits = random.nextInt(20_000);
      List<ByteString> proofs = new ArrayList<>();
      for (ObjectState state : List.of(expected, actual)) {
        ProofRecorder recorder = new ProofRecorder(state);
        recorder.getRecordedState().applyWrites(writes, nowMs, nowMs, 0, purgeUnits);
        proofs.add(recorder.encodeProof());
      }
      assertThat(proofs.getLast()).isEqualTo(proofs.getFirst());
      ObjectState checkpoint = actual;
      expected = expected.applyWrites(writes, nowMs, nowMs, 0, purgeUnits);
      actual = actual.applyWrites(writes, nowMs, nowMs, 0, purgeUnits);
      if (random.nextBoolean()) {
        // As in a replica, execution is ahead of the checkpoint that is written.
        states.writeState(checkpoint);
        store.listRoots().reversed().stream().skip(1).forEach(store::deleteVersion);
      }
      assertThat(actual.getRoot()).isEqualTo(expected.getRoot());
      assertThat(actual.exportChunk(0)).isEqualTo(expected.exportChunk(0));
      assertThat(cache.getUsedBytes()).isBetween(0L, (long) capacityBytes);
    }
  }

  /** Expiry empties whole groups, and later writes split pages across the groups' boundaries. */
  @Property(tries = 10)
  void packedGroupsGrowShrinkAndCountEntriesLikeNodes(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    StoredStates states =
        new StoredStates(new MemoryPageStore(), new NodeCache(random.nextInt(200_000)));
    ObjectState expected = ObjectState.EMPTY;
    ObjectState actual = states.openState(ByteString.EMPTY);
    for (long nowMs = 0; nowMs < 24; nowMs++) {
      NavigableMap<KeyHash, Entry> writes = new TreeMap<>();
      for (int count = nowMs % 12 < 4 ? random.nextInt(1_500) : 3; count > 0; count--) {
        writes.put(
            KeyHash.hashServiceKey(encodeKey(random.nextInt(5_000))),
            new Entry(new byte[random.nextInt(900)], nowMs + 1 + random.nextInt(5)));
      }
      int purgeUnits = random.nextInt(2 << 20);
      ObjectState checkpoint = actual;
      expected = expected.applyWrites(writes, nowMs, nowMs, 0, purgeUnits);
      actual = actual.applyWrites(writes, nowMs, nowMs, 0, purgeUnits);
      states.writeState(random.nextBoolean() ? checkpoint : actual);

      assertThat(actual.getRoot()).isEqualTo(expected.getRoot());
      for (KeyHash key : writes.keySet()) {
        TrieReader.PageLookup page =
            actual.reader.findPage(actual.rootNode, key, /* countsEntries= */ true);
        TrieReader.PageLookup expectedPage =
            expected.reader.findPage(expected.rootNode, key, /* countsEntries= */ true);
        assertThat(page.firstEntryIndex()).isEqualTo(expectedPage.firstEntryIndex());
        assertThat(page.depth()).isEqualTo(expectedPage.depth());
        assertThat(Arrays.mismatch(page.entries(), expectedPage.entries())).isNegative();
      }
    }
  }

  @Test
  void noDamagedByteOfAGroupGivesAWrongValue() throws IOException {
    MemoryPageStore store = new MemoryPageStore();
    ObjectState initial = buildState(300, 200, Entry.NEVER_EXPIRES);
    ObjectState state = new StoredStates(store, new NodeCache(0)).writeState(initial);
    int[] damagedIndex = {0};
    store.readFault =
        bytes -> {
          if (bytes[0] != 0) {
            bytes[damagedIndex[0] % bytes.length] ^= (byte) (1 << damagedIndex[0] % 7);
          }
          return bytes;
        };
    for (; damagedIndex[0] < 2_000; damagedIndex[0]++) {
      assertThatThrownBy(() -> state.findValue(encodeKey(damagedIndex[0] % 300), 0))
          .isInstanceOf(StateReadException.class);
    }
  }

  @Test
  void aStateThatFitsTheCacheIsReadOnceHoweverOftenItIsWritten() throws IOException {
    MemoryPageStore store = new MemoryPageStore();
    ObjectState initial = buildState(1000, 200, Entry.NEVER_EXPIRES);
    StoredStates states = new StoredStates(store, new NodeCache(initial.getByteCount() * 13 / 10));
    ObjectState state = states.writeState(initial);
    readAllKeys(state);
    store.readCount = 0;
    for (int step = 0; step < 1000; step++) {
      state = states.writeState(writeValue(state, step % 50, step));
    }
    readAllKeys(state);
    assertThat(store.readCount).isZero();
  }

  @Test
  void openingReadsOneRecordAndScansBypassTheCache() throws IOException {
    MemoryPageStore store = new MemoryPageStore();
    NodeCache cache = new NodeCache(1 << 30);
    ObjectState initial = buildState(5000, 200, 100);
    ObjectState state = new StoredStates(store, cache).writeState(initial);
    assertThat(StateSizes.createProof(state)).isEqualTo(StateSizes.createProof(initial));
    assertThat(store.readCount).isEqualTo(1);

    ServiceEntries entries = new ServiceEntries(state, 0, OptionalLong.empty());
    List<ServiceEntries.HashedEntry> visited = new ArrayList<>();
    entries.visitEntries(visited::add);
    assertThat(visited).hasSize(5000);
    assertThat(entries.replaceExpiries(_ -> 7, false).getRoot())
        .isEqualTo(buildState(5000, 200, 7).getRoot());
    assertThat(state.exportChunk(1)).isEqualTo(initial.exportChunk(1));
    assertThat(cache.getUsedBytes()).isZero();
  }

  @Test
  void aVersionIsReadableUntilItIsDeletedAndOnlyUnwrittenPagesCountAsUnshared() throws IOException {
    MemoryPageStore store = new MemoryPageStore();
    StoredStates states = new StoredStates(store, new NodeCache(0));
    ObjectState initial = buildState(1000, 200, Entry.NEVER_EXPIRES);
    ObjectState older = writeValue(states.writeState(initial), 5, 1);
    ObjectState newer = writeValue(older, 5, 2);
    assertThat(older.countUnsharedBytes(newer)).isBetween(200L, (long) TrieNode.PAGE_BYTES);
    states.writeState(older);
    states.writeState(newer);
    assertThat(older.countUnsharedBytes(newer)).isZero();
    assertThat(older.findValue(encodeKey(5), 0).orElseThrow()).startsWith(0, 0, 0, 1);

    store.deleteVersion(older.getRoot());

    assertThatThrownBy(() -> older.findValue(encodeKey(5), 0))
        .isInstanceOf(StateReadException.class);
    assertThat(newer.findValue(encodeKey(5), 0).orElseThrow()).startsWith(0, 0, 0, 2);
    readAllKeys(initial);
  }

  @Test
  void aStateIsCachedWhollyOnlyWhileItHasMostOfTheWrites() throws IOException {
    MemoryPageStore store = new MemoryPageStore();
    NodeCache cache = new NodeCache(14 << 20);
    StoredStates states = new StoredStates(store, cache);
    ObjectState state = states.writeState(buildState(30_000, 200, Entry.NEVER_EXPIRES));
    for (int step = 0; step < 10; step++) {
      state = states.writeState(writeValue(state, step, 1));
    }
    readAllKeys(state);
    store.readCount = 0;
    readAllKeys(state);
    assertThat(store.readCount).isZero();

    StoredStates otherStates = new StoredStates(new MemoryPageStore(), cache);
    ObjectState other = otherStates.writeState(buildState(1_000, 200, Entry.NEVER_EXPIRES));
    for (int step = 0; step < 100; step++) {
      other = otherStates.writeState(writeValue(other, step, 1));
      if (step % 10 == 0) {
        state = states.writeState(writeValue(state, step, 2));
      }
    }
    assertThat(cache.getUsedBytes()).isLessThan(2 << 20);
    readAllKeys(state);
  }

  @Test
  void theNodesOfDeletedCopiesDoNotFillALargeCache() throws IOException {
    NodeCache cache = new NodeCache(1 << 30);
    ObjectState initial = buildState(30_000, 200, Entry.NEVER_EXPIRES);
    cache.setStateBytes(initial.getByteCount());
    for (int copyIndex = 0; copyIndex < 4; copyIndex++) {
      MemoryPageStore store = new MemoryPageStore();
      StoredStates states = new StoredStates(store, cache);
      ObjectState state = states.writeState(initial);
      for (int step = 0; step < 10; step++) {
        state = states.writeState(writeValue(state, step, 1));
      }
      for (int pass = 0; pass < 3; pass++) {
        store.readCount = 0;
        readAllKeys(state);
      }
      assertThat(store.readCount).isZero();
    }
    assertThat(cache.getUsedBytes()).isLessThan(2 * initial.getByteCount());
  }

  @Test
  void aLargeCacheKeepsTheUpperGroupsAndFewPages() throws IOException {
    MemoryPageStore store = new MemoryPageStore();
    NodeCache cache = new NodeCache(1 << 30);
    ObjectState state =
        new StoredStates(store, cache).writeState(buildState(30_000, 200, Entry.NEVER_EXPIRES));
    readAllKeys(state);
    assertThat(cache.getUsedBytes()).isLessThan(3 << 20);

    store.readCount = 0;
    assertThat(state.findValue(encodeKey(0), 0)).isPresent();
    assertThat(store.readCount).isLessThanOrEqualTo(2);
  }
}
