package io.cordon.simulator.faults;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.crypto.Digests;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Makes the service fail on the requests that one object orders in a range of log time. */
public final class FaultyServices {
  /** How the service fails. */
  public enum Mode {
    OUT_OF_MEMORY,
    RESULT_PER_HOST,
    RESULT_PER_CALL
  }

  private @Nullable Mode mode;
  private int object;
  private long startTimeMs;
  private long endTimeMs;
  private long callCount;

  /** Sets the fault. No batch may have been ordered at {@code startTimeMs} or later. */
  public void setFault(Mode mode, int object, long startTimeMs, long endTimeMs) {
    this.mode = mode;
    this.object = object;
    this.startTimeMs = startTimeMs;
    this.endTimeMs = endTimeMs;
  }

  /** Returns the services of {@code host}. */
  public ServiceResolver createResolver(ServiceResolver correct, int host) {
    return version -> correct.findService(version).map(service -> new FaultyService(service, host));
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
      long timeMs = context.getLogTimeMs();
      if (mode == null
          || context.getObjectIndex() != object
          || timeMs < startTimeMs
          || timeMs >= endTimeMs) {
        return correct.execute(context, payload);
      }
      long value =
          switch (mode) {
            case OUT_OF_MEMORY -> throw new OutOfMemoryError("injected");
            case RESULT_PER_HOST -> host;
            case RESULT_PER_CALL -> callCount++;
          };
      byte[] result = Digests.encodeLong(value).toByteArray();
      context.put(new byte[1], result);
      return result;
    }
  }
}
