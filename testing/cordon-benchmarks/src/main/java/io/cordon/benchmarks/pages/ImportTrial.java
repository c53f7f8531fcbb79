package io.cordon.benchmarks.pages;

import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import io.cordon.execution.ChunkReader;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.PageStore;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StoredStates;
import io.cordon.manager.StateFile;
import io.cordon.pages.PageDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * Measures how a host loads a state file into its page store. The arguments are the directory of a
 * {@link CopyTrial}, whose first shard it exports unless the file exists, and an output directory.
 */
public final class ImportTrial {
  private static final long GROUP_CACHE_BYTES = 115 << 20;

  /** As in a replica. */
  private static final int CHUNKS_PER_SAVE = 24;

  private ImportTrial() {}

  public static void main(String[] arguments) throws IOException, InvalidMessageException {
    Path file = Path.of(arguments[0], "shard-0.state");
    PageStore source = openStore(Path.of(arguments[0], "pages"));
    ByteString root = source.listRoots().getLast();
    if (Files.notExists(file)) {
      StateFile.writeState(file, new StoredStates(source, new NodeCache(0)).openState(root));
    }
    StoredStates states = new StoredStates(openStore(Path.of(arguments[1])), new NodeCache(0));
    System.out.println("measuring");
    long startNs = System.nanoTime();
    long startCpuNs = readProcessCpuNs();
    long startThreadNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    StateImporter importer = new StateImporter(states, root, List.of());
    ChunkReader reader = StateFile.createReader(file);
    for (int index = 0; !importer.isComplete(); index++) {
      importer.addChunk(StateChunk.verifyChunk(root, index, reader.readNextChunk()));
      if (index % CHUNKS_PER_SAVE == CHUNKS_PER_SAVE - 1) {
        importer.saveProgress();
      }
    }
    ObjectState state = importer.commitState();
    double gigabytes = state.getByteCount() / 1e9;
    System.out.printf(
        Locale.ROOT,
        "cpu_s/gb=%.2f main_thread_s/gb=%.2f elapsed_s/gb=%.2f state_bytes=%d%n",
        (readProcessCpuNs() - startCpuNs) / 1e9 / gigabytes,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startThreadNs)
            / 1e9
            / gigabytes,
        (System.nanoTime() - startNs) / 1e9 / gigabytes,
        state.getByteCount());
    Runtime.getRuntime().halt(0);
  }

  private static PageStore openStore(Path directory) throws IOException {
    return new PageDirectory(new StateDirectories(directory), GROUP_CACHE_BYTES).openStore(0);
  }

  /** Includes the compilers, because a new host has compiled nothing yet. */
  private static long readProcessCpuNs() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
