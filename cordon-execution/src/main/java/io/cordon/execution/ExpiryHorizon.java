package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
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

  static long decodeHorizonMs(Entry entry) {
    return entry.value().length == Long.BYTES
        ? BigEndian.readLong(entry.value(), 0)
        : Long.MIN_VALUE;
  }

  static Entry encodeHorizon(long horizonMs) {
    return new Entry(
        ByteBuffer.allocate(Long.BYTES).putLong(horizonMs).array(), Entry.NEVER_EXPIRES);
  }

  /** Returns {@code state} with the expiry of every service entry moved by {@code offsetMs}. */
  public static ObjectState shiftExpiries(ObjectState state, long offsetMs) {
    return offsetMs == 0
        ? state
        : new ObjectState(shiftNode(state.rootNode, offsetMs), state.reader);
  }

  private static TrieNode shiftNode(TrieNode node, long offsetMs) {
    if (node instanceof Branch branch) {
      return new Branch(shiftNode(branch.left, offsetMs), shiftNode(branch.right, offsetMs));
    }
    byte[] bytes = ((Page) node).bytes.clone();
    for (int offset = 0; offset < bytes.length; offset = Page.getEntryEnd(bytes, offset)) {
      long expiresAtMs = Page.getExpiryMs(bytes, offset);
      if (KeyHash.isServiceKey(bytes, offset) && expiresAtMs != Entry.NEVER_EXPIRES) {
        ByteBuffer.wrap(bytes).putLong(offset + KeyHash.BYTES, expiresAtMs + offsetMs);
      }
    }
    return Page.wrapEntries(bytes);
  }
}
