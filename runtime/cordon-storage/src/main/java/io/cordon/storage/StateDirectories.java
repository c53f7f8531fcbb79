package io.cordon.storage;

import io.cordon.protocol.runtime.StateDisk;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The subdirectories of one directory of the operating system, each named by its id. */
public final class StateDirectories implements StateDisk {
  private final Path directory;
  private volatile @Nullable FileStore fileStore;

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

  /** The directory does not exist before its first file, so this asks its parent. */
  @Override
  public long getUsableBytes() throws IOException {
    FileStore store = fileStore;
    if (store == null) {
      store = Files.getFileStore(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
      fileStore = store;
    }
    return store.getUsableSpace();
  }

  /** Returns the size of all files. One with several links counts once. */
  public long countFileBytes() throws IOException {
    Map<Object, Long> sizesByFileKey = new HashMap<>();
    for (long id : listDirectories()) {
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(getPath(id))) {
        paths.forEach(path -> addFileSize(path, sizesByFileKey));
      } catch (NoSuchFileException _) {
        // The store was deleted meanwhile.
      } catch (DirectoryIteratorException | UncheckedIOException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    return sizesByFileKey.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void addFileSize(Path path, Map<Object, Long> sizesByFileKey) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      sizesByFileKey.put(attributes.fileKey(), attributes.size());
    } catch (NoSuchFileException _) {
      // The file was deleted meanwhile.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getPath(long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id));
  }
}
