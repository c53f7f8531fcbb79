package io.cordon.replica.endorsement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.protocol.crypto.Digests;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentStatesTest {
  @ParameterizedTest
  @CsvSource({"1, 32", "250, 10", "600, 4"})
  void largerRewritesKeepFewerVersions(int valueCount, int expectedCount) {
    List<ObjectState> versions = List.of(buildState(valueCount), buildState(valueCount));
    RecentStates states = new RecentStates();
    for (int height = 0; height < 100; height++) {
      states.addState(height, versions.get(height % 2));
    }

    assertThat(LongStream.range(0, 100).filter(height -> states.findFloorState(height) != null))
        .hasSize(expectedCount);
  }

  private static ObjectState buildState(int valueCount) {
    StateBuilder builder = new StateBuilder();
    for (int key = 0; key < valueCount; key++) {
      builder.put(Digests.encodeLong(key).toByteArray(), new byte[16_000]);
    }
    return builder.buildState();
  }
}
