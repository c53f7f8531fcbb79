package io.cordon.manager.containment;

import static java.util.Objects.requireNonNull;

import io.cordon.api.Service;
import io.cordon.execution.RuleSet;
import io.cordon.manager.jdkhooks.ServiceThread;
import io.cordon.manager.jdkhooks.ZlibHooks;
import java.lang.invoke.VarHandle;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A service in a class loader of its own. Its code runs on the thread that calls a method. */
final class ServiceInstance {
  /** Decides the levels of a {@code ConcurrentSkipListMap}, and so its calls of a comparator. */
  private static final VarHandle SKIP_LIST_SEED =
      JdkInternals.findVarHandle(Thread.class, "threadLocalRandomSecondarySeed", int.class);

  /** Decide the bases of {@code BigInteger.isProbablePrime}, among others. */
  private static final VarHandle RANDOM_SEED =
      JdkInternals.findVarHandle(Thread.class, "threadLocalRandomSeed", long.class);

  private static final VarHandle RANDOM_PROBE =
      JdkInternals.findVarHandle(Thread.class, "threadLocalRandomProbe", int.class);

  private final ClassFailures classFailures = new ClassFailures();
  private final JdkCaches caches = new JdkCaches();
  private final NativeSnapshot nativeSnapshot = new NativeSnapshot();
  private final ClassLoader loader;
  private final int containmentVersion;
  private final RuleSet ruleSet;
  private final Service service;
  private @Nullable HeapSnapshot snapshot;

  /** {@code loader} instruments for {@code containmentVersion}. */
  ServiceInstance(ClassLoader loader, String className, int containmentVersion, RuleSet ruleSet)
      throws ReflectiveOperationException {
    this.ruleSet = ruleSet;
    this.loader = loader;
    this.containmentVersion = containmentVersion;
    // Under version 0, replicas agree on what a process's first jar read from the hosts' defaults.
    if (containmentVersion > 0) {
      setJvmDefaults();
    }
    service = runInitializer(() -> createService(loader.loadClass(className)));
  }

  Service getService() {
    return service;
  }

  /**
   * Initializes {@code classNames} in order, so that no later call runs an initializer, and records
   * the state for {@link #callAndRestore}.
   */
  void takeSnapshot(List<String> classNames, Predicate<Object> isShared)
      throws ReflectiveOperationException {
    List<Class<?>> classes = new ArrayList<>();
    for (String className : classNames) {
      try {
        classes.add(runInitializer(() -> initializeClass(loader.loadClass(className))));
      } catch (VirtualMachineError e) {
        // The class can be usable on other hosts.
        throw e;
      } catch (ClassNotFoundException | Error | MissingClassException | SecurityException _) {
        // A library can have unusable classes. Only a call that reaches one fails.
      }
    }
    // The JDK and cordon-api take precedence over a jar's copies of their classes.
    classes.removeIf(type -> type.getClassLoader() != loader);
    snapshot = new HeapSnapshot(service, classes, isShared, ruleSet, nativeSnapshot);
    snapshot.clearThreadLocals();
    caches.clearEntries(loader);
  }

  /** Runs {@code call}, and reverts what it has changed in the jar's objects. */
  <T> T callAndRestore(ScopedValue.CallableOp<T, RuntimeException> call) {
    HeapSnapshot initialState = requireNonNull(snapshot);
    snapshot = null;
    try {
      return runObserved(call);
    } finally {
      initialState.clearThreadLocals();
      boolean isReusable = initialState.restoreValues();
      caches.clearEntries(loader);
      ServiceThread.releaseReferents();
      snapshot = isReusable ? initialState : null;
    }
  }

  long getSnapshotBytes() {
    return requireNonNull(snapshot).getEstimatedBytes();
  }

  /** Returns false if the last restoration was impossible, or an error has interrupted it. */
  boolean isRestored() {
    return snapshot != null;
  }

  <T, X extends Throwable> T meterCall(ScopedValue.CallableOp<T, X> call) throws X {
    return meterAttempt(/* isFirstAttempt= */ false, call);
  }

  <T, X extends Throwable> T meterAttempt(boolean isFirstAttempt, ScopedValue.CallableOp<T, X> call)
      throws X {
    SKIP_LIST_SEED.set(Thread.currentThread(), 1);
    RANDOM_SEED.set(Thread.currentThread(), 1L);
    RANDOM_PROBE.set(Thread.currentThread(), 1);
    try {
      return CallMeter.<T, X>meterCall(
          classFailures,
          containmentVersion,
          ruleSet,
          isFirstAttempt,
          containmentVersion == 0 ? call : () -> isolateCall(call));
    } catch (NoClassDefFoundError e) {
      if (classFailures.findJarDefect(e) instanceof String defect) {
        throw new MissingClassException(defect, e);
      }
      throw e;
    }
  }

  private <T> T runInitializer(ScopedValue.CallableOp<T, ReflectiveOperationException> initializer)
      throws ReflectiveOperationException {
    try {
      return runObserved(() -> meterCall(initializer));
    } finally {
      setJvmDefaults();
    }
  }

  /** Runs {@code call}, and records what it changes outside the jar's Java objects. */
  private <T, X extends Throwable> T runObserved(ScopedValue.CallableOp<T, X> call) throws X {
    ZlibHooks.setListener(nativeSnapshot);
    try {
      return ScopedValue.where(JdkCaches.CURRENT, caches).call(call);
    } finally {
      ZlibHooks.setListener(null);
    }
  }

  /**
   * JDK methods such as {@code String.format} read the locale and the time zone, so a host with
   * other defaults would sign evidence against its domain.
   */
  private static void setJvmDefaults() {
    Locale.setDefault(Locale.US);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
  }

  /** No request runs the constructor, so the rules of class initializers apply to it. */
  private static Service createService(Class<?> type) throws ReflectiveOperationException {
    CallMeter.enterInitializer();
    return type.asSubclass(Service.class).getConstructor().newInstance();
  }

  private static Class<?> initializeClass(Class<?> type) throws ClassNotFoundException {
    // A superclass that reads a constant of its subclass would get null if the subclass began.
    if (type.getSuperclass() != null) {
      initializeClass(type.getSuperclass());
    }
    Class.forName(type.getName(), /* initialize= */ true, type.getClassLoader());
    // The JDK calls an enum's values() at the first use of its constants, and caches the result.
    var _ = type.getEnumConstants();
    return type;
  }

  /** The JDK looks providers up in the context class loader, which must not be the manager's. */
  private <T, X extends Throwable> T isolateCall(ScopedValue.CallableOp<T, X> call) throws X {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      T result = call.call();
      CallMeter.rethrowLimitError();
      return result;
    } catch (Throwable thrown) {
      CallMeter.recordHostFailure(thrown);
      CallMeter.rethrowLimitError();
      throw thrown;
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  /**
   * Every host has the same jar, so a class that it lacks or cannot initialize is a result. The
   * error is not the cause of this exception, because execution treats a {@link LinkageError} as a
   * failure of the host.
   */
  private static final class MissingClassException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingClassException(String defect, NoClassDefFoundError error) {
      super(defect);
      setStackTrace(error.getStackTrace());
    }
  }
}
