package io.cordon.manager.containment;

import com.sun.management.ThreadMXBean;
import io.cordon.execution.CachingService;
import io.cordon.execution.RuleSet;
import io.cordon.execution.ServiceFailures;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures one call into a service jar, whose instrumented classes call the static methods.
 *
 * <p>A <em>step</em> is a method entry, a backward jump, a switch, an element of a stream or an
 * array element that is allocated. Every call starts from the same heap ({@link InstancePool}) in a
 * JVM without random hashes, so steps and call depth are the same on every host, and exceeding them
 * is a result. Allocated bytes and stack bytes depend on the JVM, so exceeding them is a failure of
 * this host.
 */
public final class CallMeter {
  /** Decides results, so it is part of the protocol. */
  static final long MAX_STEPS = 1 << 23;

  /**
   * Decides results too. It exceeds the 29,482 smallest frames that were measured to fit the 1 MiB
   * stack of containment version 0.
   */
  static final int MAX_DEPTH = 1 << 15;

  /** From containment version 2, garbage is not limited, and only the heap limits live objects. */
  private static final long MAX_ALLOCATED_BYTES = 256 << 20;

  /**
   * How much more a replay may need than the execution that an earlier release confirmed, whose
   * caches were filled and whose optimized code omitted allocations.
   */
  private static final int REPLAY_FACTOR = 32;

  /** Under containment version 1, a first attempt may exceed each limit by this part of it. */
  private static final int MARGIN_DIVISOR = 4;

  /**
   * Each {@code finally} block of a recursion can get a limit's error, with a trace of 1,024
   * frames.
   */
  private static final int MAX_STACK_TRACES = 64;

  private static final int HASH_MULTIPLIER = 0x9e3779b9;
  private static final int CALLS_PER_ALLOCATION_CHECK = 16;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final ScopedValue<CallMeter> CURRENT = ScopedValue.newInstance();

  private record SuspendedCaller(long remainingSteps, int depth, boolean depthExceeded) {}

  /** The callers of the class initializers that are running. */
  private final Deque<SuspendedCaller> suspendedCallers = new ArrayDeque<>();

  private final ClassFailures classFailures;
  private final int containmentVersion;
  private final boolean isFirstAttempt;
  private final long maxAllocatedBytes;
  private boolean usesDepthMargin;
  private boolean usesStepMargin;
  private @Nullable Error firstLimitError;
  private long startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long remainingSteps = MAX_STEPS;
  private int depth;
  private boolean depthExceeded;
  private int callCount;
  private int hashedObjectCount;
  private long limitErrorCount;
  private @Nullable Error hostFailure;

  private CallMeter(
      ClassFailures classFailures,
      int containmentVersion,
      RuleSet ruleSet,
      boolean isFirstAttempt) {
    this.containmentVersion = containmentVersion;
    this.isFirstAttempt = isFirstAttempt;
    maxAllocatedBytes = MAX_ALLOCATED_BYTES * (ruleSet == RuleSet.CURRENT ? 1 : REPLAY_FACTOR);
    this.classFailures = classFailures;
  }

  /** Runs {@code call}. An exceeded limit is thrown even if the service has caught it. */
  static <T, X extends Throwable> T meterCall(
      ClassFailures classFailures,
      int containmentVersion,
      RuleSet ruleSet,
      boolean isFirstAttempt,
      ScopedValue.CallableOp<T, X> call)
      throws X {
    CallMeter meter = new CallMeter(classFailures, containmentVersion, ruleSet, isFirstAttempt);
    try {
      T result = ScopedValue.where(CURRENT, meter).call(call);
      meter.checkLimits();
      return result;
    } finally {
      meter.checkNotDiscarded();
      meter.checkHostFailure();
    }
  }

  /** Throws the current call's first exceeded limit, whatever the service has made of it. */
  static void rethrowLimitError() {
    if (CURRENT.get().firstLimitError instanceof Error error) {
      throw error;
    }
  }

  /** Returns the containment version of the current call, or 0 outside a call. */
  static int getContainmentVersion() {
    return CURRENT.isBound() ? CURRENT.get().containmentVersion : 0;
  }

  /** Returns the steps of the current call so far, up to the limit. */
  static long getUsedSteps() {
    return Math.clamp(MAX_STEPS - CURRENT.get().remainingSteps, 0, MAX_STEPS);
  }

  static void raiseStepLimit() {
    CURRENT.get().remainingSteps = MAX_STEPS * REPLAY_FACTOR;
  }

  static long addMargin(long limit) {
    return limit + limit / MARGIN_DIVISOR;
  }

  /** Runs work of the manager without charging its allocations to the current call. */
  static <T> T runUnmetered(Supplier<T> work) {
    long previousBytes = THREADS.getCurrentThreadAllocatedBytes();
    T result = work.get();
    if (CURRENT.isBound()) {
      CURRENT.get().startAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - previousBytes;
    }
    return result;
  }

  public static void countSteps(int stepCount) {
    if (findCurrentMeter() instanceof CallMeter meter) {
      meter.addSteps(stepCount);
    }
  }

  /** Precedes the allocation of a buffer that exceeds the step limit by itself, inside the JDK. */
  public static void countOversizedBuffer() {
    if (getContainmentVersion() > 1) {
      countSteps(Integer.MAX_VALUE);
    }
  }

  /** Precedes the allocation of any other array inside the JDK that no heap needs to hold. */
  public static void countOversizedArray() {
    if (getContainmentVersion() > 2) {
      countSteps(Integer.MAX_VALUE);
    }
  }

  /** Returns the hash of a new object of the jar. Like an identity hash, it is not negative. */
  public static int createObjectHash() {
    return CURRENT.isBound() ? (++CURRENT.get().hashedObjectCount * HASH_MULTIPLIER) >>> 1 : 0;
  }

  /** Counts {@code arrayCount} arrays of {@code length} elements, and returns the product. */
  public static int countDimension(int arrayCount, int length) {
    int elementCount = Math.clamp((long) arrayCount * length, 0, Integer.MAX_VALUE);
    countSteps(elementCount);
    return elementCount;
  }

  /** Counts a step and a frame, and returns the frame's depth. */
  public static int enterMethod() {
    CallMeter meter = findCurrentMeter();
    if (meter == null) {
      return 0;
    }
    if (meter.depth >= MAX_DEPTH) {
      meter.usesDepthMargin |= meter.hasMargin();
      meter.depthExceeded |= !meter.hasMargin() || meter.depth >= addMargin(MAX_DEPTH);
    }
    meter.addSteps(1);
    return ++meter.depth;
  }

  public static void exitMethod(int frameDepth) {
    if (findCurrentMeter() instanceof CallMeter meter) {
      meter.depth = frameDepth - 1;
    }
  }

  /** Precedes an exception handler, and returns what the handler receives for {@code thrown}. */
  public static Throwable enterHandler(Throwable thrown, int frameDepth) {
    if (!CURRENT.isBound()) {
      return thrown;
    }
    CURRENT.get().depth = frameDepth;
    recordHostFailure(thrown);
    return CURRENT.get().classFailures.removeHostDetails(thrown);
  }

  /** An initializer runs in a different request on each host, so it has limits of its own. */
  public static void enterInitializer() {
    if (CURRENT.isBound()) {
      CallMeter meter = CURRENT.get();
      meter.suspendedCallers.push(
          new SuspendedCaller(meter.remainingSteps, meter.depth, meter.depthExceeded));
      meter.remainingSteps = MAX_STEPS;
      meter.depth = 0;
      meter.depthExceeded = false;
    }
  }

  /** A class must not keep what its initializer computed after catching a failure of this host. */
  public static void exitInitializer() {
    if (CURRENT.isBound()) {
      CURRENT.get().checkHostFailure();
      CURRENT.get().resumeCaller();
    }
  }

  /** Ends the initializer of {@code className}, and returns what it throws for {@code thrown}. */
  public static Throwable failInitializer(Throwable thrown, String className) {
    if (!CURRENT.isBound()) {
      return thrown;
    }
    CallMeter meter = CURRENT.get();
    recordHostFailure(thrown);
    meter.resumeCaller();
    meter.checkHostFailure();
    return ServiceFailures.listCauses(thrown).stream()
            .anyMatch(meter.classFailures::isLocalLinkageError)
        ? thrown
        : meter.classFailures.recordInitializerFailure(className, thrown);
  }

  /** Precedes each call of a method in {@link ForbiddenCalls}. */
  public static void refuseCall(String method) {
    throw new ForbiddenCallException(method);
  }

  /** Precedes the use of entropy, or of the host's files or libraries, inside the JDK. */
  public static void refuseJdkCall(String description) {
    if (refusesHostAccess()) {
      refuseCall(description);
    }
  }

  /** Returns whether the current call must not read the host through the JDK's own code. */
  public static boolean refusesHostAccess() {
    return getContainmentVersion() > 2;
  }

  /** Follows a handler inside the JDK that has caught {@code thrown}. */
  public static void recordCaughtFailure(Throwable thrown) {
    if (CURRENT.isBound() && thrown instanceof VirtualMachineError) {
      recordHostFailure(thrown);
    }
  }

  static void refuseOutsideInitializer(String method) {
    if (!CURRENT.isBound() || CURRENT.get().suspendedCallers.isEmpty()) {
      refuseCall(method);
    }
  }

  /** Makes the current call end without a result, if {@code thrown} depends on this host. */
  static void recordHostFailure(Throwable thrown) {
    CallMeter meter = CURRENT.get();
    if (meter.hostFailure != null) {
      return;
    }
    // The heap or the stack may be exhausted, so this case needs neither.
    if (thrown instanceof VirtualMachineError error && !(thrown instanceof DepthLimitError)) {
      meter.hostFailure = error;
      return;
    }
    for (Throwable cause : ServiceFailures.listCauses(thrown)) {
      if ((cause instanceof VirtualMachineError && !(cause instanceof DepthLimitError))
          || meter.classFailures.isLocalInitializerFailure(cause)) {
        meter.hostFailure = (Error) cause;
      }
    }
  }

  private void resumeCaller() {
    SuspendedCaller caller = suspendedCallers.pop();
    remainingSteps = caller.remainingSteps();
    depth = caller.depth();
    depthExceeded = caller.depthExceeded();
  }

  private void addSteps(int stepCount) {
    remainingSteps -= Math.max(0, stepCount);
    if (containmentVersion < 2
        && ++callCount % CALLS_PER_ALLOCATION_CHECK == 0
        && THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes
            > (usesDepthMargin || usesStepMargin
                ? addMargin(maxAllocatedBytes)
                : maxAllocatedBytes)) {
      hostFailure =
          new OutOfMemoryError("one call allocated more than " + maxAllocatedBytes + " bytes");
    }
    checkHostFailure();
    checkLimits();
  }

  private void checkLimits() {
    if (depthExceeded) {
      throw recordLimitError(new DepthLimitError());
    }
    if (remainingSteps < 0) {
      usesStepMargin |= hasMargin();
      if (!hasMargin() || MAX_STEPS - remainingSteps > addMargin(MAX_STEPS)) {
        throw recordLimitError(new StepLimitError());
      }
    }
  }

  private Error recordLimitError(Error error) {
    if (firstLimitError == null && suspendedCallers.isEmpty()) {
      firstLimitError = error;
    }
    return error;
  }

  /** An initializer cannot run again, so it has no margin. */
  private boolean hasMargin() {
    return isFirstAttempt && suspendedCallers.isEmpty();
  }

  /**
   * An attempt that exhausts one margin, and stays within the other limits, stands: a second one
   * would end with the same error.
   */
  private void checkNotDiscarded() {
    if ((usesDepthMargin || usesStepMargin)
        && (firstLimitError == null || hostFailure != null || usesDepthMargin == usesStepMargin)) {
      throw new CachingService.DiscardedAttemptException();
    }
  }

  private void checkHostFailure() {
    if (hostFailure instanceof StackOverflowError) {
      // Execution would make a result of the StackOverflowError itself.
      throw new InternalError("the stack overflowed below call depth " + MAX_DEPTH, hostFailure);
    }
    if (hostFailure != null) {
      throw hostFailure;
    }
  }

  private static boolean acquireStackTracePermit() {
    return !CURRENT.isBound() || CURRENT.get().limitErrorCount++ < MAX_STACK_TRACES;
  }

  /** An error, so that a service's handlers for exceptions let it pass. */
  static final class StepLimitError extends Error {
    private static final long serialVersionUID = 1;

    StepLimitError() {
      super("one call exceeded " + MAX_STEPS + " steps");
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return acquireStackTracePermit() ? super.fillInStackTrace() : this;
    }
  }

  /** A stack overflow that occurs at the same instruction on every host. */
  static final class DepthLimitError extends StackOverflowError {
    private static final long serialVersionUID = 1;

    DepthLimitError() {
      super("the call depth exceeded " + MAX_DEPTH);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return acquireStackTracePermit() ? super.fillInStackTrace() : this;
    }
  }

  private static final class ForbiddenCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ForbiddenCallException(String method) {
      super("a service must not call " + method);
    }
  }

  // Replays can see the line numbers above (LegacyTraceTest), so later members follow here.

  /** Returns the meter of the current call. */
  static CallMeter lowerStepLimit(long stepCount) {
    CURRENT.get().remainingSteps = stepCount;
    return CURRENT.get();
  }

  private static @Nullable CallMeter findCurrentMeter() {
    if (ShortCalls.findMeter() instanceof CallMeter meter) {
      return meter;
    }
    return CURRENT.isBound() ? CURRENT.get() : null;
  }
}
