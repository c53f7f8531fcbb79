package io.cordon.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.TrafficClass;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Real transports on loopback, each with its own event loop. */
final class TestNetwork implements AutoCloseable {
  static final long TIMEOUT_SECONDS = 20;

  record Received(int host, Channel channel, ByteString message) {}

  final TestCluster cluster;
  private final List<AutoCloseable> resources = new ArrayList<>();

  TestNetwork(int domainCount, int hostsPerDomain) {
    cluster =
        TestCluster.newBuilder()
            .setDomains(domainCount, hostsPerDomain)
            .setScheme(Ed25519.INSTANCE)
            .customizeGenesis(TestNetwork::assignEndpoints)
            .build();
  }

  Host getEndpoint(int host) {
    return cluster.getRoster().getHost(host);
  }

  TestHost startHost(int host) throws IOException {
    return startHost(host, cluster.createHostSigner(host), 16);
  }

  TestHost startHost(int host, Signer signer, int maxClientConnections) throws IOException {
    return addResource(new TestHost(host, signer, maxClientConnections));
  }

  TestClient startClient() {
    return addResource(new TestClient());
  }

  <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(element).as("an element within %d s", TIMEOUT_SECONDS).isNotNull();
    return element;
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNs).as("time past the deadline").isNegative();
      Thread.sleep(5);
    }
  }

  static ByteString createMessage(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static void assignEndpoints(Genesis.Builder genesis) {
    // Linux answers on all of 127/8, which keeps other programs' source ports out of the way.
    boolean linux = System.getProperty("os.name").equals("Linux");
    List<Host.Builder> hosts = genesis.getMembershipBuilder().getHostsBuilderList();
    int basePort = ReservedPorts.reservePorts(linux ? 1 : hosts.size());
    for (int host = 0; host < hosts.size(); host++) {
      String address = linux ? "127.201.0." + (host + 1) : "127.0.0.1";
      hosts.get(host).setAddress(address).setPort(linux ? basePort : basePort + host);
    }
  }

  /** Records peer messages, and echoes client messages. */
  final class TestHost implements HostTransport.Receiver, Metrics, AutoCloseable {
    final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
    final Set<Integer> unexpectedHosts = ConcurrentHashMap.newKeySet();
    final Set<Channel> unsolicitedChannels = ConcurrentHashMap.newKeySet();
    final IoLoop loop = new IoLoop("test-host");
    final HostTransport transport;
    volatile BiConsumer<ClientConnection, ByteString> clientHandler = ClientConnection::send;
    private final Map<String, LongSupplier> metrics = new HashMap<>();
    private final Semaphore resumeSignal = new Semaphore(0);

    TestHost(int host, Signer signer, int maxClientConnections) throws IOException {
      Host endpoint = getEndpoint(host);
      InetSocketAddress address = new InetSocketAddress(endpoint.getAddress(), endpoint.getPort());
      var options =
          new HostTransport.Options(
              host, endpoint.getDomain(), signer, address, maxClientConnections);
      transport = new HostTransport(loop, cluster.getIdentity(), options, this, this);
      runOnLoop(transport::startAccepting);
    }

    void runOnLoop(Runnable task) {
      CompletableFuture.runAsync(task, loop.getExecutor()).join();
    }

    void send(int host, Channel channel, ByteString message) {
      runOnLoop(() -> transport.send(host, channel, message));
    }

    long getMetric(String name) {
      return CompletableFuture.supplyAsync(() -> readMetric(name), loop.getExecutor()).join();
    }

    /** The caller is on the loop. */
    long readMetric(String name) {
      return metrics.getOrDefault("transport_" + name, metrics.get(name)).getAsLong();
    }

    void pauseLoop() {
      CompletableFuture<Void> paused = new CompletableFuture<>();
      loop.getExecutor()
          .execute(
              () -> {
                paused.complete(null);
                resumeSignal.acquireUninterruptibly();
              });
      paused.join();
    }

    void resumeLoop() {
      resumeSignal.release();
    }

    @Override
    public TrafficClass classifyTraffic(int host, Channel channel) {
      return unexpectedHosts.contains(host) || unsolicitedChannels.contains(channel)
          ? TrafficClass.UNSOLICITED
          : TrafficClass.getExpectedClass(channel);
    }

    @Override
    public boolean isNeededPeer(int host) {
      return !unexpectedHosts.contains(host);
    }

    @Override
    public void onPeerMessage(int host, Channel channel, ByteString message) {
      inbox.add(new Received(host, channel, message));
    }

    @Override
    public void onClientMessage(ClientConnection connection, ByteString message) {
      clientHandler.accept(connection, message);
    }

    @Override
    public LongConsumer registerCounter(String name, String description) {
      AtomicLong value = new AtomicLong();
      metrics.put(name, value::get);
      return value::addAndGet;
    }

    @Override
    public void registerGauge(String name, String description, LongSupplier value) {
      metrics.put(name, value);
    }

    @Override
    public void close() {
      resumeLoop();
      loop.close();
    }
  }

  final class TestClient implements ClientTransport.Listener, AutoCloseable {
    final BlockingQueue<ByteString> inbox = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> failedHosts = new LinkedBlockingQueue<>();
    final ClientTransport transport = new ClientTransport(cluster.getIdentity(), this);

    void send(int host, ByteString message) {
      transport.send(host, getEndpoint(host), message);
    }

    @Override
    public void onMessage(int host, ByteString message) {
      inbox.add(message);
    }

    @Override
    public void onConnectionFailure(int host) {
      failedHosts.add(host);
    }

    @Override
    public void close() {
      transport.close();
    }
  }
}
