package io.cordon.manager;

import static io.cordon.manager.CollectionTrigger.MAX_GROWTH_BYTES;
import static io.cordon.manager.CollectionTrigger.MIN_INTERVAL_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.manager.CollectionTrigger.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectionTriggerTest {
  private static final long MIB = 1 << 20;
  private static final long LIVE_BYTES = 1_000 * MIB;

  private CollectionTrigger trigger = new CollectionTrigger(2_000 * MIB);

  @Test
  void growthCountsFromTheLowestUsageSinceTheLastCollection() {
    holdUsage(LIVE_BYTES + 100 * MIB, 3);
    holdUsage(LIVE_BYTES, 30);
    assertThat(trigger.recordUsage(LIVE_BYTES + MAX_GROWTH_BYTES - 1)).isEqualTo(Action.NONE);
    assertThat(trigger.recordUsage(LIVE_BYTES + MAX_GROWTH_BYTES)).isEqualTo(Action.COLLECT);
    holdUsage(LIVE_BYTES + MAX_GROWTH_BYTES, 30);
  }

  @Test
  void collectionsKeepTheMinimumInterval() {
    holdUsage(LIVE_BYTES, 1);
    holdUsage(2 * LIVE_BYTES, MIN_INTERVAL_SECONDS - 2);
    assertThat(trigger.recordUsage(2 * LIVE_BYTES)).isEqualTo(Action.COLLECT);
  }

  @Test
  void anIdleHeapIsCollectedAtTheMaximumInterval() {
    holdUsage(LIVE_BYTES, CollectionTrigger.MAX_INTERVAL_SECONDS - 1);
    assertThat(trigger.recordUsage(LIVE_BYTES)).isEqualTo(Action.COLLECT);
  }

  @ParameterizedTest
  @CsvSource({"3000, 512", "600, 200"})
  void aSmallOldGenerationIsNotCollected(long heapMib, long minOldMib) {
    trigger = new CollectionTrigger(heapMib * MIB);
    holdUsage(MIB, 1);
    holdUsage(minOldMib * MIB - 1, 60);
    assertThat(trigger.recordUsage(minOldMib * MIB)).isEqualTo(Action.COLLECT);
  }

  @ParameterizedTest
  @CsvSource({"1, COLLECT", "0, RELEASE"})
  void memoryIsReleasedOnceAfterAPeak(long missingBytes, Action action) {
    long dueBytes = LIVE_BYTES + MAX_GROWTH_BYTES;
    holdUsage(dueBytes + CollectionTrigger.MIN_RELEASE_BYTES - missingBytes, 1);
    holdUsage(LIVE_BYTES, 30);
    assertThat(trigger.recordUsage(dueBytes)).isEqualTo(action);
    holdUsage(LIVE_BYTES, 30);
    assertThat(trigger.recordUsage(dueBytes)).isEqualTo(Action.COLLECT);
  }

  private void holdUsage(long oldBytes, int seconds) {
    for (int i = 0; i < seconds; i++) {
      assertThat(trigger.recordUsage(oldBytes)).isEqualTo(Action.NONE);
    }
  }
}
