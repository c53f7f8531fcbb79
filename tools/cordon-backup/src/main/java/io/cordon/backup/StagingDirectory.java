package io.cordon.backup;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ClusterInitializer;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.InitialStates;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * An owner-only temporary directory inside an output directory, so that request data stays on the
 * file system that the user chose, and files move to their final paths without a copy.
 */
public final class StagingDirectory implements Closeable {
  private static final long CLEANUP_TIMEOUT_SECONDS = 10;

  private final Path outputDirectory;
  private final boolean createdOutputDirectory;
  private final Path path;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread shutdownHook;

  public StagingDirectory(Path outputDirectory) throws IOException {
    this.outputDirectory = outputDirectory;
    createdOutputDirectory = !Files.exists(outputDirectory);
    path = Files.createTempDirectory(DurableFiles.createDirectories(outputDirectory), "staging-");
    Thread owner = Thread.currentThread();
    shutdownHook = new Thread(() -> interruptOwner(owner));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Path getPath() {
    return path;
  }

  /**
   * Writes a cluster with its initial states. None of it is in the output directory until all is
   * written.
   */
  public void writeCluster(ClusterSpec spec, InitialStates.StateWriter writer) throws IOException {
    ClusterDirectory staged =
        ClusterInitializer.initializeCluster(spec, path.resolve("incomplete"));
    InitialStates.writeInitialStates(staged, writer);
    for (Path entry :
        listFiles(staged.getRoot()).stream()
            .sorted(Comparator.comparing(staged.getGenesisFile()::equals))
            .toList()) {
      Files.move(entry, outputDirectory.resolve(entry.getFileName()));
      DurableFiles.syncPath(outputDirectory);
    }
  }

  /** Also deletes the output directory, if it is new and nothing was written to it. */
  @Override
  public void close() throws IOException {
    try {
      deleteRecursively(path);
      if (createdOutputDirectory && listFiles(outputDirectory).isEmpty()) {
        Files.delete(outputDirectory);
      }
    } finally {
      closed.countDown();
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      } catch (IllegalStateException _) {
        // The hook is running, and returns now.
      }
    }
  }

  /** After a signal, the owner's next sync fails, so that it closes this directory. */
  private void interruptOwner(Thread owner) {
    owner.interrupt();
    try {
      boolean _ = closed.await(CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void deleteRecursively(Path entry) throws IOException {
    if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listFiles(entry)) {
        deleteRecursively(child);
      }
    }
    Files.delete(entry);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
