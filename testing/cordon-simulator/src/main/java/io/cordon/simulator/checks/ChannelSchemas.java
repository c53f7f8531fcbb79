package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.node.proto.FeedMessage;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.TransferMessage;

/** The message type that a host receives on each channel. */
public final class ChannelSchemas {
  private ChannelSchemas() {}

  public static Descriptor getType(Channel channel) {
    return switch (channel) {
      case CONSENSUS, CATCH_UP, FAILOVER -> ConsensusMessage.getDescriptor();
      case FEED -> FeedMessage.getDescriptor();
      case SUBMISSION -> Payload.getDescriptor();
      case REPLICA -> ReplicaMessage.getDescriptor();
      case TRANSFER -> TransferMessage.getDescriptor();
      case EVIDENCE -> RelayMessage.getDescriptor();
      case HISTORY -> HistoryMessage.getDescriptor();
      case CLIENT -> ClientMessage.getDescriptor();
      case PROBE -> ProbeMessage.getDescriptor();
      case ENDORSEMENT -> EndorsementMessage.getDescriptor();
    };
  }

  /** A receiver only counts what it rejects, and a retry can hide the loss. */
  static void checkBounds(int sender, Channel channel, ByteString message) {
    try {
      MessageBounds.getBounds(getType(channel)).checkEncoding(message);
    } catch (InvalidMessageException e) {
      Invariant.BOUNDED_MESSAGES.checkCondition(
          false, "host %d sent on %s: %s", sender, channel, String.valueOf(e.getMessage()));
    }
  }
}
