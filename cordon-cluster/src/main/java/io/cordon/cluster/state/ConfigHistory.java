package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ExecutionConfig;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The execution configuration in force, and the earlier ones that a replay may need. */
public final class ConfigHistory {
  /** Kept whether or not a listed checkpoint needs them, for replicas that restart from disk. */
  private static final int MIN_RETAINED_VERSIONS = 8;

  private record Version(ExecutionConfig config, ByteString digest) {}

  private final TreeMap<Long, Version> versions = new TreeMap<>();

  ConfigHistory(List<ExecutionConfig> configs) {
    configs.forEach(this::addConfig);
  }

  public void addConfig(ExecutionConfig config) {
    versions.put(config.getVersion(), new Version(config, MessageDigests.hashConfig(config)));
  }

  public ExecutionConfig getCurrent() {
    return versions.lastEntry().getValue().config();
  }

  public ByteString getDigest(long version) {
    return Objects.requireNonNull(versions.get(version), "configuration version").digest();
  }

  public List<ExecutionConfig> getConfigs() {
    return versions.values().stream().map(Version::config).toList();
  }

  /** Discards old versions other than {@code neededVersions}. */
  public void retainVersions(Set<Long> neededVersions) {
    versions
        .headMap(versions.lastKey() - MIN_RETAINED_VERSIONS, true)
        .keySet()
        .retainAll(neededVersions);
  }
}
