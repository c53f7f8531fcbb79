package io.cordon.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.runtime.Channel;
import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into messages, with one copy of each. A frame is a 32-bit message length, an
 * 8-bit channel id and the message. The header is checked before any memory is allocated. A header
 * of zeros is a keep-alive.
 */
final class FrameDecoder {
  static final int HEADER_BYTES = 5;

  /** Messages up to this size need no reservation, so stalled connections cannot block them. */
  static final int UNRESERVED_BYTES = 32 << 10;

  private static final int KEEP_ALIVE_BURST = 16;
  private static final Channel[] CHANNELS = Channel.values();

  enum Progress {
    DELIVERED,
    NEEDS_INPUT,
    NEEDS_MEMORY
  }

  private final ConnectionLimits limits;
  private final BiConsumer<Channel, ByteString> receiver;
  private final long creationTimeMs = IoLoop.getMonotonicTimeMs();
  private long keepAliveCount;
  private long header;
  private int headerByteCount;
  private byte @Nullable [] message;
  private int messageByteCount;
  private int reservedBytes;
  private long reservationTimeMs;

  FrameDecoder(ConnectionLimits limits, BiConsumer<Channel, ByteString> receiver) {
    this.limits = limits;
    this.receiver = receiver;
  }

  /** Consumes the rest of the current header. Returns its channel, or null if it is incomplete. */
  @Nullable Channel decodeHeader(ByteBuf input) throws InvalidMessageException {
    while (headerByteCount < HEADER_BYTES) {
      if (!input.isReadable()) {
        return null;
      }
      header = header << Byte.SIZE | input.readUnsignedByte();
      if (++headerByteCount == HEADER_BYTES && header == 0) {
        skipKeepAlive();
      }
    }
    return findChannel((int) (header & 0xff));
  }

  long getKeepAliveCount() {
    return keepAliveCount;
  }

  /** The rate is limited, because the scheduler does not charge for keep-alives. */
  private void skipKeepAlive() throws InvalidMessageException {
    headerByteCount = 0;
    long ageSeconds = (IoLoop.getMonotonicTimeMs() - creationTimeMs) / 1_000;
    if (++keepAliveCount > KEEP_ALIVE_BURST + ageSeconds) {
      throw new InvalidMessageException(
          "%d keep-alives arrived in %d s", keepAliveCount, ageSeconds);
    }
  }

  /** Consumes {@code input} up to the end of at most one frame. */
  Progress decodeFrame(ByteBuf input) throws InvalidMessageException {
    Channel channel = decodeHeader(input);
    if (channel == null) {
      return Progress.NEEDS_INPUT;
    }
    if (message == null) {
      int length = checkLength(channel, header >>> Byte.SIZE);
      if (!tryReserve(length)) {
        return Progress.NEEDS_MEMORY;
      }
      message = new byte[length];
    }
    int count = Math.min(input.readableBytes(), message.length - messageByteCount);
    input.readBytes(message, messageByteCount, count);
    messageByteCount += count;
    if (messageByteCount < message.length) {
      return Progress.NEEDS_INPUT;
    }
    ByteString completeMessage = UnsafeByteOperations.unsafeWrap(message);
    reset();
    receiver.accept(channel, completeMessage);
    return Progress.DELIVERED;
  }

  /** Returns for how long the current frame has held shared memory, or 0 if it holds none. */
  long getReservationAgeMs() {
    return reservedBytes == 0 ? 0 : IoLoop.getMonotonicTimeMs() - reservationTimeMs;
  }

  boolean hasReservation() {
    return reservedBytes > 0;
  }

  /** Discards the current frame and releases its memory. */
  void reset() {
    limits.inboundBudget().releaseBytes(reservedBytes);
    reservedBytes = 0;
    header = 0;
    headerByteCount = 0;
    message = null;
    messageByteCount = 0;
  }

  /** A reservation covers a whole message, so connections that share a budget cannot deadlock. */
  private boolean tryReserve(int length) {
    if (length <= UNRESERVED_BYTES) {
      return true;
    }
    // A message above the budget takes all of it, and so arrives alone.
    int byteCount = (int) Math.min(length, limits.inboundBudget().getLimitBytes());
    if (!limits.inboundBudget().hasCapacity(byteCount)) {
      return false;
    }
    limits.inboundBudget().reserveBytes(byteCount);
    reservedBytes = byteCount;
    reservationTimeMs = IoLoop.getMonotonicTimeMs();
    return true;
  }

  private int checkLength(Channel channel, long length) throws InvalidMessageException {
    int maxBytes = limits.maxInboundBytes().applyAsInt(channel);
    if (maxBytes == ConnectionLimits.FORBIDDEN) {
      throw new InvalidMessageException("channel %s is not allowed on this connection", channel);
    }
    if (length > maxBytes) {
      throw new InvalidMessageException(
          "%s message has %d bytes, the limit is %d", channel, length, maxBytes);
    }
    if (!limits.inboundSizeCheck().test((int) length)) {
      throw new InvalidMessageException(
          "%s message of %d bytes was not requested", channel, length);
    }
    return (int) length;
  }

  private static Channel findChannel(int wireId) throws InvalidMessageException {
    for (Channel channel : CHANNELS) {
      if (channel.getWireId() == wireId) {
        return channel;
      }
    }
    throw new InvalidMessageException("channel id %d is unknown", wireId);
  }
}
