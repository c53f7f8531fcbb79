package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientOptions;
import io.cordon.client.core.ClientCore;
import io.cordon.client.core.ClientEnvironment;
import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedClientConnection;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The production client core on the simulated network. */
final class SimulatedClient implements ClientEnvironment {
  private static final ClientOptions OPTIONS = new ClientOptions(1, 10_000);
  private static final Latency COMPUTE_LATENCY = new Latency(20, 500);

  private static final long CALL_TIMEOUT_MS = 5_000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final ClientCore core;
  private final LogTimeEstimator logTime;
  private final Map<Integer, SimulatedClientConnection> connections = new HashMap<>();
  private final Map<Long, Consumer<ManagerMessage>> callbacksByCallId = new HashMap<>();

  /** Delays each call before it enters the network. Lowering it reorders calls. */
  long sendDelayMs;

  /** Sees each reply with its host, before the core verifies it. */
  BiConsumer<Integer, ByteString> replyListener = (_, _) -> {};

  /** The core counts its call ids from zero. */
  private long nextCallId = 1L << 62;

  SimulatedClient(SimulatedCluster cluster, LongSupplier clockSkewMs) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = cluster.createRandom();
    logTime =
        new LogTimeEstimator(
            () -> scheduler.getWallTimeMs() + clockSkewMs.getAsLong(), scheduler::getTimeMs);
    core = new ClientCore(cluster.getTestCluster().getIdentity(), OPTIONS, this);
  }

  ClientCore getCore() {
    return core;
  }

  /** After a timeout, {@code callback} gets a message without a reply. */
  void callHost(int host, ClientMessage.Builder call, Consumer<ManagerMessage> callback) {
    long callId = nextCallId++;
    callbacksByCallId.put(callId, callback);
    send(host, Host.getDefaultInstance(), call.setCallId(callId).build().toByteString());
    schedule(
        CALL_TIMEOUT_MS, () -> completeCall(ManagerMessage.newBuilder().setCallId(callId).build()));
  }

  @Override
  public LogTimeEstimator getLogTimeEstimator() {
    return logTime;
  }

  @Override
  public long getMonotonicTimeMs() {
    return scheduler.getTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    scheduler.scheduleMs(delayMs, task);
  }

  @Override
  public <T> void compute(int affinity, Supplier<T> task, Consumer<T> callback) {
    scheduler.scheduleUs(COMPUTE_LATENCY.drawUs(random), () -> callback.accept(task.get()));
  }

  @Override
  public void send(int host, Host endpoint, ByteString message) {
    Runnable sender =
        () -> connections.computeIfAbsent(host, this::connectToHost).sendToHost(message);
    if (sendDelayMs == 0) {
      sender.run();
    } else {
      schedule(sendDelayMs, sender);
    }
  }

  private SimulatedClientConnection connectToHost(int host) {
    return cluster
        .getNetwork()
        .connectClient(
            host,
            reply -> {
              replyListener.accept(host, reply);
              if (callbacksByCallId.isEmpty()
                  || !completeCall(Messages.parseTrusted(ManagerMessage.parser(), reply))) {
                core.onMessage(host, reply);
              }
            },
            () -> {
              connections.remove(host);
              core.onConnectionFailure(host);
            });
  }

  private boolean completeCall(ManagerMessage reply) {
    Consumer<ManagerMessage> callback = callbacksByCallId.remove(reply.getCallId());
    if (callback != null) {
      callback.accept(reply);
    }
    return callback != null;
  }
}
