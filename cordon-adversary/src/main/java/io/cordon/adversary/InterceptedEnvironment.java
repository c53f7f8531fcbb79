package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Network;
import io.cordon.protocol.runtime.Storage;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An environment whose outgoing peer messages go to {@code sink}. */
record InterceptedEnvironment(Environment delegate, PeerMessageSink sink)
    implements Environment, Network {
  @Override
  public void send(int host, Channel channel, ByteString message) {
    sink.acceptMessage(host, channel, message);
  }

  @Override
  public void setMembership(Membership membership) {
    delegate.getNetwork().setMembership(membership);
  }

  @Override
  public void prepareConnection(int host) {
    delegate.getNetwork().prepareConnection(host);
  }

  @Override
  public Network getNetwork() {
    return this;
  }

  @Override
  public long getWallTimeMs() {
    return delegate.getWallTimeMs();
  }

  @Override
  public long getMonotonicTimeMs() {
    return delegate.getMonotonicTimeMs();
  }

  @Override
  public long getStateMemoryBytes() {
    return delegate.getStateMemoryBytes();
  }

  @Override
  public long getBusyTimeMs() {
    return delegate.getBusyTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    delegate.schedule(delayMs, task);
  }

  @Override
  public void defer(Runnable task) {
    delegate.defer(task);
  }

  @Override
  public <T> void compute(Supplier<T> task, Consumer<T> callback) {
    delegate.compute(task, callback);
  }

  @Override
  public Storage getLogStorage() {
    return delegate.getLogStorage();
  }

  @Override
  public Storage getSnapshotStorage() {
    return delegate.getSnapshotStorage();
  }

  @Override
  public Metrics getMetrics() {
    return delegate.getMetrics();
  }
}
