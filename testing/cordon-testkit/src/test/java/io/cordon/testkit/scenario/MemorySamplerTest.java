package io.cordon.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class MemorySamplerTest {
  @Test
  void fillerObjectsAreNotLive() throws IOException {
    String histogram =
        """
           1:        239437       85600056  [B (java.base@25.0.3)
           2:           295       20078528  [Ljdk.internal.vm.FillerElement; (java.base@25.0.3)
           3:             2             16  jdk.internal.vm.FillerObject (java.base@25.0.3)
        Total        239734      105678600
        """;
    assertThat(MemorySampler.parseLiveBytes(histogram)).isEqualTo(85_600_056);
  }
}
