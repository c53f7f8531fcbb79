package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.consensus.LogApplication;
import io.cordon.execution.ServiceResolver;
import io.cordon.node.Node;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ReceiptReplies;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.replica.host.InitialStateSource;
import java.util.List;
import java.util.function.Consumer;

/** A correct {@link Node} whose inputs and outputs pass through behaviors, in the order given. */
public final class CompromisedNode implements EventHandler {
  private final List<Behavior> behaviors;
  private final Node node;
  private final PeerMessageSink inbound;

  public CompromisedNode(
      HostContext context,
      ServiceResolver services,
      InitialStateSource initialStates,
      List<Behavior> behaviors) {
    this.behaviors = behaviors;
    PeerMessageSink outbound = context.environment().getNetwork()::send;
    ServiceResolver wrappedServices = services;
    for (Behavior behavior : behaviors.reversed()) {
      PeerMessageSink next = outbound;
      outbound = (host, channel, message) -> behavior.sendToPeer(host, channel, message, next);
      wrappedServices = behavior.wrapServices(wrappedServices);
    }
    HostContext interceptedContext = InterceptedEnvironment.wrapContext(context, outbound);
    node = new Node(interceptedContext, wrappedServices, initialStates, this::wrapApplication);
    PeerMessageSink chain = node::onPeerMessage;
    for (Behavior behavior : behaviors.reversed()) {
      PeerMessageSink next = chain;
      chain = (host, channel, message) -> behavior.receiveFromPeer(host, channel, message, next);
    }
    inbound = chain;
  }

  @Override
  public void start() {
    behaviors.forEach(behavior -> behavior.attachNode(node));
    node.start();
    behaviors.forEach(Behavior::start);
  }

  @Override
  public TrafficClass classifyTraffic(int host, Channel channel) {
    return node.classifyTraffic(host, channel);
  }

  @Override
  public void onPeerMessage(int host, Channel channel, ByteString message) {
    inbound.acceptMessage(host, channel, message);
  }

  @Override
  public void onPeerDisconnected(int host) {
    node.onPeerDisconnected(host);
  }

  @Override
  public void onClientMessage(ClientConnection connection, ByteString message) {
    Consumer<ByteString> replies = connection::send;
    for (Behavior behavior : behaviors.reversed()) {
      Consumer<ByteString> next = replies;
      replies = reply -> behavior.sendToClient(reply, next);
    }
    ClientConnection intercepted = new InterceptedConnection(connection, replies);
    Consumer<ByteString> calls = call -> node.onClientMessage(intercepted, call);
    for (Behavior behavior : behaviors.reversed()) {
      Consumer<ByteString> next = calls;
      calls = call -> behavior.receiveFromClient(connection, call, next);
    }
    calls.accept(message);
  }

  @Override
  public HostStatus getStatus() {
    return node.getStatus();
  }

  private LogApplication wrapApplication(LogApplication application) {
    LogApplication wrapped = application;
    for (Behavior behavior : behaviors) {
      wrapped = behavior.wrapApplication(wrapped);
    }
    return wrapped;
  }

  private record InterceptedConnection(ClientConnection delegate, Consumer<ByteString> replies)
      implements ClientConnection {
    @Override
    public long getId() {
      return delegate.getId();
    }

    @Override
    public void send(ByteString message) {
      ReceiptReplies.splitReplies(
          Messages.parseTrusted(ManagerMessage.parser(), message),
          reply -> replies.accept(reply.toByteString()));
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
