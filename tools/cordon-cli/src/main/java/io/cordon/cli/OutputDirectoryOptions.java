package io.cordon.cli;

import io.cordon.setup.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --output} option of commands that write a new directory. */
final class OutputDirectoryOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "An absent or empty directory.")
  private Path directory;

  /** Returns the directory, or throws if it has content that the command could overwrite. */
  Path getEmptyDirectory() throws IOException {
    ClusterInitializer.checkEmptyDirectory(directory);
    return directory;
  }
}
