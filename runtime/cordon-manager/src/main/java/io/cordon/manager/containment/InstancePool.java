package io.cordon.manager.containment;

import io.cordon.execution.RuleSet;
import io.cordon.manager.jdkhooks.ServiceThread;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives each call an instance that no other call is using, in the state that the jar's initializers
 * left. So neither the result of a call nor its steps depend on what this host executed before. See
 * journal/request-isolation.md.
 *
 * <p>There are as many instances as there have been concurrent calls, within the {@link
 * InstanceHeap}.
 */
final class InstancePool implements InstanceProvider {
  /** The other half of the heap is for the calls, and for loading a jar. */
  private static final InstanceHeap SHARED_HEAP =
      new InstanceHeap(Runtime.getRuntime().maxMemory() / 2);

  private final Supplier<ClassLoader> loaderFactory;
  private final String serviceClassName;
  private final List<String> statefulClassNames;
  private final int containmentVersion;
  private final RuleSet ruleSet;
  private final boolean isStringHashOptimized;
  private final InstanceHeap heap;
  private final InstanceHeap.Account account;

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
      RuleSet ruleSet,
      long jarBytes,
      boolean isStringHashOptimized)
      throws ReflectiveOperationException {
    this.isStringHashOptimized = isStringHashOptimized;
    this.ruleSet = ruleSet;
    this.loaderFactory = loaderFactory;
    this.serviceClassName = serviceClassName;
    this.statefulClassNames = statefulClassNames;
    this.containmentVersion = containmentVersion;
    callPermits = new Semaphore(containmentVersion == 0 ? 1 : Integer.MAX_VALUE);
    heap = containmentVersion == 0 ? new InstanceHeap(Long.MAX_VALUE) : SHARED_HEAP;
    heap.prepareLoad();
    ServiceInstance first = runInitializers(this::createFirstInstance);
    // The jar's size stands for the classes of an instance.
    account = new InstanceHeap.Account(first.getSnapshotBytes(), jarBytes);
    var _ = heap.acquireInstance(account);
    heap.releaseInstance(account, first);
  }

  @Override
  public <T> T runCall(Function<ServiceInstance, T> call) {
    callPermits.acquireUninterruptibly();
    try {
      return runWithInstance(call);
    } finally {
      callPermits.release();
    }
  }

  private <T> T runWithInstance(Function<ServiceInstance, T> call) {
    ServiceInstance instance = heap.acquireInstance(account);
    try {
      ServiceInstance acquired = instance == null ? createFurtherInstance() : instance;
      instance = acquired;
      return acquired.callAndRestore(() -> call.apply(acquired));
    } finally {
      heap.releaseInstance(account, instance != null && instance.isRestored() ? instance : null);
    }
  }

  private ServiceInstance createFurtherInstance() {
    try {
      return runInitializers(
          () -> {
            ServiceInstance instance = createInstance();
            instance.takeSnapshot(statefulClassNames, sharedObjects::containsObject);
            return instance;
          });
    } catch (OutOfMemoryError e) {
      // The parent repeats the call for this class of error.
      throw e;
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      // The first instance was created, so the failure is this host's and must not become a result.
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
    return ServiceThreads.runOnNewThread(
        containmentVersion,
        () -> {
          ServiceThread.setStringHashOptimized(isStringHashOptimized);
          return call.call();
        });
  }

  @Override
  public boolean hasSmallInstances() {
    return account.isSmall;
  }
}
