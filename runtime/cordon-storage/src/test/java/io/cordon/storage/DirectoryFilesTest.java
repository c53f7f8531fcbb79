package io.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryFilesTest {
  private static final int MAX_OPEN_FILES = 4;

  @TempDir private Path directory;

  @Test
  void concurrentReadersOfManyFilesKeepFewOpen() throws IOException {
    try (DirectoryFiles files = openFiles()) {
      for (int index = 0; index < 100; index++) {
        writeFile(files, "file" + index, index);
        files.syncFile("file" + index);
      }
      IntStream.range(0, 10_000).parallel().forEach(index -> assertContent(files, index % 100));
      IntStream.range(0, 100).forEach(index -> assertContent(files, index));
      assertThat(countDescriptors()).isEqualTo(MAX_OPEN_FILES);
    }
    assertThat(countDescriptors()).isZero();
  }

  @Test
  void aFileStaysOpenUntilItsWritesAreSynced() throws IOException {
    try (DirectoryFiles files = openFiles()) {
      for (int index = 0; index < 2 * MAX_OPEN_FILES; index++) {
        writeFile(files, "file" + index, index);
      }
      assertThat(countDescriptors()).isEqualTo(2 * MAX_OPEN_FILES);
    }
  }

  @Test
  void anAppendDoesNotRecreateADeletedFileWithAHole() throws IOException {
    try (DirectoryFiles files = openFiles()) {
      assertThatThrownBy(() -> files.writeBytes("file", 10, ByteBuffer.allocate(1)))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void readsFollowAReplacedFileAfterAListing() throws IOException {
    try (DirectoryFiles files = openFiles()) {
      writeFile(files, "file2", 1);
      Files.move(
          Files.write(directory.resolve("other"), new byte[] {2}),
          directory.resolve("file2"),
          StandardCopyOption.ATOMIC_MOVE);
      assertThat(files.listFiles()).containsOnlyKeys("file2");
      assertContent(files, 2);
    }
  }

  @Test
  void aLinkedFileCountsOnce() throws IOException {
    StateDirectories states = new StateDirectories(directory);
    try (StoreFiles source = states.openDirectory(1);
        StoreFiles target = states.openDirectory(2)) {
      source.writeBytes("file", 0, ByteBuffer.allocate(100));
      target.linkFile(source, "file");
    }
    assertThat(states.countFileBytes()).isEqualTo(100);
  }

  private DirectoryFiles openFiles() {
    return new DirectoryFiles(directory, new ChannelCache(MAX_OPEN_FILES));
  }

  private static void writeFile(DirectoryFiles files, String name, int value) throws IOException {
    files.writeBytes(name, 0, ByteBuffer.wrap(new byte[] {(byte) value}));
  }

  private static void assertContent(DirectoryFiles files, int index) {
    try {
      assertThat(files.readBytes("file" + index, 0, 1)).containsExactly(index);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private int countDescriptors() throws IOException {
    int count = 0;
    try (Stream<Path> links = Files.list(Path.of("/proc/self/fd"))) {
      for (Path link : links.toList()) {
        try {
          count += Files.readSymbolicLink(link).startsWith(directory.toRealPath()) ? 1 : 0;
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return count;
  }
}
