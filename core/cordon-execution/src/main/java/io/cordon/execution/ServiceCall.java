package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.BudgetExceededException;
import io.cordon.api.Service;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of a service, and the context that it sees. A failure inside a context operation is
 * remembered, so the outcome is the same whether or not the service catches it.
 */
final class ServiceCall implements BudgetedContext {
  private static final int OPERATION_UNITS = 64;

  private static final Map<Role, String> ROLE_NAMES = new EnumMap<>(Role.class);

  static {
    for (Role role : Role.values()) {
      if (role != Role.UNRECOGNIZED) {
        ROLE_NAMES.put(role, role.name().substring("ROLE_".length()).toLowerCase(Locale.ROOT));
      }
    }
  }

  private final BatchState state;
  private final int object;
  private final long logTimeMs;
  private final ServiceVersion version;
  private final Client caller;
  private final int objectCount;
  private final long horizonMs;
  private final NavigableMap<KeyHash, Entry> reads = new TreeMap<>();
  private final NavigableMap<KeyHash, Entry> writes = new TreeMap<>();
  private long usedUnits;
  private int stepBlockCount;
  private @Nullable Throwable failure;
  private @Nullable Throwable thrownByService;

  /** What a read of the state threw. It describes this host or this proof, so nothing clears it. */
  private @Nullable Throwable stateFailure;

  ServiceCall(
      BatchState state,
      int object,
      long logTimeMs,
      ServiceVersion version,
      Client caller,
      int objectCount,
      long horizonMs) {
    this.state = state;
    this.object = object;
    this.logTimeMs = logTimeMs;
    this.version = version;
    this.caller = caller;
    this.objectCount = objectCount;
    this.horizonMs = horizonMs;
  }

  /**
   * Returns the status and payload, and on success adds the writes to the batch. A rejection has no
   * payload, because the message of an exception can differ between JVMs.
   */
  Result.Builder invokeService(Service service, ByteString payload) {
    try {
      byte[] output = executeService(service, payload);
      rethrowStateFailure();
      checkSize("result", output.length, Limits.MAX_RESULT_PAYLOAD_BYTES);
      if (failure == null) {
        writes.forEach(state::putEntry);
        return Result.newBuilder()
            .setStatus(ResultStatus.RESULT_STATUS_EXECUTED)
            .setPayload(ByteString.copyFrom(output));
      }
    } catch (CachingService.LimitExceededException e) {
      rethrowStateFailure();
      rethrowLocalFailure(failure);
      thrownByService = e.getCause();
      // Hosts stop at different points, and some make two attempts, so the charge is fixed.
      usedUnits = 2L * ExecutionLimits.MAX_REQUEST_UNITS;
      return Result.newBuilder()
          .setStatus(
              thrownByService instanceof StackOverflowError
                  ? ResultStatus.RESULT_STATUS_SERVICE_FAILED
                  : ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED);
    } catch (Throwable thrown) {
      rethrowStateFailure();
      rethrowLocalFailure(thrown);
      thrownByService = thrown;
      if (failure == null) {
        failure = thrown;
      }
    }
    rethrowLocalFailure(failure);
    if (failure instanceof StackOverflowError) {
      // How far the service got depends on the JVM, and must not affect the rest of the batch.
      usedUnits = ExecutionLimits.MAX_REQUEST_UNITS;
    }
    return Result.newBuilder()
        .setStatus(
            failure instanceof BudgetExceededException
                ? ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED
                : ResultStatus.RESULT_STATUS_SERVICE_FAILED);
  }

  private byte[] executeService(Service service, ByteString payload) {
    return service instanceof CachingService cachingService
        ? cachingService.executeWithRetry(this, payload.toByteArray(), this::prepareRetry)
        : service.execute(this, payload.toByteArray());
  }

  private void rethrowStateFailure() {
    if (stateFailure instanceof RuntimeException exception) {
      throw exception;
    }
    if (stateFailure instanceof Error error) {
      throw error;
    }
  }

  private boolean prepareRetry(RuntimeException firstOutcome) {
    if (stateFailure != null) {
      return false;
    }
    // Beyond the limit, the attempt can have read a key that a valid proof lacks.
    if (firstOutcome instanceof CachingService.LimitExceededException && failure == null) {
      return false;
    }
    reads.clear();
    writes.clear();
    usedUnits = 0;
    stepBlockCount = 0;
    failure = null;
    return true;
  }

  NavigableMap<KeyHash, Entry> getWrites() {
    return writes;
  }

  /** Returns the class and location of what ended the call, if it failed. */
  Optional<String> describeFailure() {
    return Optional.ofNullable(thrownByService != null ? thrownByService : failure)
        .map(ServiceFailures::describeFailure);
  }

  /** Can exceed the request's budget by the access that crossed it, and by a second attempt. */
  long getUsedUnits() {
    return usedUnits;
  }

  int getStepBlockCount() {
    return stepBlockCount;
  }

  @Override
  public void recordStepBlocks(int blockCount) {
    stepBlockCount = blockCount;
  }

  /** Throws what describes this host, and not the request, even if it is wrapped. */
  static void rethrowLocalFailure(@Nullable Throwable thrown) {
    if (ServiceFailures.findLocalFailure(thrown) instanceof Error error) {
      throw error;
    }
  }

  @Override
  public long getRemainingUnits() {
    return failure == null ? ExecutionLimits.MAX_REQUEST_UNITS - usedUnits : -1;
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    return runOperation(
        () -> {
          KeyHash hash = touchKey(key);
          Entry entry = Objects.requireNonNull(writes.getOrDefault(hash, reads.get(hash)));
          if (!entry.isVisible(horizonMs)) {
            return Optional.empty();
          }
          addUnits(entry.value().length);
          return Optional.of(entry.value().clone());
        });
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(key, value, Entry.NEVER_EXPIRES);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    runOperation(
        () -> {
          checkSize("value", value.length, ExecutionLimits.MAX_VALUE_BYTES);
          KeyHash hash = touchKey(key);
          addUnits(value.length + (writes.containsKey(hash) ? 0 : TrieNode.PAGE_BYTES));
          writes.put(hash, new Entry(value.clone(), expiresAtMs));
          return hash;
        });
  }

  @Override
  public void delete(byte[] key) {
    put(key, Entry.ABSENT.value(), Entry.ABSENT.expiresAtMs());
  }

  @Override
  public void chargeBudget(long units) {
    runOperation(
        () -> addUnits(Math.clamp(units, 0, ExecutionLimits.MAX_REQUEST_UNITS + 1 - usedUnits)));
  }

  @Override
  public long getCallerId() {
    return Integer.toUnsignedLong(caller.getId());
  }

  @Override
  public boolean hasRole(String role) {
    for (Role granted : caller.getRolesList()) {
      if (role.equals(ROLE_NAMES.get(granted))) {
        return true;
      }
    }
    return caller.getServiceRolesCount() > 0 && caller.getServiceRolesList().contains(role);
  }

  @Override
  public long getLogTimeMs() {
    return logTimeMs;
  }

  @Override
  public int getObjectIndex() {
    return object;
  }

  @Override
  public int getObjectCount() {
    return objectCount;
  }

  @Override
  public Optional<String> getSetting(String name) {
    for (ServiceSetting setting : version.getSettingsList()) {
      if (setting.getName().equals(name)) {
        return Optional.of(setting.getValue());
      }
    }
    return Optional.empty();
  }

  /** After a failure no operation touches the state, which keeps the proof within the budget. */
  private <T> T runOperation(Supplier<T> operation) {
    if (failure != null) {
      throw new BudgetExceededException("an earlier operation of this request failed");
    }
    try {
      return operation.get();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  /** Charges for the key and, the first time, for its part of the proof. */
  private KeyHash touchKey(byte[] key) {
    checkSize("key", key.length, ExecutionLimits.MAX_KEY_BYTES);
    addUnits(OPERATION_UNITS + key.length);
    KeyHash hash = KeyHash.hashServiceKey(key);
    if (!reads.containsKey(hash)) {
      TrieReader.Lookup lookup;
      try {
        lookup = state.findEntry(hash);
      } catch (RuntimeException | Error e) {
        stateFailure = e;
        throw e;
      }
      addUnits(lookup.proofBytes());
      reads.put(hash, lookup.entry());
    }
    return hash;
  }

  private long addUnits(long units) {
    usedUnits += units;
    if (usedUnits > ExecutionLimits.MAX_REQUEST_UNITS) {
      throw new BudgetExceededException(
          "request exceeds its budget of " + ExecutionLimits.MAX_REQUEST_UNITS + " units");
    }
    return usedUnits;
  }

  private static void checkSize(String name, int byteCount, int limit) {
    if (byteCount > limit) {
      throw new BudgetExceededException(name + " has " + byteCount + " bytes, limit " + limit);
    }
  }
}
