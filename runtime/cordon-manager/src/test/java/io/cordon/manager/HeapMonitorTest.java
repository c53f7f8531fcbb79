package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapMonitorTest {
  @ParameterizedTest
  @CsvSource({"97, 1900, true", "97, 200, false", "60, 1900, false"})
  void onlyAFullHeapThatIsCollectedAllTheTimeIsExhausted(
      int usedPercent, long collectionMs, boolean expected) {
    HeapMonitor monitor = new HeapMonitor();
    assertThat(monitor.recordSample(99, 60_000, 60_000)).as("one long pause").isFalse();
    assertThat(monitor.recordSample(99, 0, 2_000)).isFalse();

    for (int count = 1; count < HeapMonitor.MAX_EXHAUSTED_SAMPLES; count++) {
      assertThat(monitor.recordSample(usedPercent, collectionMs, 2_000)).isFalse();
    }
    assertThat(monitor.recordSample(usedPercent, collectionMs, 2_000)).isEqualTo(expected);
  }
}
