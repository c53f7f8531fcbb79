package io.cordon.storage;

import static io.cordon.storage.TestLoop.createKey;
import static io.cordon.storage.TestLoop.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.runtime.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DetachedStoreTest {
  private static final String FIRST_SEGMENT = "data/stores/log/0000000000000001.log";

  private enum Fault {
    DELETE,
    RENAME,
    REPLACE_WITH_COPY,
    RETARGET_LINK
  }

  private final TestLoop loop = new TestLoop();
  @TempDir private Path root;
  private DataDirectory data;
  private Storage log;

  @BeforeEach
  void openStores() throws Exception {
    Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("data")));
    data = DataDirectory.lockDirectory(root.resolve("link"));
    log = data.openStores("host 0", loop, loop).log();
    writeAndSync(0, 100);
  }

  @AfterEach
  void closeStores() throws IOException {
    data.close();
  }

  @ParameterizedTest
  @EnumSource
  void noWriteIsReportedDurableAfterTheFault(Fault fault) throws IOException {
    injectFault(fault);
    assertThatThrownBy(() -> writeAndSync(1, 100)).isInstanceOf(DetachedStoreException.class);
  }

  @ParameterizedTest
  @EnumSource
  void aSyncWithoutNewWritesDoesNotCompleteAfterTheFault(Fault fault) throws IOException {
    injectFault(fault);
    assertThatThrownBy(() -> loop.syncStorage(log)).isInstanceOf(DetachedStoreException.class);
  }

  @Test
  void noWriteIsReportedDurableAfterAnOlderCopyOverwritesTheSegment() throws Exception {
    byte[] olderCopy = Files.readAllBytes(root.resolve(FIRST_SEGMENT));
    writeAndSync(1, 100);
    Files.write(root.resolve(FIRST_SEGMENT), olderCopy);

    assertThatThrownBy(() -> writeAndSync(2, 100))
        .isInstanceOf(DetachedStoreException.class)
        .hasMessageContaining("overwritten");
  }

  @Test
  void anIdleStoreDetectsTheDeletionOfACompleteSegment() throws Exception {
    Path firstSegment = root.resolve(FIRST_SEGMENT);
    Path thirdSegment = firstSegment.resolveSibling("0000000000000003.log");
    for (int sequence = 1; Files.notExists(thirdSegment); sequence++) {
      writeAndSync(sequence, 512 << 10);
    }
    Files.delete(firstSegment);

    assertThatThrownBy(() -> loop.runUntil(() -> false))
        .isInstanceOf(DetachedStoreException.class)
        .hasMessageContaining("0000000000000001.log: was deleted");
  }

  @Test
  void aFileKeyEqualsTheAttributesThatTheJdkReads() throws IOException {
    Path file = root.resolve(FIRST_SEGMENT);
    assertThat(FileKey.readKey(file))
        .isEqualTo(
            new FileKey(
                (long) Files.getAttribute(file, "unix:dev"),
                (long) Files.getAttribute(file, "unix:ino")));
  }

  private void writeAndSync(long sequence, int byteCount) throws InterruptedException {
    log.put(createKey(sequence), createValue(sequence, byteCount));
    loop.syncStorage(log);
  }

  private void injectFault(Fault fault) throws IOException {
    Path directory = root.resolve("data");
    Path otherDirectory = root.resolve("other");
    switch (fault) {
      case DELETE -> {
        for (Path path : listTree(directory).reversed()) {
          Files.delete(path);
        }
      }
      case RENAME -> Files.move(directory, otherDirectory);
      case REPLACE_WITH_COPY -> copyTree(Files.move(directory, otherDirectory), directory);
      case RETARGET_LINK -> {
        copyTree(directory, otherDirectory);
        Files.delete(root.resolve("link"));
        Files.createSymbolicLink(root.resolve("link"), otherDirectory);
      }
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
