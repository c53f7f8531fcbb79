package io.cordon.manager.containment;

import java.util.function.Function;

/** Selects the instance on which a call runs. */
interface InstanceProvider {
  /** The result of {@code call} must not refer to an object that existed before it. */
  <T> T runCall(Function<ServiceInstance, T> call);
}
