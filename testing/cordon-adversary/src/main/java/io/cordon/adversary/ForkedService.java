package io.cordon.adversary;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.ServiceResolver;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Approves requests and discards their writes, from a log time on that all colluders share. They
 * therefore have one wrong state, which they can certify and transfer if they have a quorum.
 */
record ForkedService(Service delegate, AttackContext attack, long delayMs) implements Service {
  static ServiceResolver wrapServices(
      ServiceResolver services, AttackContext attack, long delayMs) {
    return version ->
        services.findService(version).map(service -> new ForkedService(service, attack, delayMs));
  }

  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return delegate.getRetentionMs(settings);
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    boolean forked =
        context.getLogTimeMs() >= attack.coalition().getStartTimeMs() + delayMs
            && attack.enabled().getAsBoolean();
    return delegate.execute(forked ? new ReadOnlyContext(context, attack) : context, payload);
  }

  private record ReadOnlyContext(ServiceContext delegate, AttackContext attack)
      implements ServiceContext {
    @Override
    public void put(byte[] key, byte[] value) {
      attack.countAction("writes_discarded", 1);
    }

    @Override
    public void put(byte[] key, byte[] value, long expiresAtMs) {
      put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      put(key, key);
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
      return delegate.get(key);
    }

    @Override
    public long getCallerId() {
      return delegate.getCallerId();
    }

    @Override
    public boolean hasRole(String role) {
      return delegate.hasRole(role);
    }

    @Override
    public long getLogTimeMs() {
      return delegate.getLogTimeMs();
    }

    @Override
    public int getObjectIndex() {
      return delegate.getObjectIndex();
    }

    @Override
    public int getObjectCount() {
      return delegate.getObjectCount();
    }

    @Override
    public Optional<String> getSetting(String name) {
      return delegate.getSetting(name);
    }

    @Override
    public void chargeBudget(long units) {
      delegate.chargeBudget(units);
    }
  }
}
