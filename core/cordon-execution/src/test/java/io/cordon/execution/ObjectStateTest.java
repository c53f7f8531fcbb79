package io.cordon.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.AdjacentKeys;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ObjectStateTest {
  private static final int UNLIMITED_PURGE = Integer.MAX_VALUE;

  static byte[] encodeKey(int key) {
    return ("key" + key).getBytes(UTF_8);
  }

  private static Entry drawEntry(Random random, long nowMs) {
    if (random.nextInt(4) == 0) {
      return Entry.ABSENT;
    }
    byte[] value = new byte[random.nextInt(20) == 0 ? random.nextInt(5000) : random.nextInt(300)];
    random.nextBytes(value);
    return new Entry(
        value, random.nextBoolean() ? Entry.NEVER_EXPIRES : nowMs + random.nextInt(10));
  }

  static NavigableMap<KeyHash, Entry> drawWrites(
      Random random, long nowMs, Map<Integer, Entry> model) {
    NavigableMap<KeyHash, Entry> writes = new TreeMap<>();
    for (int count = random.nextInt(random.nextBoolean() ? 5 : 150); count > 0; count--) {
      int key = random.nextInt(300);
      model.put(key, drawEntry(random, nowMs));
      writes.put(KeyHash.hashServiceKey(encodeKey(key)), model.get(key));
    }
    return writes;
  }

  static ObjectState buildState(int entryCount, int valueBytes, long expiresAtMs) {
    StateBuilder builder = new StateBuilder();
    for (int key = 0; key < entryCount; key++) {
      builder.put(encodeKey(key), new byte[valueBytes], expiresAtMs);
    }
    return builder.buildState();
  }

  @Property(tries = 100)
  void readsMatchAMapAndTheRootDependsOnlyOnTheContent(@ForAll long seed) {
    Random random = new Random(seed);
    Map<Integer, Entry> model = new TreeMap<>();
    ObjectState state = ObjectState.EMPTY;
    for (long nowMs = 0; nowMs < 25; nowMs++) {
      state =
          state.applyWrites(
              drawWrites(random, nowMs, model), nowMs, nowMs, 0, random.nextInt(6000));
      StateBuilder rebuilt = new StateBuilder();
      for (int key = 0; key < 300; key++) {
        Entry expected = model.getOrDefault(key, Entry.ABSENT);
        assertThat(state.findValue(encodeKey(key), nowMs).orElse(null))
            .isEqualTo(expected.isVisible(nowMs) ? expected.value() : null);
        if (expected.isVisible(nowMs)) {
          rebuilt.put(encodeKey(key), expected.value(), expected.expiresAtMs());
        }
      }
      assertThat(state.applyWrites(new TreeMap<>(), nowMs, nowMs, 0, UNLIMITED_PURGE).getRoot())
          .isEqualTo(rebuilt.buildState().getRoot());
    }
  }

  @Property(tries = 100)
  void writesOnAProofGiveTheSameRootAndTheProofIsWithinItsCharge(@ForAll long seed)
      throws InvalidMessageException {
    Random random = new Random(seed);
    ObjectState state = ObjectState.EMPTY;
    for (long nowMs = 0; nowMs < 25; nowMs++) {
      NavigableMap<KeyHash, Entry> writes = drawWrites(random, nowMs, new TreeMap<>());
      int purgeUnits = random.nextInt(6000);
      ProofRecorder recorder = new ProofRecorder(state);
      ByteString recordedRoot =
          recorder.getRecordedState().applyWrites(writes, nowMs, nowMs, 0, purgeUnits).getRoot();
      ByteString proof = recorder.encodeProof();
      // The last purge step can cross the limit by one page of this test and one merged page.
      long chargedUnits = purgeUnits + 5100 + TrieNode.PAGE_BYTES;
      for (KeyHash key : writes.keySet()) {
        chargedUnits +=
            state.reader.findEntry(state.rootNode, key).proofBytes() + TrieNode.PAGE_BYTES;
      }
      assertThat((long) proof.size()).isLessThanOrEqualTo(chargedUnits);
      ObjectState partial = ObjectState.decodeProof(state.getRoot(), proof);
      state = state.applyWrites(writes, nowMs, nowMs, 0, purgeUnits);
      assertThat(partial.applyWrites(writes, nowMs, nowMs, 0, purgeUnits).getRoot())
          .isEqualTo(state.getRoot())
          .isEqualTo(recordedRoot);
    }
  }

  @Property(tries = 100)
  void serviceEntriesDependOnTheHorizonAndNotOnTheLogTime(@ForAll long seed) {
    Random random = new Random(seed);
    ObjectState state = ObjectState.EMPTY;
    for (long horizonMs = 0; horizonMs < 25; horizonMs++) {
      NavigableMap<KeyHash, Entry> writes = drawWrites(random, horizonMs, new TreeMap<>());
      ObjectState retained =
          state.applyWrites(writes, horizonMs + 1000, horizonMs, 0, UNLIMITED_PURGE);
      state = state.applyWrites(writes, horizonMs, horizonMs, 0, UNLIMITED_PURGE);
      assertThat(retained.getRoot()).isEqualTo(state.getRoot());
    }
  }

  @Test
  void anAdjacentKeySharesThreeBytesOfItsParentsHash() {
    byte[] parent = encodeKey(1);
    ByteString parentHash = ServiceEntries.HashedEntry.hashKey(parent);
    ByteString first =
        ServiceEntries.HashedEntry.hashKey(AdjacentKeys.createKey(parent, new byte[0]));
    ByteString second =
        ServiceEntries.HashedEntry.hashKey(AdjacentKeys.createKey(parent, new byte[1]));

    assertThat(List.of(parentHash, first, second))
        .doesNotHaveDuplicates()
        .allMatch(hash -> hash.startsWith(parentHash.substring(0, 3)));
  }

  @Test
  void anEarlierVersionIsUnchangedByLaterWrites() {
    ObjectState snapshot = buildState(100, 100, 50);
    ObjectState purged = snapshot.applyWrites(new TreeMap<>(), 50, 50, 0, UNLIMITED_PURGE);
    assertThat(purged.getRoot()).isEqualTo(ObjectState.EMPTY.getRoot());
    assertThat(snapshot.findValue(encodeKey(7), 49)).isPresent();
    assertThat(snapshot.findValue(encodeKey(7), 50)).isEmpty();
  }

  @Test
  void emptyBatchesPurgeInBoundedSteps() {
    ObjectState state = buildState(5000, 200, 10);
    assertThat(new BatchState(state, 9 + BatchState.PURGE_DELAY_MS).commitWrites().getRoot())
        .isEqualTo(state.getRoot());
    while (state.getEntryCount() > 0) {
      ObjectState next = new BatchState(state, 10 + BatchState.PURGE_DELAY_MS).commitWrites();
      assertThat(state.getByteCount() - next.getByteCount()).isBetween(1L, 16L << 10);
      state = next;
    }
  }

  @Test
  void emptyBytesNameOnlyTheEmptyState() {
    assertThat(ObjectState.EMPTY.hasRoot(ByteString.EMPTY)).isTrue();
    assertThat(buildState(1, 1, 1).hasRoot(ByteString.EMPTY)).isFalse();
  }

  /** A separate program computed the expected root from the documented format. */
  @Test
  void theRootOfAFixedStateDoesNotChange() {
    assertThat(Digests.formatHex(buildState(100, 100, 50).getRoot()))
        .isEqualTo("252131eb727a4851f941608cc94d50b8d0fde14d404e7d06c223305f33dc96cc");
  }
}
