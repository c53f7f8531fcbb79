package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.fixtures.ForwardingEnvironment;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Network;
import io.cordon.protocol.runtime.Workload;

/** An environment whose outgoing peer messages go to {@code sink}. */
final class InterceptedEnvironment extends ForwardingEnvironment implements Network {
  private final PeerMessageSink sink;

  InterceptedEnvironment(Environment delegate, PeerMessageSink sink) {
    super(delegate);
    this.sink = sink;
  }

  static HostContext wrapContext(HostContext context, PeerMessageSink sink) {
    return new HostContext(
        context.cluster(),
        context.host(),
        context.domain(),
        context.signer(),
        new InterceptedEnvironment(context.environment(), sink));
  }

  @Override
  public void send(int host, Channel channel, ByteString message) {
    sink.acceptMessage(host, channel, message);
  }

  @Override
  public void setSaturated(Workload workload, boolean saturated) {
    super.getNetwork().setSaturated(workload, saturated);
  }

  @Override
  public void setMembership(Membership membership) {
    super.getNetwork().setMembership(membership);
  }

  @Override
  public void prepareConnection(int host) {
    super.getNetwork().prepareConnection(host);
  }

  @Override
  public Network getNetwork() {
    return this;
  }
}
