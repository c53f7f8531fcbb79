package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores an archive of 0.4.0, in which the retention changed and then the clients. */
class ReleasedArchiveTest {
  private static final Path VECTORS = Path.of("../../test-vectors/release-0.4.0");
  private static final Instant LAST_WRITE_TIME = Instant.ofEpochMilli(1799586870218L);
  private static final Instant TIME_BETWEEN_CHANGES = Instant.ofEpochMilli(1799586892487L);
  private static final Instant TIME_AFTER_CHANGES = Instant.ofEpochMilli(1799586910691L);

  @TempDir Path directory;

  @Test
  void aTimeWithAnUnknownRetentionIsRefusedInFavorOfTheLastWrite() throws IOException {
    assertThat(restoreCluster(TIME_BETWEEN_CHANGES).assertExitCode(2).error())
        .contains("does not show which service settings", "--until " + LAST_WRITE_TIME);
    assertThat(directory.resolve("restored/genesis.json")).doesNotExist();

    assertThat(restoreSettings(LAST_WRITE_TIME)).isEmpty();
  }

  @Test
  void aLaterWriteShowsThatTheRetentionHadNotChanged() throws IOException {
    assertThat(restoreSettings(LAST_WRITE_TIME.minusSeconds(1))).isEmpty();
  }

  @Test
  void aTimeAfterBothChangesHasTheLowerRetention() throws IOException {
    assertThat(restoreSettings(TIME_AFTER_CHANGES)).containsExactly("record_retention_ms=0");
  }

  /** The backup has no setting, and so the default retention. */
  private List<String> restoreSettings(Instant until) throws IOException {
    restoreCluster(until).assertExitCode(0);
    ServiceVersion service =
        new ClusterDirectory(directory.resolve("restored")).readGenesis().getService();
    return service.getSettingsList().stream()
        .map(setting -> setting.getName() + "=" + setting.getValue())
        .toList();
  }

  private CommandResult restoreCluster(Instant until) {
    return CommandResult.runCommand(
        "restore cluster --genesis %s/genesis.json --backup %s/backup --archive %s/archive --until %s --output %s/restored --domains 1 --objects 1 --replicas 1",
        VECTORS, VECTORS, VECTORS, until, directory);
  }
}
