package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.runtime.Channel;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The execution configuration in force, and the digests of the earlier ones that retained entries
 * name. The content of an earlier one only saves a host that lacks it a request to a standby, which
 * rebuilds it from the management history.
 */
public final class ConfigHistory {
  /** Kept whether or not a listed checkpoint needs them, for hosts that have missed the changes. */
  private static final int MIN_RETAINED_VERSIONS = 8;

  /** Two configurations of 9,000 enrolled clients. Every snapshot encodes and hashes them. */
  private static final int MAX_EARLIER_CONFIG_BYTES = 1 << 20;

  /** Leaves room for the other fields of a feed page. */
  private static final int MAX_UPDATE_BYTES = Channel.FEED.getMaxMessageBytes() - 1024;

  private final TreeMap<Long, ByteString> digests = new TreeMap<>();
  private final TreeMap<Long, ExecutionConfig> configs = new TreeMap<>();

  ConfigHistory(StateRecord record) {
    record.getConfigDigestsList().forEach(item -> digests.put(item.getVersion(), item.getDigest()));
    record.getConfigsList().forEach(this::addConfig);
  }

  void addToRecord(StateRecord.Builder record) {
    record.addAllConfigs(configs.values());
    digests
        .headMap(configs.firstKey())
        .forEach(
            (version, digest) ->
                record.addConfigDigestsBuilder().setVersion(version).setDigest(digest));
  }

  public void addConfig(ExecutionConfig config) {
    digests.put(config.getVersion(), MessageDigests.hashConfig(config));
    configs.put(config.getVersion(), config);
  }

  public ExecutionConfig getCurrent() {
    return configs.lastEntry().getValue();
  }

  /** Returns whether a release up to 0.4.0 can have activated the current service's jar. */
  public boolean hasOlderJar() {
    return isOlderJar(getCurrent().getService());
  }

  public static boolean isOlderJar(ServiceVersion service) {
    return !service.getJarDigest().isEmpty() && service.getContainmentVersion() < 3;
  }

  public ByteString getDigest(long version) {
    return Objects.requireNonNull(digests.get(version), "configuration version");
  }

  /** Adds the configurations to a full update: all of them if it then fits in a frame. */
  public void addToUpdate(ClusterUpdate.Builder update) {
    if (update.addAllConfigs(configs.values()).build().getSerializedSize() > MAX_UPDATE_BYTES) {
      update.clearConfigs().addConfigs(getCurrent());
    }
  }

  /** Discards old versions other than {@code neededVersions}. */
  public void retainVersions(Set<Long> neededVersions) {
    digests
        .headMap(digests.lastKey() - MIN_RETAINED_VERSIONS, true)
        .keySet()
        .retainAll(neededVersions);
    configs.keySet().retainAll(digests.keySet());
  }

  /** Keeps only the digests of the oldest versions, until the others are within their limit. */
  public void discardExcessContent() {
    long byteCount =
        configs.headMap(configs.lastKey()).values().stream()
            .mapToLong(ExecutionConfig::getSerializedSize)
            .sum();
    while (byteCount > MAX_EARLIER_CONFIG_BYTES) {
      byteCount -= configs.pollFirstEntry().getValue().getSerializedSize();
    }
  }
}
