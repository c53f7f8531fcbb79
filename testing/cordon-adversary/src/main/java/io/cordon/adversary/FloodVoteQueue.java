package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;

/**
 * Puts the votes for all batches of {@link HostileProposer} in one queue of the validator. They
 * then get only the part of the vote quota that the domain does not need to stay a timely member.
 */
final class FloodVoteQueue implements Behavior {
  private static final long QUEUE_KEY = Long.MAX_VALUE;
  private static final int MAX_BATCHES = 4096;

  private final LruCache<ByteString, Boolean> floodDigests = new LruCache<>(MAX_BATCHES);

  /** A node's own proposer always sends session tags. */
  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA) {
      ReplicaMessage decoded = Frames.parseReplicaMessage(message);
      if (decoded.getBatchTagsCount() == 0) {
        decoded
            .getBatchesList()
            .forEach(batch -> floodDigests.put(MessageDigests.hashBatch(batch), true));
      }
    }
    next.acceptMessage(host, channel, message);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, message);
      return;
    }
    Payload.Builder payload = Frames.parsePayload(message).toBuilder();
    for (Vote.Builder vote : payload.getVotesBuilderList()) {
      if (floodDigests.get(vote.getBatchDigest()) != null) {
        vote.setQueueKey(QUEUE_KEY);
      }
    }
    next.acceptMessage(host, channel, payload.build().toByteString());
  }
}
