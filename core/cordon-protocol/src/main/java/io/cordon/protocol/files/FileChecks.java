package io.cordon.protocol.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** Checks of a path that throw an I/O error, which those of {@link Files} report as absence. */
public final class FileChecks {
  private FileChecks() {}

  public static boolean isPresent(Path path) throws InvalidFileException {
    return findAttributes(path).isPresent();
  }

  public static boolean isDirectory(Path path) throws InvalidFileException {
    return findAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isRegularFile(Path path) throws InvalidFileException {
    return findAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  private static Optional<BasicFileAttributes> findAttributes(Path path)
      throws InvalidFileException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw InvalidFileException.wrapReadFailure(path, e);
    }
  }
}
