package io.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeDirectoryTest {
  @Test
  void theCapacityIsAQuarterOfTheFileSystemWhateverIsFree(@TempDir Path directory)
      throws IOException {
    assertThat(new ChangeDirectory(directory, 1).getCapacityBytes())
        .isEqualTo(Files.getFileStore(directory).getTotalSpace() / 4);
  }
}
