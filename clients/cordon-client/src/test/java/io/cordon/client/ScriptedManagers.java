package io.cordon.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cordon.fixtures.RecordedMetrics;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.transport.HostTransport;
import io.cordon.transport.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Four hosts on loopback that answer a real client from one {@link ScriptedAuthority}. They confirm
 * no audit.
 */
final class ScriptedManagers implements HostTransport.Receiver, AutoCloseable {
  static final int HOST_COUNT = 4;

  /** No other program's source port is on this address. */
  private static final String ADDRESS =
      System.getProperty("os.name").equals("Linux") ? "127.202.0.1" : "127.0.0.1";

  final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(HOST_COUNT, 1)
          .setObjects(2, HOST_COUNT)
          .setClientCount(2)
          .setScheme(Ed25519.INSTANCE)
          .customizeGenesis(ScriptedManagers::assignEndpoints)
          .build();
  final List<Request> receivedRequests = new CopyOnWriteArrayList<>();
  volatile boolean rejecting;

  /** Unknown bytes that are added to each reply. */
  volatile int paddingBytes;

  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final Map<Integer, IoLoop> loopsByHost = new HashMap<>();

  ScriptedManagers() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      startHost(host, cluster.getRoster().getHost(host).getPort());
    }
  }

  synchronized void changeState(Consumer<ScriptedAuthority> change) {
    change.accept(authority);
  }

  void moveHost(int host) throws IOException {
    IoLoop previousLoop = loopsByHost.get(host);
    int port = ReservedPorts.reservePorts(1);
    startHost(host, port);
    previousLoop.close();
    changeState(state -> state.moveHost(host, port, System.currentTimeMillis()));
  }

  @Override
  public void close() {
    loopsByHost.values().forEach(IoLoop::close);
  }

  @Override
  public TrafficClass classifyTraffic(int host, Channel channel) {
    return TrafficClass.getExpectedClass(channel);
  }

  @Override
  public void onPeerMessage(int host, Channel channel, ByteString message) {}

  @Override
  public synchronized void onClientMessage(ClientConnection connection, ByteString message) {
    ClientMessage call = Messages.parseTrusted(ClientMessage.parser(), message);
    ManagerMessage.Builder reply = ManagerMessage.newBuilder().setCallId(call.getCallId());
    if (call.hasStateQuery()) {
      reply.setState(authority.certifyState(System.currentTimeMillis()));
    } else if (call.hasHistoryQuery()) {
      reply.setHistory(authority.createHistoryPage(call.getHistoryQuery(), Integer.MAX_VALUE));
    } else if (call.hasReceiptAudit() && call.getReceiptAudit().getHeadersCount() == 0) {
      reply
          .getAuditResultBuilder()
          .setEpoch(authority.getEpoch())
          .setLogTimeMs(System.currentTimeMillis());
    } else if (call.hasRequest()) {
      Request request = call.getRequest().getRequest();
      receivedRequests.add(request);
      if (rejecting) {
        reply.getRefusalBuilder().setReason(RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC);
      } else {
        reply.setReceipt(authority.createReceipt(request, ByteString.EMPTY));
      }
    } else {
      return;
    }
    UnknownFieldSet.Field padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[paddingBytes]))
            .build();
    if (paddingBytes > 0) {
      reply.setUnknownFields(UnknownFieldSet.newBuilder().addField(1_000, padding).build());
    }
    connection.send(reply.build().toByteString());
  }

  private void startHost(int host, int port) throws IOException {
    IoLoop loop = new IoLoop("scripted-manager");
    loopsByHost.put(host, loop);
    var options =
        new HostTransport.Options(
            host, host, cluster.createHostSigner(host), new InetSocketAddress(ADDRESS, port), 16);
    var transport =
        new HostTransport(loop, cluster.getIdentity(), options, new RecordedMetrics(), this);
    loop.getExecutor().execute(transport::startAccepting);
  }

  private static void assignEndpoints(Genesis.Builder genesis) {
    int basePort = ReservedPorts.reservePorts(HOST_COUNT);
    for (int host = 0; host < HOST_COUNT; host++) {
      genesis
          .getMembershipBuilder()
          .getHostsBuilder(host)
          .setAddress(ADDRESS)
          .setPort(basePort + host);
    }
  }
}
