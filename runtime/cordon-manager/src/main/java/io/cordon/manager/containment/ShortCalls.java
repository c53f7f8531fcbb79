package io.cordon.manager.containment;

import io.cordon.api.Service;
import io.cordon.execution.ExecutionLimits;
import io.cordon.execution.ServiceFailures;
import io.cordon.manager.jdkhooks.ServiceThread;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a jar that release 0.5.0 lacked. They are not in {@link MeteredService}, because a
 * replay of that release under containment version 0 can see the line numbers of its callers.
 */
public final class ShortCalls {
  /** It is below one block of steps, so such a call costs its batch nothing. */
  private static final int MAX_STEPS = ExecutionLimits.STEP_BLOCK_SIZE / 4;

  /** {@code result} is null if the call has thrown. */
  @SuppressWarnings("ArrayRecordComponent") // Outcomes are never compared.
  public record Outcome(byte @Nullable [] result, boolean exceedsLimit) {}

  private ShortCalls() {}

  public static List<String> getRoles(MeteredService service) {
    return service.callJar(jar -> List.copyOf(jar.getRoles()));
  }

  /** Under the earlier containment versions, a call can observe more than its context. */
  public static boolean supportsSpeculation(MeteredService service) {
    return service.getContainmentVersion() > 2 && service.instances.hasSmallInstances();
  }

  /** Runs {@code execution} with a low step limit. It throws only a failure of this host. */
  public static Outcome executeCall(MeteredService service, Function<Service, byte[]> execution) {
    try {
      return new Outcome(
          service.callJar(jar -> meterCall(jar, execution)), /* exceedsLimit= */ false);
    } catch (Throwable thrown) {
      if (ServiceFailures.findLocalFailure(thrown) instanceof Error failure) {
        throw failure;
      }
      return new Outcome(/* result= */ null, thrown instanceof CallMeter.StepLimitError);
    }
  }

  /** Returns null outside a short call. */
  static @Nullable CallMeter findMeter() {
    return (CallMeter) ServiceThread.getMeter();
  }

  private static byte[] meterCall(Service jar, Function<Service, byte[]> execution) {
    ServiceThread.setMeter(CallMeter.lowerStepLimit(MAX_STEPS));
    try {
      return execution.apply(jar);
    } finally {
      ServiceThread.setMeter(null);
    }
  }
}
