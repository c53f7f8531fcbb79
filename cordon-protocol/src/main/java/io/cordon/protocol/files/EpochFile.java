package io.cordon.protocol.files;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.StoredEpochs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The optional {@code epochs.json} next to a genesis file. Connections are pinned to host keys, so
 * without it nobody could reach a cluster whose genesis standbys are all replaced. It is also the
 * proof of membership and of client names that all receipts share. It is verified from the genesis
 * file, so it can come from anywhere.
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
    return Files.exists(file) ? readEpochs(cluster, file) : cluster;
  }

  /** Returns {@code cluster} with the verified epochs of {@code file}. */
  public static ClusterIdentity readEpochs(ClusterIdentity cluster, Path file)
      throws InvalidFileException {
    StoredEpochs stored =
        JsonFiles.readMessage(file, MAX_FILE_BYTES, StoredEpochs.newBuilder()).build();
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
      throw new InvalidFileException(file, "is damaged or of another cluster: " + e.getMessage());
    }
  }

  public static void writeEpochs(EpochChain chain, Path genesisFile) throws IOException {
    JsonFiles.writeMessage(genesisFile.resolveSibling(FILE_NAME), encodeEpochs(chain), "rw-r--r--");
  }

  /**
   * Adds to the file the epochs and client names of {@code chain} that it lacks, and keeps newer
   * ones. Returns whether it wrote the file.
   */
  public static boolean mergeEpochs(EpochChain chain, Path genesisFile) throws IOException {
    Path file = genesisFile.resolveSibling(FILE_NAME);
    StoredEpochs stored;
    try {
      stored = JsonFiles.readMessage(file, MAX_FILE_BYTES, StoredEpochs.newBuilder()).build();
    } catch (InvalidFileException _) {
      stored = StoredEpochs.getDefaultInstance();
    }
    boolean hasNewEpochs = chain.getChanges().size() > stored.getDeltasCount();
    // No client is ever removed or renamed, so the longer list is the newer one.
    boolean hasNewNames =
        chain.getClientNames().getNames().getClientsCount()
            > stored.getClientNames().getNames().getClientsCount();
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
    Membership previous = chain.getPrefix(0).getRoster().getMembership();
    for (EpochChange change : chain.getChanges()) {
      Membership next = change.getMembership();
      List<Integer> domains = listChangedIndexes(previous.getDomainsList(), next.getDomainsList());
      List<Integer> hosts = listChangedIndexes(previous.getHostsList(), next.getHostsList());
      stored
          .addDeltasBuilder()
          .setCertificate(change.getCertificate())
          .addAllDomainIndexes(domains)
          .addAllHostIndexes(hosts)
          .setMembership(
              next.toBuilder()
                  .clearDomains()
                  .clearHosts()
                  .addAllDomains(domains.stream().map(next::getDomains).toList())
                  .addAllHosts(hosts.stream().map(next::getHosts).toList()));
      previous = next;
    }
    if (chain.getClientNames().hasCertificate()) {
      stored.setClientNames(chain.getClientNames());
    }
    return stored.build();
  }

  /** A removed domain or host keeps its index, so {@code next} is never the shorter list. */
  private static <T> List<Integer> listChangedIndexes(List<T> previous, List<T> next) {
    return IntStream.range(0, next.size())
        .filter(index -> index >= previous.size() || !previous.get(index).equals(next.get(index)))
        .boxed()
        .toList();
  }

  private static List<EpochChange> expandDeltas(Membership genesis, List<EpochDelta> deltas)
      throws InvalidMessageException {
    List<EpochChange> changes = new ArrayList<>();
    Membership current = genesis;
    for (EpochDelta delta : deltas) {
      Membership partial = delta.getMembership();
      List<Domain> domains =
          replaceElements(
              current.getDomainsList(), delta.getDomainIndexesList(), partial.getDomainsList());
      List<Host> hosts =
          replaceElements(
              current.getHostsList(), delta.getHostIndexesList(), partial.getHostsList());
      current =
          partial.toBuilder()
              .clearDomains()
              .clearHosts()
              .addAllDomains(domains)
              .addAllHosts(hosts)
              .build();
      changes.add(
          EpochChange.newBuilder()
              .setCertificate(delta.getCertificate())
              .setMembership(current)
              .build());
    }
    return changes;
  }

  private static <T> List<T> replaceElements(
      List<T> previous, List<Integer> indexes, List<T> elements) throws InvalidMessageException {
    if (indexes.size() != elements.size()) {
      throw new InvalidMessageException(
          "delta has %d indexes for %d elements", indexes.size(), elements.size());
    }
    List<T> next = new ArrayList<>(previous);
    for (int i = 0; i < indexes.size(); i++) {
      int index = indexes.get(i);
      if (index < 0 || index > next.size()) {
        throw new InvalidMessageException(
            "delta has index %d, expected 0 to %d", index, next.size());
      } else if (index == next.size()) {
        next.add(elements.get(i));
      } else {
        next.set(index, elements.get(i));
      }
    }
    return next;
  }
}
