package io.cordon.operations.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.ObjectSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SplitPointsTest {
  private final ObjectSet shard = ObjectSet.decodeRanges(List.of(2, 5, 7, 10));

  @Test
  void aShardIsHalvedByLoad() {
    assertThat(SplitPoints.selectFirstMovedObject(shard, Map.of(2, 9.0, 3, 4.0, 9, 4.0)))
        .isEqualTo(3);
    assertThat(SplitPoints.selectFirstMovedObject(shard, Map.of(2, 1.0, 8, 1.0, 9, 50.0)))
        .isEqualTo(9);
  }

  @Test
  void aShardWithoutLoadIsHalvedByCount() {
    assertThat(SplitPoints.selectFirstMovedObject(shard, Map.of(0, 9.0))).isEqualTo(7);
  }
}
