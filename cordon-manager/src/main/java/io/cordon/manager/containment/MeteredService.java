package io.cordon.manager.containment;

import io.cordon.api.BudgetExceededException;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs the instrumented service of a jar under a {@link CallMeter}. */
public final class MeteredService implements CachingService {
  private final ClassFailures classFailures = new ClassFailures();
  private final Supplier<ClassLoader> loaderFactory;
  private final ClassLoader loader;
  private final String className;
  private final boolean isSingleUse;
  private final int containmentVersion;
  private final Service service;
  private final String name;

  /**
   * Instantiates {@code className}. Each loader is new, and instruments for {@code
   * containmentVersion}.
   */
  public MeteredService(
      Supplier<ClassLoader> loaderFactory, String className, int containmentVersion)
      throws ReflectiveOperationException {
    this(loaderFactory, className, containmentVersion, /* isSingleUse= */ false);
  }

  private MeteredService(
      Supplier<ClassLoader> loaderFactory,
      String className,
      int containmentVersion,
      boolean isSingleUse)
      throws ReflectiveOperationException {
    this.loaderFactory = loaderFactory;
    this.loader = loaderFactory.get();
    this.className = className;
    this.isSingleUse = isSingleUse;
    this.containmentVersion = containmentVersion;
    service = callJar(() -> createInstance(loader.loadClass(className)));
    name = callJar(service::getName);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
    if (containmentVersion == 0) {
      return execute(context, payload);
    }
    try {
      return runWithLimits(() -> executeAttempts(context, payload, prepareRetry));
    } catch (LimitExceededException e) {
      // The work can be that of this host's caches, such as an eviction.
      if (isSingleUse || !prepareRetry.test(new DiscardedAttemptException())) {
        throw e;
      }
      return createSingleUseInstance().executeWithRetry(context, payload, prepareRetry);
    }
  }

  @Override
  public Optional<Service> createUncachedService(Runnable onLimitExceeded) {
    return containmentVersion == 0
        ? Optional.empty()
        : Optional.of(new UncachedService(this, onLimitExceeded));
  }

  /** Returns an instance for one request, in a new class loader. */
  MeteredService createSingleUseInstance() {
    try {
      return new MeteredService(
          loaderFactory, className, containmentVersion, /* isSingleUse= */ true);
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      // This instance exists, so the failure is this host's and must not become a result.
      throw new InternalError(className + " cannot be instantiated again", e);
    }
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    if (containmentVersion > 0) {
      return runWithLimits(
          () -> meterAttempt(/* isFirstAttempt= */ false, () -> service.execute(context, payload)));
    }
    try {
      return callJar(() -> service.execute(context, payload));
    } catch (CallMeter.StepLimitError e) {
      try {
        // The whole budget is charged, which bounds the number of such requests in a batch.
        context.chargeBudget(Long.MAX_VALUE);
      } catch (BudgetExceededException _) {
        // The context remembers it, and the error has the location in the service.
      }
      throw e;
    }
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return callJar(() -> service.getRetentionMs(settings));
  }

  @Override
  public int getRevision() {
    return callJar(service::getRevision);
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    callJar(
        () -> {
          service.validateSettings(settings);
          return settings;
        });
  }

  /** Both attempts have one call site, so that the service sees the same stack trace in each. */
  private byte[] executeAttempts(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      byte[] copy = payload.clone();
      try {
        return meterAttempt(isFirstAttempt, () -> service.execute(context, copy));
      } catch (CallMeter.StepLimitError | CallMeter.DepthLimitError e) {
        if (!isFirstAttempt || !prepareRetry.test(new LimitExceededException(e))) {
          throw e;
        }
      } catch (DiscardedAttemptException e) {
        if (!isFirstAttempt || !prepareRetry.test(e)) {
          throw e;
        }
      }
    }
  }

  private byte[] runWithLimits(ScopedValue.CallableOp<byte[], RuntimeException> attempts) {
    try {
      return runAttempts(attempts);
    } catch (CallMeter.StepLimitError | CallMeter.DepthLimitError e) {
      throw new LimitExceededException(e);
    }
  }

  /** The constructor runs once in a process, so the rules of class initializers apply to it. */
  private static Service createInstance(Class<?> type) throws ReflectiveOperationException {
    CallMeter.enterInitializer();
    return type.asSubclass(Service.class).getConstructor().newInstance();
  }

  private <T, X extends Throwable> T callJar(ScopedValue.CallableOp<T, X> call) throws X {
    return runAttempts(() -> meterAttempt(/* isFirstAttempt= */ false, call));
  }

  private <T, X extends Throwable> T meterAttempt(
      boolean isFirstAttempt, ScopedValue.CallableOp<T, X> call) throws X {
    return CallMeter.<T, X>meterCall(
        classFailures,
        containmentVersion,
        isFirstAttempt,
        containmentVersion == 0 ? call : () -> isolateCall(call));
  }

  private <T, X extends Throwable> T runAttempts(ScopedValue.CallableOp<T, X> attempts) throws X {
    try {
      // Under version 0 a stack overflow is a result, so the stack must keep its default size.
      return containmentVersion == 0
          ? attempts.call()
          : ServiceThreads.runCall(attempts, /* endsThread= */ isSingleUse);
    } catch (NoClassDefFoundError e) {
      if (classFailures.findJarDefect(e) instanceof String defect) {
        throw new MissingClassException(defect, e);
      }
      throw e;
    }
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
