package io.cordon.manager.containment;

import io.cordon.api.BudgetExceededException;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs the instrumented service of a jar under the rules of one containment version. */
public final class MeteredService implements CachingService {
  private final int containmentVersion;
  private final String name;
  private final InstancePool pool;
  private final Runnable onNearStepLimit;

  /**
   * Instantiates {@code className}. Each loader is new, and instruments for {@code
   * containmentVersion}.
   *
   * @param statefulClassNames the result of {@link ClassInstrumenter#listStatefulClasses}
   */
  public MeteredService(
      Supplier<ClassLoader> loaderFactory,
      String className,
      List<String> statefulClassNames,
      int containmentVersion)
      throws ReflectiveOperationException {
    this.containmentVersion = containmentVersion;
    pool = new InstancePool(loaderFactory, className, statefulClassNames, containmentVersion);
    name = callJar(Service::getName);
    onNearStepLimit = () -> {};
  }

  private MeteredService(MeteredService original, Runnable onNearStepLimit) {
    containmentVersion = original.containmentVersion;
    name = original.name;
    pool = original.pool;
    this.onNearStepLimit = onNearStepLimit;
  }

  @Override
  public Service observeSteps(Runnable observer) {
    return new MeteredService(this, observer);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
    if (containmentVersion != 1) {
      return execute(context, payload);
    }
    return runWithLimits(instance -> executeAttempts(instance, context, payload, prepareRetry));
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    if (containmentVersion > 0) {
      return runWithLimits(
          instance ->
              instance.meterCall(() -> executeObserved(instance.getService(), context, payload)));
    }
    try {
      return callJar(service -> executeObserved(service, context, payload));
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
    return callJar(service -> service.getRetentionMs(settings));
  }

  @Override
  public int getRevision() {
    return callJar(Service::getRevision);
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    callJar(
        service -> {
          service.validateSettings(settings);
          return settings;
        });
  }

  /** Both attempts have one call site, so that the service sees the same stack trace in each. */
  private byte[] executeAttempts(
      ServiceInstance instance,
      ServiceContext context,
      byte[] payload,
      Predicate<RuntimeException> prepareRetry) {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      byte[] copy = payload.clone();
      try {
        return instance.meterAttempt(
            isFirstAttempt, () -> executeObserved(instance.getService(), context, copy));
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

  private byte[] executeObserved(Service service, ServiceContext context, byte[] payload) {
    try {
      return service.execute(context, payload);
    } finally {
      if (CallMeter.isNearStepLimit()) {
        onNearStepLimit.run();
      }
    }
  }

  private byte[] runWithLimits(Function<ServiceInstance, byte[]> execution) {
    try {
      // The result can be a buffer of the jar, which is then restored.
      return pool.runCall(execution.andThen(byte[]::clone));
    } catch (CallMeter.StepLimitError | CallMeter.DepthLimitError e) {
      throw new LimitExceededException(e);
    }
  }

  private <T> T callJar(Function<Service, T> call) {
    return pool.runCall(instance -> instance.meterCall(() -> call.apply(instance.getService())));
  }
}
