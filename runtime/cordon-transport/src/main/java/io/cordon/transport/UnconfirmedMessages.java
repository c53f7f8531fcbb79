package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the first messages that a link sends after an idle period. The peer may have closed the
 * connection during a partition, which only the reset that answers these messages reveals.
 */
final class UnconfirmedMessages {
  /** A peer's {@link AcknowledgementMonitor} closes a connection no sooner than this. */
  static final long MIN_IDLE_MS = 3_000;

  /** Exceeds the round trip after which the reset arrives. */
  private static final long RETENTION_MS = 1_000;

  private static final int MAX_BYTES = 128 << 10;

  record Message(Channel channel, ByteString bytes) {}

  private final IoLoop loop;
  private final List<Message> messages = new ArrayList<>();
  private long lastActivityMs;
  private int remainingBytes;

  UnconfirmedMessages(IoLoop loop) {
    this.loop = loop;
  }

  /**
   * A peer that crashes can get a kept message twice. Only the channels between domains, whose
   * receivers must tolerate any sender, allow that. A client repeats its own calls.
   */
  void recordSend(Channel channel, ByteString bytes) {
    long nowMs = IoLoop.getMonotonicTimeMs();
    if (nowMs - lastActivityMs >= MIN_IDLE_MS) {
      remainingBytes = MAX_BYTES;
      loop.schedule(RETENTION_MS, this::discardMessages);
    }
    lastActivityMs = nowMs;
    if (remainingBytes > 0 && !channel.isDomainLocal() && channel != Channel.CLIENT) {
      remainingBytes -= FrameDecoder.HEADER_BYTES + bytes.size();
      if (remainingBytes > 0) {
        messages.add(new Message(channel, bytes));
      }
    }
  }

  /** Records a received message or a new connection: the peer's end is open. */
  void recordPeerActivity() {
    lastActivityMs = IoLoop.getMonotonicTimeMs();
    discardMessages();
  }

  /** The retention continues, because the link's second connection can be half-open too. */
  List<Message> takeMessages() {
    List<Message> taken = List.copyOf(messages);
    messages.clear();
    return taken;
  }

  private void discardMessages() {
    messages.clear();
    remainingBytes = 0;
  }
}
