package io.cordon.manager.containment;

import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.manager.jdkhooks.ServiceThread;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The instances that replay release 0.4.0, whose compiler decided whether the hash of a string
 * outside Latin-1 threw in the jar's initializers. A jar gets a second pool only if it has thrown.
 */
final class ReplayInstances implements InstanceProvider {
  interface PoolFactory {
    InstancePool createPool(boolean isStringHashOptimized) throws ReflectiveOperationException;
  }

  private final PoolFactory factory;
  private final InstancePool defaultPool;
  private @Nullable InstancePool optimizedPool;

  ReplayInstances(PoolFactory factory) throws ReflectiveOperationException {
    this.factory = factory;
    long previousFailureCount = ServiceThread.getHashFailureCount();
    InstancePool pool;
    try {
      pool = factory.createPool(/* isStringHashOptimized= */ false);
      optimizedPool = ServiceThread.getHashFailureCount() == previousFailureCount ? pool : null;
    } catch (ReflectiveOperationException | RuntimeException | LinkageError _) {
      // Release 0.4.0 has executed this jar, so its JVM had optimized the hash.
      pool = factory.createPool(/* isStringHashOptimized= */ true);
      optimizedPool = pool;
    }
    defaultPool = pool;
  }

  @Override
  public <T> T runCall(Function<ServiceInstance, T> call) {
    return defaultPool.runCall(call);
  }

  @Override
  public InstanceProvider selectInstances(ReplayMode mode) {
    return mode.optimizesInitializerHash() ? loadOptimizedPool() : defaultPool;
  }

  private synchronized InstancePool loadOptimizedPool() {
    if (optimizedPool == null) {
      try {
        optimizedPool = factory.createPool(/* isStringHashOptimized= */ true);
      } catch (ReflectiveOperationException | RuntimeException | LinkageError _) {
        // Release 0.4.0 could not have executed such an instance either.
        optimizedPool = defaultPool;
      }
    }
    return optimizedPool;
  }
}
