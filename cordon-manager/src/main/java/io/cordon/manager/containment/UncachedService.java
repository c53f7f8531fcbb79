package io.cordon.manager.containment;

import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Executes each request of {@code origin} in a new class loader. */
record UncachedService(MeteredService origin, Runnable onLimitExceeded) implements CachingService {
  @Override
  public String getName() {
    return origin.getName();
  }

  @Override
  public int getRevision() {
    return origin.getRevision();
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return origin.getRetentionMs(settings);
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    return executeWithRetry(context, payload, _ -> false);
  }

  @Override
  public byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
    try {
      return origin.createSingleUseInstance().executeWithRetry(context, payload, prepareRetry);
    } catch (LimitExceededException e) {
      onLimitExceeded.run();
      throw e;
    }
  }
}
