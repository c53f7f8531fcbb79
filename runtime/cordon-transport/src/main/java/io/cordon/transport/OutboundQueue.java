package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;

/** A bounded queue of frames. It holds references, so a broadcast message is stored once. */
final class OutboundQueue {
  /** A queue this short ignores the shared budget, so stalled connections cannot starve it. */
  private static final int GUARANTEED_BYTES = 128 << 10;

  /** The heap that a queued frame needs beyond its message. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private record Frame(Channel channel, ByteString message, long sequenceNumber) {}

  private final ConnectionLimits limits;
  private final Queue<Frame> frames = new ArrayDeque<>();
  private long queuedBytes;

  /** The bytes of the first frame's message that were written, or -1 before its header. */
  private int writtenBytes = -1;

  OutboundQueue(ConnectionLimits limits) {
    this.limits = limits;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** Returns an upper bound of the bytes that {@link #writeFrames} has yet to write. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Orders the queues of one budget by the age of their first messages. Empty queues are last. */
  long getFirstSequenceNumber() {
    return frames.isEmpty() ? Long.MAX_VALUE : frames.element().sequenceNumber();
  }

  /** Returns whether {@code message} fits in this queue but not in the shared budget. */
  boolean exceedsSharedBudget(ByteString message) {
    long costBytes = getCostBytes(message);
    return queuedBytes + costBytes <= limits.maxQueuedBytes()
        && !limits.outboundBudget().hasCapacity(costBytes);
  }

  /** Returns false if the queue is full. */
  boolean offerMessage(Channel channel, ByteString message) {
    long newBytes = queuedBytes + getCostBytes(message);
    if (newBytes > limits.maxQueuedBytes()
        || (newBytes > GUARANTEED_BYTES && exceedsSharedBudget(message))) {
      return false;
    }
    frames.add(new Frame(channel, message, limits.outboundBudget().getReservationCount()));
    queuedBytes = newBytes;
    limits.outboundBudget().reserveBytes(getCostBytes(message));
    return true;
  }

  /** Removes every message, in order, and passes it to {@code consumer}. */
  void drainMessages(BiConsumer<Channel, ByteString> consumer) {
    while (!frames.isEmpty()) {
      Frame frame = removeFirstFrame();
      consumer.accept(frame.channel(), frame.message());
    }
  }

  /** Removes every message, and returns their number. */
  int discardMessages() {
    int messageCount = frames.size();
    drainMessages((_, _) -> {});
    return messageCount;
  }

  /**
   * Fills {@code output}, and returns the number of messages that end in it. A message that does
   * not fit is continued by the next call.
   */
  int writeFrames(ByteBuf output) {
    int initialCount = frames.size();
    while (!frames.isEmpty() && output.writableBytes() >= FrameDecoder.HEADER_BYTES) {
      Frame frame = frames.element();
      int messageBytes = frame.message().size();
      if (writtenBytes < 0) {
        output.writeInt(messageBytes).writeByte(frame.channel().getWireId());
        writtenBytes = 0;
      }
      int count = Math.min(output.writableBytes(), messageBytes - writtenBytes);
      frame
          .message()
          .substring(writtenBytes, writtenBytes + count)
          .copyTo(output.nioBuffer(output.writerIndex(), count));
      output.writerIndex(output.writerIndex() + count);
      writtenBytes += count;
      if (writtenBytes == messageBytes) {
        removeFirstFrame();
      }
    }
    return initialCount - frames.size();
  }

  private static long getCostBytes(ByteString message) {
    return (long) FRAME_OVERHEAD_BYTES + message.size();
  }

  private Frame removeFirstFrame() {
    Frame frame = frames.remove();
    writtenBytes = -1;
    queuedBytes -= getCostBytes(frame.message());
    limits.outboundBudget().releaseBytes(getCostBytes(frame.message()));
    return frame;
  }
}
