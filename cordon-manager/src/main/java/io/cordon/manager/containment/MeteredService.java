package io.cordon.manager.containment;

import io.cordon.api.BudgetExceededException;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Runs the instrumented service of a jar under a {@link CallMeter}. */
public record MeteredService(Service service) implements Service {
  /** The message of a failed resolution, for a class that only the jar could have supplied. */
  private static final Pattern BUNDLED_CLASS_NAME =
      Pattern.compile("(?!(javax?|jdk|sun|com/sun|io/cordon/api)/)\\S+");

  @Override
  public String getName() {
    return service.getName();
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    try {
      return CallMeter.meterCall(() -> service.execute(context, payload));
    } catch (CallMeter.StepLimitError e) {
      try {
        // The whole budget is charged, which bounds the number of such requests in a batch.
        context.chargeBudget(Long.MAX_VALUE);
      } catch (BudgetExceededException _) {
        // The context remembers it, and the error has the location in the service.
      }
      throw e;
    } catch (NoClassDefFoundError e) {
      if (e.getMessage() == null || !BUNDLED_CLASS_NAME.matcher(e.getMessage()).matches()) {
        throw e;
      }
      throw new MissingClassException(e);
    }
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return CallMeter.meterCall(() -> service.getRetentionMs(settings));
  }

  @Override
  public int getRevision() {
    return CallMeter.meterCall(service::getRevision);
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    service.validateSettings(settings);
  }

  /**
   * Every host has the same jar, so a class that it lacks is a result. The error is not the cause
   * of this exception, because execution treats a {@link LinkageError} as a failure of the host.
   */
  private static final class MissingClassException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingClassException(NoClassDefFoundError error) {
      super("the jar lacks " + error.getMessage());
      setStackTrace(error.getStackTrace());
    }
  }
}
