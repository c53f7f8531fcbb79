package io.cordon.protocol.files;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.EpochDeltas;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.StoredEpochs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The optional {@code epochs.json} next to a genesis file. Connections are pinned to host keys, so
 * without it nobody could reach a cluster whose genesis standbys are all replaced. It is also the
 * proof of membership and of client names that all receipts share. It is verified from the genesis
 * file, but its last epoch is part of the trust anchor: the keys of an ended epoch can certify a
 * fork.
 */
public final class EpochFile {
  public static final String FILE_NAME = "epochs.json";
  private static final int FORMAT_VERSION = 2;
  private static final long MAX_FILE_BYTES = 256L << 20;

  private EpochFile() {}

  /** Returns {@code cluster} with the epochs next to {@code genesisFile}, if there are any. */
  public static ClusterIdentity loadEpochs(ClusterIdentity cluster, Path genesisFile)
      throws InvalidFileException {
    Path file = genesisFile.resolveSibling(FILE_NAME);
    return FileChecks.isPresent(file) ? readEpochs(cluster, file) : cluster;
  }

  /** Returns {@code cluster} with the verified epochs of {@code file}. */
  public static ClusterIdentity readEpochs(ClusterIdentity cluster, Path file)
      throws InvalidFileException {
    return verifyEpochs(cluster, file, parseFile(file));
  }

  public static StoredEpochs parseFile(Path file) throws InvalidFileException {
    return JsonFiles.readMessage(file, MAX_FILE_BYTES, StoredEpochs.newBuilder()).build();
  }

  /** As {@link #readEpochs}, where {@code stored} is the result of {@link #parseFile}. */
  public static ClusterIdentity verifyEpochs(
      ClusterIdentity cluster, Path file, StoredEpochs stored) throws InvalidFileException {
    try {
      ClusterIdentity extended =
          cluster.withKnownEpochs(
              switch (stored.getFormatVersion()) {
                case 1 -> stored.getEpochsList();
                case FORMAT_VERSION ->
                    expandDeltas(cluster.getGenesis().getMembership(), stored.getDeltasList());
                default ->
                    throw new InvalidMessageException(
                        "format_version is %d, expected 1 or %d",
                        stored.getFormatVersion(), FORMAT_VERSION);
              });
      return stored.hasClientNames() ? extended.withClientNames(stored.getClientNames()) : extended;
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(
          file,
          "is damaged or of another cluster: "
              + e.getMessage()
              + ". If the genesis file was replaced with a restored cluster's, move this file aside with the old genesis file");
    }
  }

  public static void writeEpochs(EpochChain chain, Path genesisFile) throws IOException {
    JsonFiles.writeMessage(genesisFile.resolveSibling(FILE_NAME), encodeEpochs(chain), "rw-r--r--");
  }

  /**
   * Adds to the file the epochs and client names of {@code chain} that it lacks, and keeps newer
   * ones. Returns whether it wrote the file.
   *
   * @throws InvalidFileException if the file and {@code chain} end an epoch differently
   */
  public static synchronized boolean mergeEpochs(EpochChain chain, Path genesisFile)
      throws IOException {
    Path file = genesisFile.resolveSibling(FILE_NAME);
    StoredEpochs stored;
    try {
      stored = parseFile(file);
    } catch (InvalidFileException e) {
      if (e.isIoError()) {
        throw e;
      }
      stored = StoredEpochs.getDefaultInstance();
    }
    try {
      chain.verifyCommonPrefix(stored.getDeltasList());
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(
          file, "conflicts with the cluster's epochs: " + e.getMessage());
    }
    boolean hasNewEpochs = chain.getChanges().size() > stored.getDeltasCount();
    // No client is ever removed or renamed, so the longer list is the newer one.
    int storedNameCount =
        chain.isForgeable(stored.getClientNames().getCertificate().getStatement())
            ? 0
            : stored.getClientNames().getNames().getClientsCount();
    boolean hasNewNames = chain.getClientNames().getNames().getClientsCount() > storedNameCount;
    if (!hasNewEpochs && !hasNewNames) {
      return false;
    }
    StoredEpochs.Builder merged = encodeEpochs(chain).toBuilder();
    if (!hasNewEpochs) {
      merged.clearDeltas().addAllDeltas(stored.getDeltasList());
    } else if (!hasNewNames && stored.hasClientNames()) {
      merged.setClientNames(stored.getClientNames());
    }
    JsonFiles.writeMessage(file, merged.build(), "rw-r--r--");
    return true;
  }

  public static StoredEpochs encodeEpochs(EpochChain chain) {
    StoredEpochs.Builder stored = StoredEpochs.newBuilder().setFormatVersion(FORMAT_VERSION);
    stored.addAllDeltas(chain.getDeltasAfter(0));
    if (chain.getClientNames().hasCertificate()) {
      stored.setClientNames(chain.getClientNames());
    }
    return stored.build();
  }

  private static List<EpochChange> expandDeltas(Membership genesis, List<EpochDelta> deltas)
      throws InvalidMessageException {
    List<EpochChange> changes = new ArrayList<>();
    Membership current = genesis;
    for (EpochDelta delta : deltas) {
      changes.add(EpochDeltas.expandDelta(current, delta));
      current = changes.getLast().getMembership();
    }
    return changes;
  }
}
