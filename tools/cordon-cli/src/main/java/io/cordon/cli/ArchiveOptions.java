package io.cordon.cli;

import io.cordon.backup.ArchiveReplay;
import io.cordon.backup.BackupDirectory;
import io.cordon.backup.RestoreSource;
import io.cordon.manager.ServiceCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a restore that replays an archive. */
final class ArchiveOptions {
  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description = "Replay the changes of this output of 'cordon archive' on the backup.")
  private @Nullable Path archiveDirectory;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "With --archive: restore every write up to this log time, such as 2026-03-01T09:30:00Z, and none after it.")
  private @Nullable Long untilMs;

  RestoreSource openSource(
      BackupDirectory backups, List<Integer> objects, ServiceCatalog catalog, OutputOptions output)
      throws IOException {
    if (archiveDirectory != null) {
      return new ArchiveReplay(
          backups,
          archiveDirectory,
          objects,
          untilMs == null ? OptionalLong.empty() : OptionalLong.of(untilMs),
          catalog,
          output::printProgress);
    } else if (untilMs != null) {
      throw new IllegalArgumentException("--until needs --archive");
    }
    return () -> backups;
  }
}
