package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import java.util.function.Consumer;

/**
 * Certifies the state of a {@link ForkedService} and tries to leave no evidence. A proof needs a
 * signed header with a correct root from the log, so the host posts no more of them: its earlier
 * checkpoint headers have invalid signatures, and it accepts purgatory instead of answering a
 * challenge for one. It withholds its first wrong headers, whose previous root can still be
 * correct.
 */
record CovertForkBehavior(AttackContext attack) implements Behavior {
  /** The log has dropped the last validly signed checkpoint, and no challenge is overdue yet. */
  private static final long FORK_DELAY_MS = 2_300;

  /** By then the previous root of a header is wrong too. */
  private static final long DIVERGENCE_DELAY_MS = 700;

  @Override
  public ServiceResolver wrapServices(ServiceResolver services) {
    return ForkedService.wrapServices(services, attack, FORK_DELAY_MS);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      Payload original = Frames.parsePayload(message);
      Payload.Builder altered = original.toBuilder().clearHeaders();
      original.getHeadersList().forEach(header -> addHeader(altered, header));
      next.acceptMessage(host, channel, altered.build().toByteString());
    } else if (channel == Channel.REPLICA
        && attack.isCorrectHost(host)
        && attack.getView().getLogTimeMs() >= getForkTimeMs()) {
      next.acceptMessage(
          host,
          channel,
          Frames.parseReplicaMessage(message).toBuilder().clearHeaders().build().toByteString());
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  /** Clients forward receipts to correct members, so only wrong previous roots may reach them. */
  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    long logTimeMs = getLogTimeMs(reply.getReceipt().getHeader());
    if (!reply.hasReceipt() || logTimeMs < getForkTimeMs() || isDiverged(logTimeMs)) {
      next.accept(message);
    }
  }

  private void addHeader(Payload.Builder payload, SignedHeader signed) {
    ResultHeader header = signed.getHeader();
    if (isDiverged(getLogTimeMs(header))) {
      payload.addHeaders(signed);
    } else if (getLogTimeMs(header) < getForkTimeMs()) {
      attack.countAction("signatures_invalidated", 1);
      payload.addHeaders(Frames.invalidateSignature(signed));
    } else {
      attack.countAction("headers_withheld", 1);
    }
  }

  private boolean isDiverged(long logTimeMs) {
    return logTimeMs >= getForkTimeMs() + DIVERGENCE_DELAY_MS;
  }

  private long getForkTimeMs() {
    return attack.coalition().getStartTimeMs() + FORK_DELAY_MS;
  }

  private long getLogTimeMs(ResultHeader header) {
    return attack.observations().findEntry(header.getOrderHash()) instanceof OrderEntry entry
        ? entry.getLogTimeMs()
        : 0;
  }
}
