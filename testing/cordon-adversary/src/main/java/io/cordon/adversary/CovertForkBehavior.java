package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Channel;
import java.util.function.Consumer;

/**
 * Certifies the state of a {@link ForkedService} and tries to leave no evidence. Correct members
 * get none of its wrong headers, and clients only those whose previous root is wrong too.
 */
record CovertForkBehavior(AttackContext attack) implements Behavior {
  /** Lets the compromised hosts catch up first. */
  private static final long FORK_DELAY_MS = 2_300;

  /** By then the previous root of a header is wrong too. */
  private static final long DIVERGENCE_DELAY_MS = 700;

  @Override
  public ServiceResolver wrapServices(ServiceResolver services) {
    return ForkedService.wrapServices(services, attack, FORK_DELAY_MS);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA
        && attack.isCorrectHost(host)
        && attack.getView().getLogTimeMs() >= getForkTimeMs()) {
      int headerCount = Frames.parseReplicaMessage(message).getHeadersCount();
      attack.countAction("headers_withheld", headerCount);
      attack.countAction("results_withheld", headerCount);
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
    } else {
      attack.countAction("results_withheld", 1);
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
