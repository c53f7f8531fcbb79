package io.cordon.benchmarks.pages;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.StateBuilder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A service's entries in a hash map. None of them expires during a trial. */
final class MapContext implements ServiceContext {
  private final Map<ByteBuffer, byte[]> valuesByKey = new HashMap<>();
  private long expiryMs;
  private int callerId;
  private long logTimeMs;
  private int objectIndex;
  private int objectCount;

  void setCall(int callerId, long logTimeMs, int objectIndex, int objectCount) {
    this.callerId = callerId;
    this.logTimeMs = logTimeMs;
    this.objectIndex = objectIndex;
    this.objectCount = objectCount;
  }

  void preloadPrescription(Service service, int prescription) {
    CopyWorkload.listPreloadRequests(
        prescription,
        (client, payload) -> {
          setCall(client, CopyWorkload.PRELOAD_TIME_MS, /* objectIndex= */ 0, /* objectCount= */ 1);
          service.execute(this, payload);
        });
  }

  /** Gives every entry the expiry of the last write. */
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
    return logTimeMs;
  }

  @Override
  public int getObjectIndex() {
    return objectIndex;
  }

  @Override
  public int getObjectCount() {
    return objectCount;
  }

  @Override
  public Optional<String> getSetting(String name) {
    return Optional.empty();
  }

  @Override
  public void chargeBudget(long units) {}
}
