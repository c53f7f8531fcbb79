package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.InitialStates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingDirectoryTest {
  @TempDir Path directory;

  @Test
  void noPartOfAClusterIsVisibleBeforeItsLastStateAndAFailureLeavesNothing() throws IOException {
    Path outputDirectory = directory.resolve("new");
    InitialStates.StateWriter writer =
        (object, file) -> {
          if (object == 1) {
            assertThat(outputDirectory).isDirectoryNotContaining("glob:**/{hosts,genesis.json}");
            throw new IOException("interrupted");
          }
          StateFile.writeState(file, ObjectState.EMPTY);
        };
    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      assertThatThrownBy(
              () ->
                  staging.writeCluster(ClusterSpec.createLoopback(4, 1, 2, List.of(4), 1), writer))
          .hasMessage("interrupted");
    }
    assertThat(outputDirectory).doesNotExist();
  }
}
