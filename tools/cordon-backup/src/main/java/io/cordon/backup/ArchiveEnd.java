package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.backup.proto.ArchiveManifest;
import io.cordon.client.changefeed.CertifiedHead;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an archive's manifest proves.
 *
 * @param heads the certified end of each requested object's chain
 */
record ArchiveEnd(long segmentCount, CertifiedSnapshot snapshot, Map<Integer, Head> heads) {
  /** The chain has every change up to {@code height}. */
  record Head(CertifiedHead certified, long height) {}

  static ArchiveEnd verifyManifest(
      ArchiveFiles files, List<Integer> objects, boolean allowsOldCertificates) throws IOException {
    return verifyFile(files, files.getManifestFile(), objects, allowsOldCertificates);
  }

  /**
   * Returns the first copy of this manifest that is complete up to {@code untilMs}, or else this. A
   * restore that ends there needs no later segment, so those can be damaged.
   */
  ArchiveEnd findEarliestEnd(ArchiveFiles files, long untilMs, boolean allowsOldCertificates)
      throws IOException {
    List<Path> copies = new ArrayList<>(files.listManifestCopies());
    ArchiveEnd earliest = this;
    int low = 0;
    int high = copies.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      ArchiveEnd copy;
      try {
        copy =
            verifyFile(
                files, copies.get(middle), List.copyOf(heads.keySet()), allowsOldCertificates);
      } catch (InvalidFileException _) {
        copies.remove(middle);
        high--;
        continue;
      }
      if (copy.getCompleteUntilMs() < untilMs) {
        low = middle + 1;
      } else {
        earliest = copy.segmentCount < earliest.segmentCount ? copy : earliest;
        high = middle;
      }
    }
    return earliest;
  }

  private static ArchiveEnd verifyFile(
      ArchiveFiles files, Path file, List<Integer> objects, boolean allowsOldCertificates)
      throws IOException {
    ArchiveManifest manifest = files.readManifest(file);
    CertifiedSnapshot snapshot =
        new ProofDecoder(files.cluster())
            .decodeFile(file, manifest.getStateProof(), allowsOldCertificates);
    Map<Integer, VerifiableRecord> records = mapHeads(manifest.getHeadsList());
    Map<Integer, Head> heads = new TreeMap<>();
    try {
      // Later epochs would refuse the receipts for the same reason as the old certificate.
      ClusterIdentity known =
          allowsOldCertificates
              ? new ClusterIdentity(files.cluster().getGenesis(), Ed25519.INSTANCE)
              : files.cluster();
      ClusterIdentity cluster =
          known.withKnownEpochs(
              new EpochChain(known)
                  .applyDeltas(snapshot.proof().getEpochDeltasList())
                  .extendChain(snapshot.proof().getEpochsList())
                  .getChanges());
      for (int object : objects) {
        if (!(records.get(object) instanceof VerifiableRecord record)) {
          throw new InvalidFileException(
              file, "is incomplete: 'cordon archive' has not caught up with object " + object);
        }
        // A head precedes the changes of its request's own batch.
        heads.put(
            object,
            new Head(
                CertifiedHead.verifyRecord(cluster, record),
                record.getReceipt().getReceipt().getResult().getHeight() - 1));
      }
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(file, "has an invalid receipt: " + e.getMessage());
    }
    return new ArchiveEnd(manifest.getSegmentCount(), snapshot, heads);
  }

  static Map<Integer, VerifiableRecord> mapHeads(List<VerifiableRecord> records) {
    Map<Integer, VerifiableRecord> recordsByObject = new TreeMap<>();
    records.forEach(
        record ->
            recordsByObject.put(record.getReceipt().getRequest().getRequest().getObject(), record));
    return recordsByObject;
  }

  Head getHead(int object) {
    return requireNonNull(heads.get(object));
  }

  long getCompleteUntilMs() {
    return heads.values().stream()
        .mapToLong(head -> head.certified().cursor().watermarkMs())
        .min()
        .orElseThrow();
  }
}
