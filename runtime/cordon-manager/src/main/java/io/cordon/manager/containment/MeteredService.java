package io.cordon.manager.containment;

import io.cordon.api.BudgetExceededException;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import io.cordon.execution.CachingService.DiscardedAttemptException;
import io.cordon.execution.CachingService.LimitExceededException;
import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.execution.RuleSet;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs the instrumented service of a jar under the rules of one containment version. */
public final class MeteredService {
  /** The JDK whose Unicode data, locale data and algorithms containment version 3 includes. */
  public static final int JDK_FEATURE_RELEASE = 25;

  private record SharedInstance(ServiceInstance instance) implements InstanceProvider {
    @Override
    public <T> T runCall(Function<ServiceInstance, T> call) {
      return call.apply(instance);
    }
  }

  private final int containmentVersion;
  private final boolean chargesStepsToBatch;
  final InstanceProvider instances;

  /**
   * Instantiates {@code className}.
   *
   * @param entries the jar's entries by name
   * @param ruleSet under {@link RuleSet#RELEASE_0_3}, all calls share one instance, which keeps its
   *     caches and initializes each class at its first use
   */
  public MeteredService(
      Map<String, byte[]> entries, String className, int containmentVersion, RuleSet ruleSet)
      throws ReflectiveOperationException {
    if (containmentVersion > 2 && Runtime.version().feature() != JDK_FEATURE_RELEASE) {
      throw new UnsupportedOperationException(
          "containment version %d needs JDK %d, found %d"
              .formatted(containmentVersion, JDK_FEATURE_RELEASE, Runtime.version().feature()));
    }
    this.containmentVersion = containmentVersion;
    chargesStepsToBatch = containmentVersion > 1 && ruleSet == RuleSet.CURRENT;
    ClassInstrumenter instrumenter = new ClassInstrumenter(entries, containmentVersion, ruleSet);
    Map<ByteBuffer, byte[]> instrumentedClasses = new ConcurrentHashMap<>();
    UnaryOperator<byte[]> transformer =
        bytes ->
            instrumentedClasses.computeIfAbsent(
                ByteBuffer.wrap(bytes), _ -> instrumenter.instrumentClass(bytes));
    Supplier<ClassLoader> loaderFactory = () -> new JarClassLoader(entries, transformer);
    ReplayInstances.PoolFactory poolFactory =
        isStringHashOptimized ->
            new InstancePool(
                loaderFactory,
                className,
                ClassInstrumenter.listStatefulClasses(entries),
                containmentVersion,
                ruleSet,
                entries.values().stream().mapToLong(bytes -> bytes.length).sum(),
                isStringHashOptimized);
    instances =
        switch (ruleSet) {
          case RELEASE_0_3 ->
              new SharedInstance(
                  ServiceThreads.runOnNewThread(
                      containmentVersion,
                      () ->
                          new ServiceInstance(
                              loaderFactory.get(), className, containmentVersion, ruleSet)));
          case RELEASE_0_4 -> new ReplayInstances(poolFactory);
          case CURRENT -> poolFactory.createPool(/* isStringHashOptimized= */ false);
        };
  }

  public int getContainmentVersion() {
    return containmentVersion;
  }

  public String getName() {
    return callJar(Service::getName);
  }

  /** Implements {@link CachingService#executeWithRetry}. */
  public byte[] executeRequest(
      ServiceContext context,
      byte[] payload,
      ReplayMode mode,
      LongConsumer stepListener,
      Predicate<RuntimeException> prepareRetry) {
    // The result can be a buffer of the jar, which is then restored.
    Function<Service, byte[]> execution =
        service -> {
          // The mode applies inside the metered call, because each attempt has a meter of its own.
          // The line numbers of this class are in the traces of release 0.5.0.
          ReplayModes.applyMode(mode);
          try {
            return service.execute(context, payload.clone()).clone();
          } finally {
            stepListener.accept(chargesStepsToBatch ? CallMeter.getUsedSteps() : 0);
          }
        };
    InstanceProvider provider = instances.selectInstances(mode);
    if (containmentVersion == 0) {
      return executeUnderVersion0(context, provider, execution);
    }
    try {
      return containmentVersion == 1
          ? provider.runCall(instance -> executeAttempts(instance, execution, prepareRetry))
          : callJar(provider, execution);
    } catch (CallMeter.StepLimitError | CallMeter.DepthLimitError e) {
      throw new LimitExceededException(e);
    }
  }

  private byte[] executeUnderVersion0(
      ServiceContext context, InstanceProvider provider, Function<Service, byte[]> execution) {
    try {
      return callJar(provider, execution);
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

  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return callJar(service -> service.getRetentionMs(settings));
  }

  public int getRevision() {
    return callJar(Service::getRevision);
  }

  public void validateSettings(Map<String, String> settings) {
    callJar(
        service -> {
          service.validateSettings(settings);
          return settings;
        });
  }

  /** Both attempts have one call site, so that the service sees the same stack trace in each. */
  private static byte[] executeAttempts(
      ServiceInstance instance,
      Function<Service, byte[]> execution,
      Predicate<RuntimeException> prepareRetry) {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        return instance.meterAttempt(isFirstAttempt, () -> execution.apply(instance.getService()));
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

  <T> T callJar(Function<Service, T> call) {
    return callJar(instances, call);
  }

  private static <T> T callJar(InstanceProvider provider, Function<Service, T> call) {
    return provider.runCall(
        instance -> instance.meterCall(() -> call.apply(instance.getService())));
  }
}
