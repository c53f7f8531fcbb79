package io.cordon.manager.serviceprocess;

import io.cordon.api.ServiceContext;
import io.cordon.execution.ExecutionLimits;
import io.cordon.execution.SpeculativeService.Call;
import io.cordon.manager.serviceprocess.SpeculativeState.Slot;
import io.cordon.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Records one call of a {@link Speculation}. An operation that could fail, or that exceeds the
 * bounds of a trace, abandons the call.
 */
final class SpeculativeContext implements ServiceContext {
  private static final int MAX_OPERATIONS = 32;
  private static final int MAX_TRACE_BYTES = 64 << 10;

  private record Access(Slot slot, byte @Nullable [] value) {}

  private final Speculation batch;
  private final SpeculativeState state;
  private final Call call;
  private final List<CallTrace.Operation> operations = new ArrayList<>();

  /** Without the reads of the call's own writes. */
  private final List<Access> reads = new ArrayList<>();

  private final List<Access> writes = new ArrayList<>();
  private long chargedUnits;
  private long recordedUnits;
  private int operationCount;
  private int byteCount;
  private boolean isAbandoned;

  SpeculativeContext(Speculation batch, SpeculativeState state, Call call) {
    this.batch = batch;
    this.state = state;
    this.call = call;
  }

  /** Ends the call. {@code result} is null if it has failed, and then so is the trace. */
  @Nullable CallTrace finishCall(byte @Nullable [] result) {
    if (isAbandoned || result == null || result.length > Limits.MAX_RESULT_PAYLOAD_BYTES) {
      writes.clear();
      return null;
    }
    byteCount += result.length;
    recordCharges();
    return new CallTrace(operations, result);
  }

  int getByteCount() {
    return byteCount;
  }

  /** Returns whether the call would read the same values now. */
  boolean isCurrent() {
    for (Access read : reads) {
      if (!Arrays.equals(state.readValue(read.slot), read.value)) {
        return false;
      }
    }
    return true;
  }

  void applyWrites() {
    for (Access write : writes) {
      state.writeValue(write.slot, write.value);
    }
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    byte[] storedKey = copyArgument(key, ExecutionLimits.MAX_KEY_BYTES);
    Slot slot = state.getSlot(call.object(), storedKey);
    Access access = null;
    for (Access write : writes) {
      access = write.slot.equals(slot) ? write : access;
    }
    if (access == null) {
      access = new Access(slot, state.readValue(slot));
      reads.add(access);
    }
    addOperation(new CallTrace.Read(storedKey, access.value));
    return access.value == null
        ? Optional.empty()
        : Optional.of(copyArgument(access.value, ExecutionLimits.MAX_VALUE_BYTES));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(key, value, Long.MAX_VALUE);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    addWrite(key, copyArgument(value, ExecutionLimits.MAX_VALUE_BYTES), expiresAtMs);
  }

  @Override
  public void delete(byte[] key) {
    addWrite(key, /* value= */ null, /* expiresAtMs= */ 0);
  }

  @Override
  public void chargeBudget(long units) {
    requireCondition(units <= ExecutionLimits.MAX_REQUEST_UNITS - chargedUnits);
    chargedUnits += Math.max(0, units);
  }

  @Override
  public boolean hasRole(String role) {
    checkName(role);
    boolean isGranted = call.roles().contains(role);
    addOperation(new CallTrace.RoleCheck(role, isGranted));
    return isGranted;
  }

  @Override
  public Optional<String> getSetting(String name) {
    checkName(name);
    String value = batch.settings.get(name);
    byteCount += value == null ? 0 : value.length();
    addOperation(new CallTrace.SettingRead(name, value));
    // Each read returns a new string, as in an interactive call, because a jar can compare with ==.
    return Optional.ofNullable(value).map(String::new);
  }

  @Override
  public long getCallerId() {
    return call.callerId();
  }

  @Override
  public long getLogTimeMs() {
    return batch.logTimeMs;
  }

  @Override
  public int getObjectIndex() {
    return call.object();
  }

  @Override
  public int getObjectCount() {
    return batch.objectCount;
  }

  private void addWrite(byte[] key, byte @Nullable [] value, long expiresAtMs) {
    byte[] storedKey = copyArgument(key, ExecutionLimits.MAX_KEY_BYTES);
    addOperation(new CallTrace.Write(storedKey, value, expiresAtMs));
    writes.add(new Access(state.getSlot(call.object(), storedKey), value));
  }

  private void addOperation(CallTrace.Operation operation) {
    requireCondition(operationCount++ < MAX_OPERATIONS);
    recordCharges();
    operations.add(operation);
  }

  /** A charge keeps its position, because it decides which key exhausts the budget. */
  private void recordCharges() {
    if (chargedUnits > recordedUnits) {
      operations.add(new CallTrace.Charge(chargedUnits - recordedUnits));
      recordedUnits = chargedUnits;
    }
  }

  private void checkName(String name) {
    requireCondition(name != null && name.length() <= ExecutionLimits.MAX_KEY_BYTES);
    byteCount += name.length();
  }

  private byte[] copyArgument(byte[] bytes, int maxLength) {
    requireCondition(bytes != null && bytes.length <= maxLength);
    byteCount += bytes.length;
    return bytes.clone();
  }

  private void requireCondition(boolean condition) {
    isAbandoned |= !condition || byteCount > MAX_TRACE_BYTES;
    if (isAbandoned) {
      throw new AbandonedCallException();
    }
  }

  private static final class AbandonedCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbandonedCallException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }
}
