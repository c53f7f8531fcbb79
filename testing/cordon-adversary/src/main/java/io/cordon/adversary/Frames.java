package io.cordon.adversary;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Decodes and alters the frames that the node inside a compromised host sends. */
final class Frames {
  private Frames() {}

  static Payload parsePayload(ByteString message) {
    return Messages.parseTrusted(Payload.parser(), message);
  }

  static ReplicaMessage parseReplicaMessage(ByteString message) {
    return Messages.parseTrusted(ReplicaMessage.parser(), message);
  }

  /** Returns {@code defaultInstance} for a malformed frame, which a fuzzer can send. */
  @SuppressWarnings("unchecked") // A message's parser returns that message's type.
  static <T extends Message> T parseOrDefault(T defaultInstance, ByteString message) {
    try {
      return (T) Messages.parseMessage(defaultInstance.getParserForType(), message);
    } catch (InvalidMessageException _) {
      return defaultInstance;
    }
  }

  static ProbeMessage parseProbeMessage(ByteString message) {
    return Messages.parseTrusted(ProbeMessage.parser(), message);
  }

  static ConsensusMessage parseConsensusMessage(ByteString message) {
    return Messages.parseTrusted(ConsensusMessage.parser(), message);
  }

  static BlockHeader parseBlockHeader(ByteString block) {
    return Messages.parseTrusted(EncodedBlock.parser(), block).getSignedHeader().getHeader();
  }

  /** Returns {@code message} without the headers of the replica ids that {@code filter} selects. */
  static ByteString removeHeaders(Channel channel, ByteString message, LongPredicate filter) {
    Predicate<SignedHeader> isKept = header -> !filter.test(header.getSignature().getReplicaId());
    if (channel == Channel.REPLICA) {
      ReplicaMessage original = parseReplicaMessage(message);
      return original.toBuilder()
          .clearHeaders()
          .addAllHeaders(original.getHeadersList().stream().filter(isKept).toList())
          .build()
          .toByteString();
    }
    if (channel != Channel.PROBE) {
      return message;
    }
    ProbeMessage.Builder probe = parseProbeMessage(message).toBuilder();
    for (Answer.Builder answer : probe.getAnswersBuilderList()) {
      List<SignedHeader> headers = answer.getHeadersList().stream().filter(isKept).toList();
      answer.clearHeaders().addAllHeaders(headers);
    }
    // The host's own witness would relay them.
    List<SignedHeader> relayed = probe.getRelayedHeadersList().stream().filter(isKept).toList();
    return probe.clearRelayedHeaders().addAllRelayedHeaders(relayed).build().toByteString();
  }

  static SignedHeader invalidateSignature(SignedHeader signed) {
    SignedHeader.Builder altered = signed.toBuilder();
    altered.getSignatureBuilder().setSignature(flipLastBit(signed.getSignature().getSignature()));
    return altered.build();
  }

  /** Flips the last bit, which in most encodings leaves a well-formed value. */
  static ByteString flipLastBit(ByteString value) {
    byte[] bytes = value.isEmpty() ? new byte[1] : value.toByteArray();
    bytes[bytes.length - 1] ^= 1;
    return ByteString.copyFrom(bytes);
  }
}
