package io.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ChangeDirectoryTest {
  private static final long TOTAL_BYTES = 1_000;

  private final ChangeDirectory directory = new ChangeDirectory(Path.of("data"), 1);

  @Test
  void theHistoryTakesAtMostAQuarterOfTheDisk() {
    assertThat(directory.updateCapacity(0, 900, TOTAL_BYTES)).isEqualTo(250);
    assertThat(directory.updateCapacity(260, 640, TOTAL_BYTES)).isEqualTo(250);
  }

  @Test
  void theHistoryStopsGrowingAtHalfOfTheRemainingSpace() {
    assertThat(directory.updateCapacity(0, 200, TOTAL_BYTES)).isEqualTo(100);
    assertThat(directory.updateCapacity(110, 90, TOTAL_BYTES)).isEqualTo(100);
    assertThat(directory.updateCapacity(120, 80, TOTAL_BYTES)).isEqualTo(100);
  }

  @Test
  void otherDataThatFillsTheDiskDeletesNoHistory() {
    directory.updateCapacity(0, 900, TOTAL_BYTES);
    assertThat(directory.updateCapacity(200, 0, TOTAL_BYTES)).isEqualTo(200);
    assertThat(directory.updateCapacity(180, 0, TOTAL_BYTES)).isEqualTo(200);
  }

  @Test
  void aRestartWithAFullDiskDeletesNoHistory() {
    assertThat(directory.updateCapacity(200, 0, TOTAL_BYTES)).isEqualTo(200);
  }
}
