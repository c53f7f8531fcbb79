package io.cordon.benchmarks.pages;

import io.cordon.api.ServiceContext;
import io.cordon.execution.StateBuilder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Collects the entries of one prescription, without a trie. */
final class PreloadContext implements ServiceContext {
  private final Map<ByteBuffer, byte[]> valuesByKey = new HashMap<>();
  private long expiryMs;
  int callerId;

  void addEntries(StateBuilder builder) {
    valuesByKey.forEach((key, value) -> builder.put(key.array(), value, expiryMs));
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    return Optional.ofNullable(valuesByKey.get(ByteBuffer.wrap(key)));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(key, value, Long.MAX_VALUE);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    valuesByKey.put(ByteBuffer.wrap(key), value);
    expiryMs = expiresAtMs;
  }

  @Override
  public void delete(byte[] key) {
    valuesByKey.remove(ByteBuffer.wrap(key));
  }

  @Override
  public long getCallerId() {
    return callerId;
  }

  @Override
  public boolean hasRole(String role) {
    return true;
  }

  @Override
  public long getLogTimeMs() {
    return CopyWorkload.PRELOAD_TIME_MS;
  }

  @Override
  public int getObjectIndex() {
    return 0;
  }

  @Override
  public int getObjectCount() {
    return 1;
  }

  @Override
  public Optional<String> getSetting(String name) {
    return Optional.empty();
  }

  @Override
  public void chargeBudget(long units) {}
}
