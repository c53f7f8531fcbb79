package io.cordon.manager.containment;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Measures one call into a service jar, whose instrumented classes call the static methods.
 *
 * <p>A <em>step</em> is a method entry, a backward jump, a switch or an array element that is
 * allocated. The count depends on the bytecode alone, so exceeding it is a result. Allocated bytes
 * depend on the JVM, so exceeding them is a failure of this host.
 */
public final class CallMeter {
  /** Decides results, so it is part of the protocol. */
  static final long MAX_STEPS = 1 << 23;

  private static final long MAX_ALLOCATED_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);
  private static final int CALLS_PER_ALLOCATION_CHECK = 16;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final ScopedValue<CallMeter> CURRENT = ScopedValue.newInstance();

  /** The remaining steps of the callers of the class initializers that are running. */
  private final Deque<Long> suspendedSteps = new ArrayDeque<>();

  private final long startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long remainingSteps = MAX_STEPS;
  private int callCount;
  private @Nullable OutOfMemoryError allocationError;

  private CallMeter() {}

  /** Runs {@code call}. An exceeded limit is thrown even if the service has caught it. */
  public static <T, X extends Throwable> T meterCall(ScopedValue.CallableOp<T, X> call) throws X {
    CallMeter meter = new CallMeter();
    try {
      T result = ScopedValue.where(CURRENT, meter).call(call);
      meter.checkSteps();
      return result;
    } finally {
      meter.checkAllocation();
    }
  }

  public static void countSteps(int stepCount) {
    if (!CURRENT.isBound()) {
      return;
    }
    CallMeter meter = CURRENT.get();
    meter.remainingSteps -= Math.max(0, stepCount);
    if (++meter.callCount % CALLS_PER_ALLOCATION_CHECK == 0
        && THREADS.getCurrentThreadAllocatedBytes() - meter.startAllocatedBytes
            > MAX_ALLOCATED_BYTES) {
      meter.allocationError =
          new OutOfMemoryError("one call allocated more than " + MAX_ALLOCATED_BYTES + " bytes");
    }
    meter.checkAllocation();
    meter.checkSteps();
  }

  /** An initializer runs in a different request on each host, so it has steps of its own. */
  public static void enterInitializer() {
    if (CURRENT.isBound()) {
      CallMeter meter = CURRENT.get();
      meter.suspendedSteps.push(meter.remainingSteps);
      meter.remainingSteps = MAX_STEPS;
    }
  }

  public static void exitInitializer() {
    if (CURRENT.isBound()) {
      CallMeter meter = CURRENT.get();
      meter.remainingSteps = meter.suspendedSteps.pop();
    }
  }

  /** Precedes each call of a method in {@link ForbiddenCalls}. */
  public static void refuseCall(String method) {
    throw new ForbiddenCallException(method);
  }

  private void checkSteps() {
    if (remainingSteps < 0) {
      throw new StepLimitError();
    }
  }

  private void checkAllocation() {
    if (allocationError != null) {
      throw allocationError;
    }
  }

  /** An error, so that a service's handlers for exceptions let it pass. */
  static final class StepLimitError extends Error {
    private static final long serialVersionUID = 1;

    StepLimitError() {
      super("one call exceeded " + MAX_STEPS + " steps");
    }
  }

  private static final class ForbiddenCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ForbiddenCallException(String method) {
      super("a service must not call " + method);
    }
  }
}
