package io.cordon.storage;

import static io.cordon.storage.TestLoop.createKey;
import static io.cordon.storage.TestLoop.createValue;
import static io.cordon.storage.TestLoop.flipBit;
import static io.cordon.storage.TestLoop.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.Storage.Origin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final ByteString VALUE = createValue(1, 100);

  @TempDir private Path directory;

  @Test
  void provisionedDirectoryReportsFirstStartOnlyOnce() throws IOException {
    DataDirectory.provisionDirectory(directory);
    startAndWrite(Origin.FIRST_START);
    startAndWrite(Origin.EXISTING);
    Files.move(directory.resolve("stores"), directory.resolve("elsewhere"));
    startAndWrite(Origin.LOST);
  }

  @Test
  void emptyDirectoryReportsLostAndThenExisting() throws IOException {
    startAndWrite(Origin.LOST);
    startAndWrite(Origin.EXISTING);
  }

  @Test
  void anInterruptedStartReportsTheLossAgain() throws IOException {
    TestLoop loop = new TestLoop();
    try (DataDirectory data = DataDirectory.lockDirectory(directory)) {
      data.openStores("host 0", loop, loop);
    }
    startAndWrite(Origin.LOST);
    startAndWrite(Origin.EXISTING);
  }

  @Test
  void lockingWithoutOpeningKeepsFirstStart() throws IOException {
    DataDirectory.provisionDirectory(directory);
    DataDirectory.lockDirectory(directory).close();
    startAndWrite(Origin.FIRST_START);
  }

  @Test
  void usedDirectoryCannotBeProvisioned() throws IOException {
    startAndWrite(Origin.LOST);
    assertThatThrownBy(() -> DataDirectory.provisionDirectory(directory))
        .hasMessageContaining("is not empty");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "snapshots"})
  void damageInOneStoreMovesBothAside(String store) throws IOException {
    startAndWrite(Origin.LOST);
    flipBit(getFirstSegment(store), 100);
    byte[] damagedBytes = Files.readAllBytes(getFirstSegment(store));

    startAndWrite(Origin.LOST);
    Path movedStores = listFiles(directory).getFirst();
    assertThat(movedStores.getFileName().toString()).startsWith("damaged-");
    assertThat(listFiles(movedStores)).hasSize(2);
    assertThat(listFiles(movedStores.resolve(store)).getFirst()).hasBinaryContent(damagedBytes);
    startAndWrite(Origin.EXISTING);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void otherFormatIsRefusedAndLeftInPlace(int version) throws IOException {
    startAndWrite(Origin.LOST);
    try (DiskFile file = new ChannelFile(getFirstSegment("log"))) {
      ByteBuffer header = file.readBytes(0, Segment.HEADER_BYTES).putInt(Long.BYTES, version);
      file.writeBytes(0, Checksums.appendChecksum(header.position(Segment.HEADER_BYTES - 4)));
    }
    byte[] segmentBytes = Files.readAllBytes(getFirstSegment("log"));
    assertThatThrownBy(() -> startAndWrite(Origin.EXISTING))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContainingAll(
            "format version " + version + ", expected 3",
            "cordon backup",
            "cordon restore cluster");
    assertThat(getFirstSegment("log")).hasBinaryContent(segmentBytes);
    assertThat(listFiles(directory))
        .containsExactly(directory.resolve("lock"), directory.resolve("stores"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stores", "stores/log", "stores/snapshots"})
  void storeOfAnotherOwnerIsRefusedAndStaysUsable(String path, @TempDir Path foreign)
      throws IOException {
    startAndWrite(Origin.LOST);
    startAndWrite(foreign, "host 1", Origin.LOST);
    Files.move(directory.resolve(path), directory.resolve("replaced"));
    Files.move(foreign.resolve(path), directory.resolve(path));

    assertThatThrownBy(() -> startAndWrite(Origin.EXISTING))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining("holds the data of host 1, but this is host 0");
    Files.move(directory.resolve(path), foreign.resolve(path));
    startAndWrite(foreign, "host 1", Origin.EXISTING);
  }

  @Test
  void secondManagerIsRefusedUntilTheFirstCloses() throws IOException {
    try (var _ = DataDirectory.lockDirectory(directory)) {
      assertThatThrownBy(() -> DataDirectory.lockDirectory(directory))
          .hasMessageContaining("in use by another manager");
    }
    startAndWrite(Origin.LOST);
  }

  private Path getFirstSegment(String store) {
    return listFiles(directory.resolve("stores").resolve(store)).getFirst();
  }

  private void startAndWrite(Origin expectedOrigin) throws IOException {
    startAndWrite(directory, "host 0", expectedOrigin);
  }

  private static void startAndWrite(Path directory, String owner, Origin expectedOrigin)
      throws IOException {
    TestLoop loop = new TestLoop();
    try (DataDirectory data = DataDirectory.lockDirectory(directory)) {
      DataDirectory.Stores stores = data.openStores(owner, loop, loop);
      for (Storage storage : List.of(stores.log(), stores.snapshots())) {
        assertThat(storage.getOrigin()).isEqualTo(expectedOrigin);
        assertThat(storage.get(createKey(0)))
            .isEqualTo(expectedOrigin == Origin.EXISTING ? VALUE : null);
        storage.put(createKey(0), VALUE);
      }
      data.acknowledgeLoss();
      loop.syncStorage(stores.log());
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
