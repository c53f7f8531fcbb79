package io.cordon.simulator;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Returns the results of another service, and can make each request access 128 KB of state too. */
final class LargeValueService implements Service {
  private static final int VALUE_BYTES = 16_000;
  private static final int VALUE_COUNT = 500;
  private static final int VALUES_PER_REQUEST = 8;

  private final Service delegate;
  private final Predicate<ServiceContext> requestFilter;

  /** {@code requestFilter} selects the requests that access the large values. */
  LargeValueService(Service delegate, Predicate<ServiceContext> requestFilter) {
    this.delegate = delegate;
    this.requestFilter = requestFilter;
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    if (requestFilter.test(context)) {
      accessNextValues(context);
    }
    return delegate.execute(context, payload);
  }

  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    delegate.validateSettings(settings);
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return delegate.getRetentionMs(settings);
  }

  @Override
  public int getRevision() {
    return delegate.getRevision();
  }

  @Override
  public Optional<Service> findRevision(int revision) {
    return delegate
        .findRevision(revision)
        .map(service -> new LargeValueService(service, requestFilter));
  }

  private static void accessNextValues(ServiceContext context) {
    byte[] cursorKey = new byte[2];
    int cursor = context.get(cursorKey).map(value -> ByteBuffer.wrap(value).getInt()).orElse(0);
    for (int offset = 1; offset <= VALUES_PER_REQUEST; offset++) {
      byte[] key =
          ByteBuffer.allocate(Integer.BYTES).putInt((cursor + offset) % VALUE_COUNT).array();
      if (context.get(key).isEmpty()) {
        context.put(key, new byte[VALUE_BYTES]);
      }
      context.put(cursorKey, key);
    }
  }
}
