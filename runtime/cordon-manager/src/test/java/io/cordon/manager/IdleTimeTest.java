package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class IdleTimeTest {
  @Test
  void onlyTheIdleAndIoWaitTicksOfAllowedProcessorsCount() {
    String statistics =
        """
        cpu  900 0 900 7000 700 0 9 900 0 0
        cpu0 300 0 300 1000 100 0 3 300 0 0
        cpu1 300 0 300 2000 200 0 3 300 0 0
        cpu3 300 0 300 4000 400 0 3 300 0 0
        intr 12345 0 0
        """;

    assertThat(IdleTime.sumIdleTimeMs(statistics.lines(), BigInteger.valueOf(0b1110)))
        .isEqualTo(66_000);
  }
}
