package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ForwardingEnvironment;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.host.ReplicaOutputs;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process that runs only a {@link ReplicaHost}. */
final class TestHost implements EventHandler {
  final ReplicaHost replicas;

  /** The host has missed an update, so the next one is full. */
  boolean needsFullUpdate = true;

  boolean serviceInstalled = true;
  long stateMemoryBytes = Long.MAX_VALUE;
  long stateCapacityBytes = Long.MAX_VALUE;

  long computeTaskCount;
  private final LocalClusterState clusterState;

  TestHost(
      HostContext context,
      CounterService service,
      InitialStateSource initialStates,
      ReplicaOutputs outputs) {
    clusterState = new LocalClusterState(context.cluster());
    HostContext wrapped =
        new HostContext(
            context.cluster(),
            context.host(),
            context.domain(),
            context.signer(),
            new HangingEnvironment(context.environment()));
    replicas =
        new ReplicaHost(
            wrapped,
            clusterState,
            _ -> serviceInstalled ? Optional.of(service) : Optional.empty(),
            initialStates,
            outputs);
  }

  void applyUpdate(ClusterUpdate update) {
    clusterState.applyUpdate(update);
    replicas.onUpdate(update);
  }

  @Override
  public void start() {
    replicas.start();
  }

  @Override
  public void onPeerMessage(int host, Channel channel, ByteString message) {
    replicas.onMessage(host, channel, message);
  }

  @Override
  public void onClientMessage(ClientConnection connection, ByteString message) {
    throw new UnsupportedOperationException("tests call ReplicaHost.onRequest directly");
  }

  @Override
  public HostStatus getStatus() {
    return HostStatus.newBuilder().addAllReplicas(replicas.getStatuses()).build();
  }

  /** Never completes a task in which the service hangs. */
  private final class HangingEnvironment extends ForwardingEnvironment {
    HangingEnvironment(Environment delegate) {
      super(delegate);
    }

    @Override
    public long getStateCapacityBytes() {
      return stateCapacityBytes;
    }

    @Override
    public long getStateMemoryBytes() {
      return stateMemoryBytes;
    }

    @Override
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
      computeTaskCount++;
      super.compute(
          () -> {
            try {
              return Optional.of(task.get());
            } catch (CounterService.HangError e) {
              return Optional.<T>empty();
            }
          },
          result -> result.ifPresent(callback));
    }
  }
}
