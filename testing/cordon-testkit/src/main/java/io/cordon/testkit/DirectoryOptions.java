package io.cordon.testkit;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The directory into which a command writes its files. */
final class DirectoryOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Output directory.")
  Path path;
}
