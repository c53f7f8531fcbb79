package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.transport.ClientTransport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sends any bytes to the hosts of a test cluster, without the checks of the client library. */
final class RawClient implements ClientTransport.Listener, AutoCloseable {
  private final TestCluster keys;
  private final ClientTransport transport;
  private final AtomicLong nextCallId = new AtomicLong();
  private final Map<Long, CompletableFuture<ManagerMessage>> calls = new ConcurrentHashMap<>();
  private final CompletableFuture<Integer> firstFailure = new CompletableFuture<>();

  RawClient(TestCluster keys) {
    this.keys = keys;
    transport = new ClientTransport(keys.getIdentity(), this);
  }

  CompletableFuture<ManagerMessage> sendCall(int host, ClientMessage.Builder call) {
    CompletableFuture<ManagerMessage> reply = new CompletableFuture<>();
    long callId = nextCallId.incrementAndGet();
    calls.put(callId, reply);
    transport.send(
        host, keys.getRoster().getHost(host), call.setCallId(callId).build().toByteString());
    return reply.orTimeout(60, TimeUnit.SECONDS);
  }

  CompletableFuture<ManagerMessage> sendRequest(int host, SignedRequest request) {
    return sendCall(host, ClientMessage.newBuilder().setRequest(request));
  }

  /** Completes with the first host whose connection closed. */
  CompletableFuture<Integer> getFirstFailure() {
    return firstFailure;
  }

  @Override
  public void onMessage(int host, ByteString message) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    if (calls.remove(reply.getCallId()) instanceof CompletableFuture<ManagerMessage> call) {
      call.complete(reply);
    }
  }

  @Override
  public void onConnectionFailure(int host) {
    firstFailure.complete(host);
  }

  @Override
  public void close() {
    transport.close();
  }
}
