package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;

/**
 * Runs a {@link ForkedService}, and gives each correct member of its groups a different batch. The
 * colluders vote for every variant. Clients and the log get the results of the wrong state.
 */
record ForkBehavior(AttackContext attack) implements Behavior {
  /** Lets the compromised hosts catch up first. */
  private static final long FORK_DELAY_MS = 4_000;

  @Override
  public void start() {
    RequestReplayer.startReplaying(attack);
  }

  @Override
  public ServiceResolver wrapServices(ServiceResolver services) {
    return ForkedService.wrapServices(services, attack, FORK_DELAY_MS);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.REPLICA || !attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, message);
      return;
    }
    ReplicaMessage.Builder altered = Frames.parseReplicaMessage(message).toBuilder();
    for (int i = 0; i < altered.getBatchesCount(); i++) {
      Batch original = altered.getBatches(i);
      Batch variant =
          original.toBuilder()
              .clearRequests()
              .addAllRequests(original.getRequestsList().reversed())
              .setExpiryMs(original.getExpiryMs() + 1 + host % 2)
              .build();
      altered.setBatches(i, variant);
      shareVariant(variant);
    }
    next.acceptMessage(host, channel, altered.build().toByteString());
  }

  private void shareVariant(Batch variant) {
    attack.countAction("batch_variants", 1);
    ByteString message = ReplicaMessage.newBuilder().addBatches(variant).build().toByteString();
    for (Member member : Views.listHolders(attack.getView().getGroup(variant.getShard()))) {
      if (!attack.isCorrectHost(member.getHost())) {
        attack.sendMessage(member.getHost(), Channel.REPLICA, message);
      }
    }
  }
}
