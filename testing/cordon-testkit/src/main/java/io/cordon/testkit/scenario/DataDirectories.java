package io.cordon.testkit.scenario;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;

/** File operations on a stopped manager's {@code data/}. */
final class DataDirectories {
  private static final int FLIPS_PER_FILE = 4;

  private DataDirectories() {}

  static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root).reversed()) {
      Files.delete(path);
    }
  }

  /** Keeps {@code root} itself, which can be a mount point. */
  static void deleteContents(Path root) throws IOException {
    for (Path path : listDescendants(root).reversed()) {
      Files.delete(path);
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path path : listDescendants(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  /**
   * Inverts a few bytes of each file. Trailing zeros are spared: they are unused, preallocated
   * space.
   */
  static void damageFiles(Path root, SplittableRandom random) throws IOException {
    for (Path path : listTree(root)) {
      if (Files.isRegularFile(path)) {
        byte[] content = Files.readAllBytes(path);
        Set<Integer> offsets = new TreeSet<>();
        int usedLength = content.length;
        while (usedLength > 0 && content[usedLength - 1] == 0) {
          usedLength--;
        }
        while (offsets.size() < Math.min(FLIPS_PER_FILE, usedLength)) {
          offsets.add(random.nextInt(usedLength));
        }
        offsets.forEach(offset -> content[offset] = (byte) ~content[offset]);
        Files.write(path, content);
      }
    }
  }

  /** Returns the size of a tree that may be changing. */
  static long measureBytes(File root) {
    File[] children = root.listFiles();
    return children == null
        ? root.length()
        : Arrays.stream(children).mapToLong(DataDirectories::measureBytes).sum();
  }

  private static List<Path> listDescendants(Path root) throws IOException {
    return listTree(root).stream().skip(1).toList();
  }

  /** Lists parents before children; nothing if {@code root} does not exist. */
  private static List<Path> listTree(Path root) throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    }
  }
}
