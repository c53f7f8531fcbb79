package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.protocol.files.InvalidFileException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of the commands that otherwise need every object of a backup. */
final class LostObjectOptions {
  @Option(
      names = "--lost-object",
      split = ",",
      paramLabel = "N",
      description = "Accept the loss of all data of these objects, which the backup lacks.")
  private List<Integer> lostObjects = new ArrayList<>();

  BackupDirectory omitLostObjects(BackupDirectory backup) throws InvalidFileException {
    return backup.omitObjects(lostObjects);
  }
}
