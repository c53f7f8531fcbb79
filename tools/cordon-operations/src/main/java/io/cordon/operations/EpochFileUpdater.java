package io.cordon.operations;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves the epochs and client names that receipts need, next to the genesis file. */
public final class EpochFileUpdater {
  private static final long QUERY_TIMEOUT_MS = 30_000;

  /** A chain, and the attributes of a file that was found to contain it. */
  private record SavedChain(EpochChain chain, Map<String, Object> fileAttributes) {}

  private final CordonClient client;
  private final Path genesisFile;
  private final Consumer<String> warningOutput;
  private @Nullable SavedChain lastSaved;
  private boolean failing;

  public EpochFileUpdater(CordonClient client, Path genesisFile, Consumer<String> warningOutput) {
    this.client = client;
    this.genesisFile = genesisFile;
    this.warningOutput = warningOutput;
  }

  /**
   * Returns whether it wrote the file. A failure is only a warning, because the cluster keeps the
   * file's content.
   */
  public boolean updateFile(VerifiedState state) {
    try {
      boolean written = saveChain(fetchChain(state));
      failing = false;
      return written;
    } catch (IOException e) {
      if (!failing) {
        reportFailure(e);
      }
      failing = true;
      return false;
    }
  }

  /**
   * Returns whether it wrote the file, which it reads again whenever any process has replaced it.
   */
  boolean saveChain(EpochChain chain) throws IOException {
    Path file = genesisFile.resolveSibling(EpochFile.FILE_NAME);
    SavedChain current =
        new SavedChain(
            chain,
            Files.exists(file)
                ? Files.readAttributes(file, "fileKey,lastModifiedTime,size")
                : Map.of());
    if (current.equals(lastSaved)) {
      return false;
    }
    boolean written = EpochFile.mergeEpochs(chain, genesisFile);
    lastSaved = written ? null : current;
    return written;
  }

  public boolean isFailing() {
    return failing;
  }

  private EpochChain fetchChain(VerifiedState state) throws IOException {
    try {
      return client.fetchEpochChain(state, QUERY_TIMEOUT_MS);
    } catch (IOException e) {
      // Receipts verify without the client names.
      EpochFile.mergeEpochs(state.getChain(), genesisFile);
      throw e;
    }
  }

  public void reportFailure(IOException cause) {
    warningOutput.accept(
        "warning: cannot update %s (%s); receipts need it, so run 'cordon epochs' on a writable copy of the genesis file"
            .formatted(genesisFile.resolveSibling(EpochFile.FILE_NAME), cause));
  }
}
