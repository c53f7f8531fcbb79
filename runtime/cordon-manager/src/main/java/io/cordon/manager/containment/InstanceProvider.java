package io.cordon.manager.containment;

import io.cordon.execution.CachingService.ReplayMode;
import java.util.function.Function;

/** Selects the instance on which a call runs. */
interface InstanceProvider {
  /** The result of {@code call} must not refer to an object that existed before it. */
  <T> T runCall(Function<ServiceInstance, T> call);

  /** Returns whether restoring an instance takes less time than a round trip to the parent. */
  default boolean hasSmallInstances() {
    return false;
  }

  /** Returns the instances whose initializers ran as {@code mode} requires. */
  default InstanceProvider selectInstances(ReplayMode mode) {
    return this;
  }
}
