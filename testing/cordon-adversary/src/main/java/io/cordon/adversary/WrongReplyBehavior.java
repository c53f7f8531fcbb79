package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Signs wrong results. Correct hosts get headers, and the log reports, with wrong roots, the same
 * from every colluder. Clients get an altered result, signed with every key of the group that the
 * coalition has, so the receipt verifies if the group is captured.
 *
 * <p>The node inside executes correctly; {@link ForkBehavior} has a wrong state.
 */
final class WrongReplyBehavior implements Behavior {
  private final AttackContext attack;

  WrongReplyBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA && !attack.coalition().containsHost(host)) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      List<SignedHeader> headers = forgeHeaders(original.getHeadersList());
      next.acceptMessage(
          host,
          channel,
          original.toBuilder().clearHeaders().addAllHeaders(headers).build().toByteString());
    } else if (channel == Channel.SUBMISSION) {
      Payload.Builder forged = Frames.parsePayload(message).toBuilder();
      for (CheckpointReport.Builder report : forged.getCheckpointReportsBuilderList()) {
        report.setStateRoot(Digests.computeDigest(Purpose.RESULT, report.getStateRoot()));
      }
      next.acceptMessage(host, channel, forged.build().toByteString());
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    next.accept(
        reply.hasReceipt()
            ? reply.toBuilder()
                .setReceipt(new ReceiptForger(attack).forgeReceipt(reply.getReceipt()))
                .build()
                .toByteString()
            : message);
  }

  private List<SignedHeader> forgeHeaders(List<SignedHeader> headers) {
    List<ResultHeaders.Unsigned> forged = new ArrayList<>();
    for (SignedHeader signed : headers) {
      ResultHeader header = signed.getHeader();
      forged.add(
          new ResultHeaders.Unsigned(
              signed.getSignature().getReplicaId(),
              header.toBuilder()
                  .setStateRoot(Digests.computeDigest(Purpose.RESULT, header.getStateRoot()))
                  .setResultsRoot(Digests.computeDigest(Purpose.RESULT, header.getResultsRoot()))
                  .build()));
    }
    attack.countAction("headers_forged", forged.size());
    return ResultHeaders.signHeaders(attack.host().signer(), attack.host().host(), forged);
  }
}
