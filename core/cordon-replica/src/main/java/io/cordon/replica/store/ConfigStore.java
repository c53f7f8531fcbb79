package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.StoredConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The execution configurations on one host's disk, by digest. They share the log storage with the
 * order entries, so the sync that precedes a header also covers its configuration.
 *
 * <p>The records form segments. Each holds the difference from the record before it, and the first
 * of a segment holds a whole configuration. Only whole segments are deleted.
 */
public final class ConfigStore {
  /**
   * The partition in {@link Table#REPLICA_STATE}. It has no sequence 0, which is a copy's record.
   */
  public static final long PARTITION = 0;

  static final int SEGMENT_RECORDS = 256;

  private record Location(long sequence, long version) {
    long getSegment() {
      return sequence / SEGMENT_RECORDS;
    }
  }

  private final Storage storage;
  private final Map<ByteString, Location> locations = new HashMap<>();
  private ExecutionConfig previous = ExecutionConfig.getDefaultInstance();
  private long nextSequence = SEGMENT_RECORDS;
  private boolean deletionDue;

  /** Indexes the stored configurations. The next one starts a segment. */
  public ConfigStore(Storage storage) {
    this.storage = storage;
    for (StorageKey key : storage.listKeys(Table.REPLICA_STATE)) {
      if (key.partition() == PARTITION) {
        StoredConfig stored = readRecord(key.sequence());
        Location location = new Location(key.sequence(), stored.getVersion());
        locations.put(stored.getDigest(), location);
        nextSequence = (location.getSegment() + 1) * SEGMENT_RECORDS;
      }
    }
  }

  public boolean hasConfig(ByteString digest) {
    return locations.containsKey(digest);
  }

  /** Returns the version of a stored configuration, or else 0. */
  public long getVersion(ByteString digest) {
    return locations.get(digest) instanceof Location location ? location.version() : 0;
  }

  /** Returns the digest of the stored configuration with the highest version. */
  public Optional<ByteString> findNewestDigest() {
    return locations.keySet().stream().max(Comparator.comparingLong(this::getVersion));
  }

  /** Stores {@code config} unless it is stored already. */
  public void addConfig(ByteString digest, ExecutionConfig config) {
    if (hasConfig(digest)) {
      return;
    }
    if (nextSequence % SEGMENT_RECORDS == 0) {
      previous = ExecutionConfig.getDefaultInstance();
      deletionDue = true;
    }
    StoredConfig stored =
        StoredConfig.newBuilder()
            .setDigest(digest)
            .setVersion(config.getVersion())
            .setDelta(ConfigDeltas.encodeDelta(previous, config))
            .build();
    storage.put(createKey(nextSequence), stored.toByteString());
    locations.put(digest, new Location(nextSequence++, config.getVersion()));
    previous = config;
  }

  /** Reads a stored configuration, and returns its decoder, which can run off the event loop. */
  public Supplier<ExecutionConfig> readConfig(ByteString digest) {
    Location location = Objects.requireNonNull(locations.get(digest), "stored configuration");
    List<ByteString> deltas = new ArrayList<>();
    for (long sequence = location.getSegment() * SEGMENT_RECORDS;
        sequence <= location.sequence();
        sequence++) {
      deltas.add(readRecord(sequence).getDelta());
    }
    return () -> ConfigDeltas.applyDeltas(deltas);
  }

  /**
   * Once for each new segment, deletes the segments that have none of {@code usedDigests}. The last
   * two stay, for the entries of future copies.
   */
  public void deleteUnusedSegments(Supplier<Stream<ByteString>> usedDigests) {
    if (!deletionDue) {
      return;
    }
    deletionDue = false;
    TreeSet<Long> segments = new TreeSet<>();
    locations.values().forEach(location -> segments.add(location.getSegment()));
    Set<Long> unusedSegments = segments.headSet(segments.last() - 1);
    usedDigests
        .get()
        .map(locations::get)
        .filter(Objects::nonNull)
        .forEach(location -> unusedSegments.remove(location.getSegment()));
    locations.values().removeIf(location -> unusedSegments.contains(location.getSegment()));
    for (long segment : unusedSegments) {
      long first = segment * SEGMENT_RECORDS;
      storage.deleteRange(Table.REPLICA_STATE, PARTITION, first, first + SEGMENT_RECORDS - 1);
    }
  }

  private StoredConfig readRecord(long sequence) {
    return Messages.parseTrusted(StoredConfig.parser(), storage.getExisting(createKey(sequence)));
  }

  private static StorageKey createKey(long sequence) {
    return new StorageKey(Table.REPLICA_STATE, PARTITION, sequence);
  }
}
