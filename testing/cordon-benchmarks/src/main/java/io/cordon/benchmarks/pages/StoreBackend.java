package io.cordon.benchmarks.pages;

import io.cordon.execution.PageStore;
import io.cordon.pages.PageDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** The stores of one host. */
interface StoreBackend extends Closeable {
  PageStore openStore(int id) throws IOException;

  boolean runCompactionStep() throws IOException;

  static StoreBackend openBackend(String name, Path directory, long cacheBytes) throws IOException {
    if (!name.equals("files")) {
      return new RocksBackend(directory, cacheBytes, name.equals("blobs"));
    }
    PageDirectory pages = new PageDirectory(directory, cacheBytes);
    return new StoreBackend() {
      @Override
      public PageStore openStore(int id) throws IOException {
        return pages.openStore(id);
      }

      @Override
      public boolean runCompactionStep() throws IOException {
        return pages.runCompactionStep();
      }

      @Override
      public void close() throws IOException {
        pages.close();
      }
    };
  }
}
