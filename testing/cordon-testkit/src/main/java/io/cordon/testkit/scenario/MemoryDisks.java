package io.cordon.testkit.scenario;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Puts a data directory on a tmpfs of its own, so that writes to it can fail with ENOSPC. */
final class MemoryDisks {
  /** Exceeds what a manager writes between the measurement of its usage and the remount. */
  private static final long SLACK_BYTES = 8 << 20;

  private static final String FILLER_FILE = "filler";

  private MemoryDisks() {}

  /** Keeps the directory's content. It refuses to run outside the scenario's own namespace. */
  static void mountDisk(Path directory, long diskBytes) throws IOException, InterruptedException {
    if (!NetworkNamespace.isPrivate()) {
      throw new IOException(
          "fill_disk needs the private namespace that the scenario command creates");
    }
    Path original = Files.move(directory, directory.resolveSibling("data.original"));
    Files.createDirectory(directory);
    runMount("mode=700,size=" + diskBytes, directory);
    DataDirectories.copyTree(original, directory);
    DataDirectories.deleteTree(original);
  }

  static void unmountDisk(Path directory) throws IOException, InterruptedException {
    SystemCommands.runCommand(
        List.of(SystemCommands.findProgram("umount", "mount"), directory.toString()), "");
  }

  static void fillDisk(Path directory) throws IOException, InterruptedException {
    FileStore store = Files.getFileStore(directory);
    runMount(
        "remount,size=" + (store.getTotalSpace() - store.getUnallocatedSpace() + SLACK_BYTES),
        directory);
    try (OutputStream filler = Files.newOutputStream(directory.resolve(FILLER_FILE))) {
      filler.write(new byte[(int) (2 * SLACK_BYTES)]);
    } catch (IOException e) {
      if (store.getUsableSpace() > 0) {
        throw e;
      }
    }
  }

  static void freeDisk(Path directory, long diskBytes) throws IOException, InterruptedException {
    runMount("remount,size=" + diskBytes, directory);
    Files.deleteIfExists(directory.resolve(FILLER_FILE));
  }

  private static void runMount(String options, Path directory)
      throws IOException, InterruptedException {
    SystemCommands.runCommand(
        List.of(
            SystemCommands.findProgram("mount", "mount"),
            "-t",
            "tmpfs",
            "-o",
            options,
            "tmpfs",
            directory.toString()),
        "");
  }
}
