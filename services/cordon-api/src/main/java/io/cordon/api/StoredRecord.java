package io.cordon.api;

import java.util.List;

/**
 * The entries in which a service stores one record. The arrays are shared, not copied.
 *
 * @param routingKey selects the object, through {@link ObjectRouter}
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredRecord(byte[] routingKey, List<Entry> entries) {
  /** The arguments of {@link ServiceContext#put(byte[], byte[], long)}. */
  public record Entry(byte[] key, byte[] value, long expiresAtMs) {}
}
