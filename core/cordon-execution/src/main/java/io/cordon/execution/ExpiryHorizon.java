package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ServiceVersion;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The time up to which a service's entries have expired: the log time minus the retention in force.
 * The state stores the highest horizon so far, so that a longer retention never revives a deleted
 * entry that is not purged yet.
 */
public final class ExpiryHorizon {
  /** No request has an empty id, so this is not the key of a deduplication entry. */
  static final KeyHash KEY = KeyHash.hashRequestKey(0, ByteString.EMPTY);

  private ExpiryHorizon() {}

  /** A service that rejects its settings retains everything. */
  public static OptionalLong findRetentionMs(Service service, ServiceVersion version) {
    Map<String, String> settings = new TreeMap<>();
    version
        .getSettingsList()
        .forEach(setting -> settings.put(setting.getName(), setting.getValue()));
    try {
      OptionalLong retentionMs = service.getRetentionMs(settings);
      return retentionMs.orElse(0) < 0 ? OptionalLong.of(0) : retentionMs;
    } catch (RuntimeException | Error e) {
      ServiceCall.rethrowLocalFailure(e);
      return OptionalLong.of(Long.MAX_VALUE);
    }
  }

  static long getMinHorizonMs(ExecutionConfig config) {
    return config.getMinHorizonMs() == 0 ? Long.MIN_VALUE : config.getMinHorizonMs();
  }

  /**
   * Stores the horizon of {@code config} in a state that will be read without that configuration.
   */
  public static ObjectState storeMinHorizon(ObjectState state, ExecutionConfig config) {
    BatchState batch = new BatchState(state, /* logTimeMs= */ Long.MIN_VALUE);
    if (decodeHorizonMs(batch.findEntry(KEY).entry()) >= getMinHorizonMs(config)) {
      return state;
    }
    batch.putEntry(KEY, encodeHorizon(config.getMinHorizonMs()));
    return batch.commitWrites();
  }

  static long decodeHorizonMs(Entry entry) {
    return entry.value().length == Long.BYTES
        ? BigEndian.readLong(entry.value(), 0)
        : Long.MIN_VALUE;
  }

  static Entry encodeHorizon(long horizonMs) {
    return new Entry(
        ByteBuffer.allocate(Long.BYTES).putLong(horizonMs).array(), Entry.NEVER_EXPIRES);
  }
}
