package io.cordon.prescriptions;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One object's store, with a caller and a log time that tests set directly. */
final class InMemoryContext implements ServiceContext {
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(byte[] value, long expiresAtMs) {}

  private final Map<ByteBuffer, Entry> entries = new HashMap<>();
  final Map<String, String> settings = new HashMap<>();
  Set<String> roles = Set.of("register", "dispense");
  long callerId = 1;
  long logTimeMs = 1_800_000_000_000L;
  int objectIndex;
  int objectCount = 1;
  int writeCount;
  Service service = new PrescriptionService();

  /** Every storage operation with its arguments. */
  final StringBuilder operations = new StringBuilder();

  /** Returns the size of the visible keys and values. */
  List<Integer> listValueSizes() {
    return entries.values().stream().map(entry -> entry.value().length).sorted().toList();
  }

  long countStoredBytes() {
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().expiresAtMs() > getHorizonMs())
        .mapToLong(entry -> entry.getKey().remaining() + entry.getValue().value().length)
        .sum();
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    operations.append(" get ").append(HexFormat.of().formatHex(key));
    return Optional.ofNullable(entries.get(ByteBuffer.wrap(key)))
        .filter(entry -> entry.expiresAtMs() > getHorizonMs())
        .map(Entry::value);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(key, value, Long.MAX_VALUE);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    writeCount++;
    operations
        .append(" put ")
        .append(HexFormat.of().formatHex(key))
        .append(' ')
        .append(HexFormat.of().formatHex(value))
        .append(' ')
        .append(expiresAtMs);
    entries.put(ByteBuffer.wrap(key), new Entry(value, expiresAtMs));
  }

  @Override
  public void delete(byte[] key) {
    writeCount++;
    entries.remove(ByteBuffer.wrap(key));
  }

  @Override
  public long getCallerId() {
    return callerId;
  }

  @Override
  public boolean hasRole(String role) {
    return roles.contains(role);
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
    return Optional.ofNullable(settings.get(name));
  }

  @Override
  public void chargeBudget(long units) {}

  private long getHorizonMs() {
    return logTimeMs - service.getRetentionMs(settings).orElse(0);
  }
}
