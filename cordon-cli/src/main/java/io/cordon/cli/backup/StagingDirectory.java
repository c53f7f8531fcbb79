package io.cordon.cli.backup;

import io.cordon.protocol.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * An owner-only temporary directory inside an output directory, so that request data stays on the
 * file system that the user chose, and files move to their final paths without a copy.
 */
public final class StagingDirectory implements Closeable {
  private final Path outputDirectory;
  private final boolean createdOutputDirectory;
  private final Path path;

  public StagingDirectory(Path outputDirectory) throws IOException {
    this.outputDirectory = outputDirectory;
    createdOutputDirectory = !Files.exists(outputDirectory);
    path = Files.createTempDirectory(DurableFiles.createDirectories(outputDirectory), "staging-");
  }

  public Path getPath() {
    return path;
  }

  /** Also deletes the output directory, if it is new and nothing was written to it. */
  @Override
  public void close() throws IOException {
    for (Path file : listFiles(path)) {
      Files.delete(file);
    }
    Files.delete(path);
    if (createdOutputDirectory && listFiles(outputDirectory).isEmpty()) {
      Files.delete(outputDirectory);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
