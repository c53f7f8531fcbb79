package io.cordon.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ServiceEntriesTest {
  private final ObjectState state =
      new StateBuilder()
          .put(new byte[] {1}, new byte[] {1}, 1_000)
          .put(new byte[] {2}, new byte[] {2}, 2_000)
          .buildState();

  @Test
  void anEntryIsListedUntilItsRetentionEnds() {
    assertThat(listExpiries(state, 1_499, 500)).containsExactlyInAnyOrder(1_000L, 2_000L);
    assertThat(listExpiries(state, 1_500, 500)).containsExactly(2_000L);
  }

  @Test
  void aLongerRetentionDoesNotListADeletedEntryThatIsNotPurged() {
    NavigableMap<KeyHash, Entry> writes =
        new TreeMap<>(Map.of(ExpiryHorizon.KEY, ExpiryHorizon.encodeHorizon(1_000)));
    ObjectState unpurged = state.applyWrites(writes, Long.MIN_VALUE, Long.MIN_VALUE, 0, 0);
    assertThat(unpurged.getEntryCount()).isEqualTo(3);
    assertThat(listExpiries(unpurged, 1_500, 1_500)).containsExactly(2_000L);
  }

  private static List<Long> listExpiries(ObjectState state, long logTimeMs, long retentionMs) {
    List<Long> expiries = new ArrayList<>();
    new ServiceEntries(state, logTimeMs, OptionalLong.of(retentionMs))
        .visitEntries(entry -> expiries.add(entry.expiresAtMs()));
    return expiries;
  }
}
