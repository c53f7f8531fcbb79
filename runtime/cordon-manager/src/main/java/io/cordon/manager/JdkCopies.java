package io.cordon.manager;

import io.cordon.manager.serviceprocess.Jdk;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Copies the files of a JDK that a service process needs into a directory of jars. */
public final class JdkCopies {
  private static final String PARTIAL_COPY_NAME = ".partial-jdk";

  /** A copy has about 200 MB, and must not fill the disk of the replicas. */
  private static final long MIN_USABLE_BYTES = 1L << 30;

  private JdkCopies() {}

  /** Atomically creates {@code parent/jdk-DIGEST} unless it exists, and returns that path. */
  public static synchronized Path copyJdk(Jdk jdk, Path parent) throws IOException {
    Path target = parent.resolve("jdk-" + Digests.formatHex(jdk.computeDigest()));
    if (Files.exists(target)) {
      return target;
    }
    Path partialCopy = parent.resolve(PARTIAL_COPY_NAME);
    deleteTree(partialCopy);
    jdk.checkUnchanged();
    if (Files.getFileStore(parent).getUsableSpace() < MIN_USABLE_BYTES) {
      throw new IOException(parent + " has fewer than " + MIN_USABLE_BYTES + " usable bytes");
    }
    try {
      for (String name : List.of("bin/java", "conf", "lib")) {
        copyTree(jdk.home().resolve(name), partialCopy.resolve(name));
      }
      jdk.checkUnchanged();
      DurableFiles.syncWithParent(Files.move(partialCopy, target, StandardCopyOption.ATOMIC_MOVE));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      deleteTree(partialCopy);
    }
    return target;
  }

  static boolean isCompleteJdk(Path home) {
    return !home.endsWith(PARTIAL_COPY_NAME) && Files.exists(home.resolve(Jdk.IMAGE_PATH));
  }

  /** Follows links, because distributions link to files that an update replaces. */
  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.filter(JdkCopies::isRuntimeFile).toList()) {
        Path copy = target.resolve(source.relativize(file));
        DurableFiles.createDirectories(copy.resolve("..").normalize());
        DurableFiles.syncWithParent(Files.copy(file, copy));
      }
    }
  }

  /** The service process uses no class data archive, and no file of the compiler. */
  private static boolean isRuntimeFile(Path file) {
    return Files.isRegularFile(file)
        && Files.isReadable(file)
        && !file.toString().matches(".*([.]jsa|/src[.]zip|/ct[.]sym)");
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
