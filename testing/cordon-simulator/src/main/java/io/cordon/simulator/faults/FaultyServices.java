package io.cordon.simulator.faults;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.ForwardingEnvironment;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the service fail on the requests that one object orders in a range of log time. */
public final class FaultyServices {
  /** How the service fails. */
  public enum Mode {
    OUT_OF_MEMORY,
    NO_RETURN,
    RESULT_PER_HOST,
    RESULT_PER_CALL
  }

  private final Map<Integer, Long> startTimesMsByHost = new HashMap<>();
  private @Nullable IntConsumer callCharger;
  private BiPredicate<Integer, ServiceVersion> isLoaded = (_, _) -> true;
  private int taskCallCount;
  private @Nullable Mode mode;
  private int object;
  private long startTimeMs;
  private long endTimeMs;
  private long callCount;
  private boolean callHung;

  /** Sets the fault. No batch may have been ordered at {@code startTimeMs} or later. */
  public void setFault(Mode mode, int object, long startTimeMs, long endTimeMs) {
    this.mode = mode;
    this.object = object;
    this.startTimeMs = startTimeMs;
    this.endTimeMs = endTimeMs;
  }

  /** Makes the fault start at another time on {@code host}. */
  public void setHostStartTimeMs(int host, long hostStartTimeMs) {
    startTimesMsByHost.put(host, hostStartTimeMs);
  }

  /**
   * Makes a task end only after one further event for each of its service calls, in which {@code
   * charger} gets the host. Other events run in between, as they do beside a worker thread.
   */
  public void setCallCharger(IntConsumer charger) {
    callCharger = charger;
  }

  /** {@code condition} is tested whenever a host asks for a version, which it lacks while false. */
  public void setLoadCondition(BiPredicate<Integer, ServiceVersion> condition) {
    isLoaded = condition;
  }

  public void clearFault() {
    mode = null;
  }

  /** Returns the services of {@code host}. */
  public ServiceResolver createResolver(ServiceResolver correct, int host) {
    return version ->
        correct
            .findService(version)
            .filter(_ -> isLoaded.test(host, version))
            .map(service -> new FaultyService(service, host));
  }

  /** Returns a context that never completes a task in which the service hangs. */
  public HostContext wrapContext(HostContext context) {
    Environment environment =
        new ForwardingEnvironment(context.environment()) {
          @Override
          public <T> void compute(Supplier<T> task, Consumer<T> callback) {
            // The simulated host runs a task and its callback in one event.
            super.compute(
                () -> {
                  callHung = false;
                  taskCallCount = 0;
                  return task.get();
                },
                result -> {
                  if (!callHung) {
                    chargeCalls(taskCallCount, () -> callback.accept(result));
                  }
                });
          }

          private void chargeCalls(int remainingCount, Runnable onCharged) {
            if (remainingCount > 0 && callCharger instanceof IntConsumer charger) {
              schedule(
                  0,
                  () -> {
                    charger.accept(context.host());
                    chargeCalls(remainingCount - 1, onCharged);
                  });
            } else {
              onCharged.run();
            }
          }
        };
    return new HostContext(
        context.cluster(), context.host(), context.domain(), context.signer(), environment);
  }

  private final class FaultyService implements Service {
    private final Service correct;
    private final int host;

    FaultyService(Service correct, int host) {
      this.correct = correct;
      this.host = host;
    }

    @Override
    public String getName() {
      return correct.getName();
    }

    @Override
    public OptionalLong getRetentionMs(Map<String, String> settings) {
      return correct.getRetentionMs(settings);
    }

    @Override
    public byte[] execute(ServiceContext context, byte[] payload) {
      taskCallCount++;
      long timeMs = context.getLogTimeMs();
      if (mode == null
          || context.getObjectIndex() != object
          || timeMs < startTimesMsByHost.getOrDefault(host, startTimeMs)
          || timeMs >= endTimeMs) {
        return correct.execute(context, payload);
      }
      long value =
          switch (mode) {
            case OUT_OF_MEMORY -> throw new OutOfMemoryError("injected");
            case NO_RETURN -> {
              callHung = true;
              throw new InternalError("unwinds a call that hangs");
            }
            case RESULT_PER_HOST -> host;
            case RESULT_PER_CALL -> callCount++;
          };
      byte[] result = Digests.encodeLong(value).toByteArray();
      context.put(new byte[1], result);
      return result;
    }
  }
}
