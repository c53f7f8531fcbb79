package io.cordon.storage;

import io.cordon.protocol.runtime.StateDisk;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The subdirectories of one directory of the operating system, each named by its id. */
public final class StateDirectories implements StateDisk {
  private final Path directory;

  public StateDirectories(Path directory) {
    this.directory = directory;
  }

  @Override
  public List<Long> listDirectories() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches("[0-9a-f]{16}"))
          .map(HexFormat::fromHexDigitsToLong)
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public StoreFiles openDirectory(long id) {
    return new DirectoryFiles(getPath(id));
  }

  @Override
  public void deleteDirectory(long id) throws IOException {
    Files.deleteIfExists(getPath(id));
  }

  /** Returns the size of all files. One that is deleted meanwhile counts as empty. */
  public long countFileBytes() throws IOException {
    long byteCount = 0;
    for (long id : listDirectories()) {
      if (getPath(id).toFile().listFiles() instanceof File[] files) {
        byteCount += Arrays.stream(files).mapToLong(File::length).sum();
      }
    }
    return byteCount;
  }

  private Path getPath(long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id));
  }
}
