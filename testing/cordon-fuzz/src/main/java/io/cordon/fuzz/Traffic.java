package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.node.proto.FeedMessage;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A bounded sample of the messages of one simulation, and the values of their fields. */
final class Traffic {
  private static final int MAX_MESSAGES_PER_SHAPE = 8;

  private final RandomGenerator random;
  private final ValuePool pool = new ValuePool();
  private final Map<Channel, Map<List<FieldDescriptor>, List<Message>>> samples =
      new EnumMap<>(Channel.class);

  Traffic(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the empty message of what a host receives on {@code channel}. */
  static Message getPrototype(Channel channel) {
    return switch (channel) {
      case CONSENSUS, CATCH_UP, FAILOVER -> ConsensusMessage.getDefaultInstance();
      case FEED -> FeedMessage.getDefaultInstance();
      case SUBMISSION -> Payload.getDefaultInstance();
      case REPLICA -> ReplicaMessage.getDefaultInstance();
      case PROBE -> ProbeMessage.getDefaultInstance();
      case ENDORSEMENT -> EndorsementMessage.getDefaultInstance();
      case TRANSFER -> TransferMessage.getDefaultInstance();
      case EVIDENCE -> RelayMessage.getDefaultInstance();
      case HISTORY -> HistoryMessage.getDefaultInstance();
      case CLIENT -> ClientMessage.getDefaultInstance();
    };
  }

  ValuePool getPool() {
    return pool;
  }

  /**
   * Samples by the set of top-level fields, so that frequent messages do not displace rare ones.
   */
  void recordMessage(Channel channel, ByteString bytes) {
    if (!(MessageMutator.decodeMessage(getPrototype(channel), bytes) instanceof Message message)) {
      return;
    }
    List<Message> messages =
        samples
            .computeIfAbsent(channel, _ -> new LinkedHashMap<>())
            .computeIfAbsent(List.copyOf(message.getAllFields().keySet()), _ -> new ArrayList<>());
    if (messages.size() < MAX_MESSAGES_PER_SHAPE) {
      messages.add(message);
      pool.addMessage(message);
    } else if (random.nextInt(16) == 0) {
      messages.set(random.nextInt(messages.size()), message);
      pool.addMessage(message);
    }
  }

  /** Returns a recorded message, or the empty one, from which the mutator builds any other. */
  Message drawMessage(Channel channel) {
    var shapes = samples.get(channel);
    return shapes == null || random.nextInt(8) == 0
        ? getPrototype(channel)
        : ByteMutator.drawElement(
            random, ByteMutator.drawElement(random, List.copyOf(shapes.values())));
  }
}
