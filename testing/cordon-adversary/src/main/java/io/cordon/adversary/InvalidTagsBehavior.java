package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;

/** Forwards its clients' requests with session tags that are random, or have the wrong length. */
record InvalidTagsBehavior(AttackContext attack) implements Behavior {
  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.REPLICA || !attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, message);
      return;
    }
    ReplicaMessage.Builder frame = Frames.parseReplicaMessage(message).toBuilder().clearBatchTags();
    for (Batch batch : frame.getBatchesList()) {
      int byteCount = batch.getRequestsCount() * SessionKeys.TAG_BYTES;
      frame.addBatchTags(attack.drawBytes(byteCount + attack.getRandom().nextInt(2)));
      attack.countAction("tags_forged", batch.getRequestsCount());
    }
    next.acceptMessage(host, channel, frame.build().toByteString());
  }
}
