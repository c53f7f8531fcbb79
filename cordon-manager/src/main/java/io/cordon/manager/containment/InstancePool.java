package io.cordon.manager.containment;

import io.cordon.execution.RuleSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives each call an instance that no other call is using, in the state that the jar's initializers
 * left. So neither the result of a call nor its steps depend on what this host executed before. See
 * journal/request-isolation.md.
 *
 * <p>There are as many instances as there have been concurrent calls.
 */
final class InstancePool implements InstanceProvider {
  private final Supplier<ClassLoader> loaderFactory;
  private final String serviceClassName;
  private final List<String> statefulClassNames;
  private final int containmentVersion;
  private final RuleSet ruleSet;
  private final Deque<ServiceInstance> idleInstances = new ConcurrentLinkedDeque<>();

  /**
   * What two instances both reach belongs to the whole JVM, such as a charset or a logger, and must
   * not be restored.
   */
  private final IdentitySet sharedObjects = new IdentitySet();

  /** Containment version 0 has one instance, because only the first sees the host's defaults. */
  private final Semaphore callPermits;

  InstancePool(
      Supplier<ClassLoader> loaderFactory,
      String serviceClassName,
      List<String> statefulClassNames,
      int containmentVersion,
      RuleSet ruleSet)
      throws ReflectiveOperationException {
    this.ruleSet = ruleSet;
    this.loaderFactory = loaderFactory;
    this.serviceClassName = serviceClassName;
    this.statefulClassNames = statefulClassNames;
    this.containmentVersion = containmentVersion;
    callPermits = new Semaphore(containmentVersion == 0 ? 1 : Integer.MAX_VALUE);
    idleInstances.push(runInitializers(this::createFirstInstance));
  }

  @Override
  public <T> T runCall(Function<ServiceInstance, T> call) {
    callPermits.acquireUninterruptibly();
    try {
      ServiceInstance instance = acquireInstance();
      try {
        return instance.callAndRestore(() -> call.apply(instance));
      } finally {
        if (instance.isRestored()) {
          idleInstances.push(instance);
        }
      }
    } finally {
      callPermits.release();
    }
  }

  private ServiceInstance acquireInstance() {
    if (idleInstances.poll() instanceof ServiceInstance idle) {
      return idle;
    }
    try {
      return runInitializers(
          () -> {
            ServiceInstance instance = createInstance();
            instance.takeSnapshot(statefulClassNames, sharedObjects::containsObject);
            return instance;
          });
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      // Other instances exist, so the failure is this host's and must not become a result.
      throw new InternalError(serviceClassName + " cannot be instantiated again", e);
    }
  }

  private ServiceInstance createFirstInstance() throws ReflectiveOperationException {
    ServiceInstance instance = containmentVersion == 0 ? createInstance() : null;
    IdentitySet otherObjects = new IdentitySet();
    createInstance().takeSnapshot(statefulClassNames, object -> !otherObjects.addObject(object));
    if (instance == null) {
      instance = createInstance();
    }
    instance.takeSnapshot(
        statefulClassNames,
        object -> otherObjects.containsObject(object) && sharedObjects.addObject(object));
    return instance;
  }

  private ServiceInstance createInstance() throws ReflectiveOperationException {
    return new ServiceInstance(loaderFactory.get(), serviceClassName, containmentVersion, ruleSet);
  }

  /** A jar can compare a call's thread with its initializers', so they always differ. */
  private <T, X extends Throwable> T runInitializers(ScopedValue.CallableOp<T, X> call) throws X {
    return ServiceThreads.runOnNewThread(containmentVersion, call);
  }
}
