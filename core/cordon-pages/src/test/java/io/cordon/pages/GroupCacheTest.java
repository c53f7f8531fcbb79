package io.cordon.pages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GroupCacheTest {
  @Test
  void aHitHasTheAddedBytesAndABusyGroupOutlastsManyTurnsOfTheRing() {
    for (int capacityBytes : new int[] {50_000, 5 << 20}) {
      GroupCache cache = new GroupCache(capacityBytes);
      Random random = new Random(1);
      int hitCount = 0;
      int busyMissCount = 0;
      for (int key = 0; key < 20_000; key++) {
        cache.addGroup(key % 3, createAddress(key), new StoredGroup(createBytes(key)));
        if (cache.findGroup(0, createAddress(0)) == null) {
          busyMissCount++;
          cache.addGroup(0, createAddress(0), new StoredGroup(createBytes(0)));
        }
        int oldKey = Math.max(0, key - random.nextInt(capacityBytes / 300));
        if (cache.findGroup(oldKey % 3, createAddress(oldKey)) instanceof StoredGroup group) {
          assertThat(group.nodeRecord.getBytes()).isEqualTo(createBytes(oldKey));
          hitCount++;
        }
      }
      assertThat(hitCount).isBetween(5_000, 18_000);
      // The small ring turns 270 times. Only a full bucket evicts a busy group.
      assertThat(busyMissCount).isLessThan(10);
    }
  }

  /** The ring has 12 slabs, so reused ones pass its end before and after each growth. */
  @Test
  void theRingGrowsOnlyWithTheStatesAndReturnsNoGroupOfAReusedSlab() {
    GroupCache cache = new GroupCache(30 << 20);
    Random random = new Random(1);
    int key = 0;
    for (int stateMib : new int[] {1, 48, 1_000}) {
      cache.setStateBytes((long) stateMib << 20);
      int hitCount = 0;
      for (int endKey = key + 60_000; key < endKey; key++) {
        cache.addGroup(key % 3, createAddress(key), new StoredGroup(createBytes(key)));
        int oldKey = Math.max(0, key - random.nextInt(50_000));
        if (cache.findGroup(oldKey % 3, createAddress(oldKey)) instanceof StoredGroup group) {
          assertThat(Arrays.mismatch(group.nodeRecord.getBytes(), createBytes(oldKey)))
              .isNegative();
          hitCount++;
        }
      }
      assertThat(hitCount).isGreaterThan(10_000);
      assertThat(cache.getAllocatedBytes() >> 20)
          .isCloseTo(Math.clamp(stateMib / 3, 8, 24), within(2L));
    }
  }

  @Test
  void aSuccessorOfTheSameSizeTakesTheSpaceOfItsGroup() {
    GroupCache cache = new GroupCache(50_000);
    cache.addGroup(0, createAddress(0), new StoredGroup(createBytes(0)));
    cache.addGroup(0, createAddress(1), new StoredGroup(createBytes(1)));
    // Keys that differ by 961 have groups of one size.
    for (int key = 961; key < 1_000_000; key += 961) {
      RecordAddress older = createAddress(key - 961);
      StoredGroup group = new StoredGroup(createBytes(key));

      assertThat(cache.replaceGroup(0, older, createAddress(key + 1), group)).isFalse();
      assertThat(cache.replaceGroup(1, older, createAddress(key), group)).isFalse();
      assertThat(cache.replaceGroup(0, older, createAddress(key), group)).isTrue();
      assertThat(cache.findGroup(0, older)).isNull();
      assertThat(cache.findGroup(0, createAddress(key)).nodeRecord.getBytes())
          .isEqualTo(createBytes(key));
    }
    assertThat(cache.findGroup(0, createAddress(1)).nodeRecord.getBytes())
        .isEqualTo(createBytes(1));
  }

  /** Three stores use each address. */
  private static RecordAddress createAddress(int key) {
    return new RecordAddress(1 + key / 300, key / 3 % 100, 100 + key % 961, /* isGroup= */ true);
  }

  private static byte[] createBytes(int key) {
    byte[] bytes = new byte[createAddress(key).length()];
    new Random(key).nextBytes(bytes);
    return bytes;
  }
}
