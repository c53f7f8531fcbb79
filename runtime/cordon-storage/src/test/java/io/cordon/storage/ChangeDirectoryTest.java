package io.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeDirectoryTest {
  @Test
  void theCapacityIsAQuarterOfTheFileSystemWhateverIsFree(@TempDir Path directory)
      throws IOException {
    assertThat(new ChangeDirectory(directory, 1).getCapacityBytes())
        .isEqualTo(Files.getFileStore(directory).getTotalSpace() / 4);
  }

  @Test
  void otherDataThatFillsTheDiskDoesNotReduceTheCapacity() throws IOException {
    for (long freeBytes : new long[] {900, 200, 0}) {
      assertThat(ChangeDirectory.computeCapacityBytes(new StubFileStore(freeBytes))).isEqualTo(250);
    }
  }

  private static final class StubFileStore extends FileStore {
    private final long freeBytes;

    StubFileStore(long freeBytes) {
      this.freeBytes = freeBytes;
    }

    @Override
    public long getTotalSpace() {
      return 1_000;
    }

    @Override
    public long getUsableSpace() {
      return freeBytes;
    }

    @Override
    public long getUnallocatedSpace() {
      return freeBytes;
    }

    @Override
    public String name() {
      return "test";
    }

    @Override
    public String type() {
      return "test";
    }

    @Override
    public boolean isReadOnly() {
      return false;
    }

    @Override
    public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
      return false;
    }

    @Override
    public boolean supportsFileAttributeView(String name) {
      return false;
    }

    @Override
    public <V extends FileStoreAttributeView> V getFileStoreAttributeView(Class<V> type) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object getAttribute(String attribute) {
      throw new UnsupportedOperationException();
    }
  }
}
