package io.cordon.manager.serviceprocess;

import io.cordon.api.ServiceContext;
import java.util.Optional;

/** The context that a jar gets. It has one class, so a jar cannot tell how its call is run. */
final class RemoteContext implements ServiceContext {
  private final ServiceContext delegate;

  RemoteContext(ServiceContext delegate) {
    this.delegate = delegate;
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    return delegate.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    delegate.put(key, value);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    delegate.put(key, value, expiresAtMs);
  }

  @Override
  public void delete(byte[] key) {
    delegate.delete(key);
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
