package io.cordon.evidence;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.StoredEvidence;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** One partition of the table EVIDENCE, with its claims indexed in memory, oldest first. */
final class EvidenceStore {
  static final long EXCLUSION_PARTITION = 0;
  static final long WRONG_ROOT_PARTITION = 1;
  static final long ACCUSATION_PARTITION = 2;

  private static final int FORMAT_VERSION = 1;

  /** Smaller evidence must not wait behind snapshots, and larger must not delay requests. */
  private static final int MAX_LOG_STORAGE_BYTES = 256 << 10;

  private record Location(Storage storage, StorageKey key, int byteCount) {}

  private final Environment environment;
  private final long partition;
  private final Map<Corroboration, Location> locations = new LinkedHashMap<>();
  private long nextSequence;

  EvidenceStore(Environment environment, long partition) {
    this.environment = environment;
    this.partition = partition;
  }

  void loadIndex() {
    NavigableMap<StorageKey, Storage> storages = new TreeMap<>();
    for (Storage storage : List.of(environment.getLogStorage(), environment.getSnapshotStorage())) {
      storage.listKeys(Table.EVIDENCE).stream()
          .filter(key -> key.partition() == partition)
          .forEach(key -> storages.put(key, storage));
    }
    storages.forEach(
        (key, storage) -> {
          ClaimedEvidence content = readContent(storage, key);
          // The two storages lose writes independently, so a crash can leave a claim twice.
          deleteEvidence(content.getClaim());
          locations.put(
              content.getClaim(), new Location(storage, key, content.getEvidence().size()));
          nextSequence = key.sequence() + 1;
        });
  }

  List<Corroboration> listClaims() {
    return List.copyOf(locations.keySet());
  }

  boolean hasClaim(Corroboration claim) {
    return locations.containsKey(claim);
  }

  long getByteCount() {
    return locations.values().stream().mapToLong(Location::byteCount).sum();
  }

  Storage selectStorage(ClaimedEvidence content) {
    return content.getEvidence().size() <= MAX_LOG_STORAGE_BYTES
        ? environment.getLogStorage()
        : environment.getSnapshotStorage();
  }

  /** Writes {@code content} unless its claim is stored. The caller syncs its storage. */
  void putEvidence(ClaimedEvidence content) {
    if (!hasClaim(content.getClaim())) {
      Storage storage = selectStorage(content);
      StorageKey key = new StorageKey(Table.EVIDENCE, partition, nextSequence++);
      storage.put(
          key,
          StoredEvidence.newBuilder()
              .setFormatVersion(FORMAT_VERSION)
              .setContent(content)
              .build()
              .toByteString());
      locations.put(content.getClaim(), new Location(storage, key, content.getEvidence().size()));
    }
  }

  /** The claim must be stored. */
  ClaimedEvidence readEvidence(Corroboration claim) {
    Location location = Objects.requireNonNull(locations.get(claim));
    return readContent(location.storage(), location.key());
  }

  void deleteEvidence(Corroboration claim) {
    Location location = locations.remove(claim);
    if (location != null) {
      location.storage().delete(location.key());
    }
  }

  private static ClaimedEvidence readContent(Storage storage, StorageKey key) {
    StoredEvidence stored =
        Messages.parseTrusted(StoredEvidence.parser(), storage.getExisting(key));
    checkInvariant(
        stored.getFormatVersion() == FORMAT_VERSION,
        "stored evidence has format_version %d, expected %d",
        stored.getFormatVersion(),
        FORMAT_VERSION);
    return stored.getContent();
  }
}
