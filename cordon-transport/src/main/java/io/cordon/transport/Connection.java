package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.TrafficBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges frames over a socket whose handshake is complete. When the peer exceeds a limit, the
 * connection stops reading, so that TCP slows the sender and no message is lost.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  /** After this many messages, the other connections get their turn. */
  static final int MAX_MESSAGES_PER_TURN = 128;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final long THROTTLE_DELAY_MS = 20;
  private static final long LARGE_FRAME_TIMEOUT_MS = 30_000;
  private static final int MAX_WRITE_BYTES = 64 << 10;

  /** A socket read counts as at least this long, and each message explains two such reads. */
  private static final int MIN_READ_BYTES = 1 << 10;

  /** Exceeds what can be read ahead of the decoder. */
  private static final int MAX_OVERHEAD_BYTES = 512 << 10;

  interface Listener {
    void onMessage(Channel channel, ByteString message);

    void onClosed(Connection connection);

    /** Charges for the next message, and returns the time that must pass before it is read. */
    default long admitMessage(int byteCount) {
      return 0;
    }

    /** Charges for packets and padding that the messages' sizes do not explain. */
    default void chargeCost(long costBytes) {}
  }

  private final IoLoop loop;
  private final SocketChannel socket;
  private final ConnectionLimits limits;
  private final TransportCounters counters;
  private final Listener listener;
  private final FrameDecoder decoder;
  private final OutboundQueue outbound;
  private final Queue<ByteBuf> input = new ArrayDeque<>();
  private final long establishedAtMs = IoLoop.getMonotonicTimeMs();
  private int turnMessageCount;
  private long overheadBytes;
  private long admissionDelayMs;

  /** Identifies the current wait for credit, or is null. */
  private @Nullable Object creditWait;

  private boolean readingPaused;
  private boolean frameTimerScheduled;
  private boolean flushScheduled;
  private boolean closed;

  Connection(
      IoLoop loop,
      SocketChannel socket,
      ConnectionLimits limits,
      TransportCounters counters,
      Listener listener) {
    this.loop = loop;
    this.socket = socket;
    this.limits = limits;
    this.counters = counters;
    this.listener = listener;
    this.decoder = new FrameDecoder(limits, listener::onMessage, this::admitMessage);
    this.outbound = new OutboundQueue(limits);
    socket.pipeline().addFirst(new CiphertextMeter()).addLast(this);
  }

  long getAgeMs() {
    return IoLoop.getMonotonicTimeMs() - establishedAtMs;
  }

  /** Queues a message for the end of this loop iteration. Returns false if it was dropped. */
  boolean sendMessage(Channel channel, ByteString message) {
    if (closed || !outbound.offerMessage(channel, message)) {
      counters.droppedMessages().accept(1);
      return false;
    }
    counters.sentMessages().accept(1);
    scheduleFlush();
    return true;
  }

  /** Discards unsent and undelivered messages. */
  void close() {
    if (closed) {
      return;
    }
    closed = true;
    outbound.clear();
    decoder.reset();
    input.forEach(ByteBuf::release);
    input.clear();
    // Closing below the TLS handler does not wait for a peer that has stopped reading.
    ChannelHandlerContext firstContext = socket.pipeline().firstContext();
    if (firstContext != null) {
      firstContext.close();
    }
    listener.onClosed(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (closed) {
      ((ByteBuf) bytes).release();
      return;
    }
    int byteCount = ((ByteBuf) bytes).readableBytes();
    addOverhead(-byteCount - byteCount / 16);
    input.add((ByteBuf) bytes);
    if (!readingPaused) {
      processInput();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    turnMessageCount = 0;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (socket.isWritable() && !outbound.isEmpty()) {
      loop.defer(this::scheduleFlush);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause.getCause() instanceof IOException) {
      LOG.atDebug()
          .addKeyValue("address", socket.remoteAddress())
          .addKeyValue("reason", cause.toString())
          .log("connection failed");
    } else {
      LOG.atError()
          .addKeyValue("address", socket.remoteAddress())
          .setCause(cause)
          .log("connection failed");
    }
    close();
  }

  private void processInput() {
    try {
      while (!input.isEmpty() && !readingPaused) {
        processFirstBuffer();
      }
    } catch (InvalidMessageException e) {
      rejectPeer(String.valueOf(e.getMessage()));
    }
    if (decoder.hasReservation() && !frameTimerScheduled) {
      frameTimerScheduled = true;
      loop.schedule(LARGE_FRAME_TIMEOUT_MS, this::checkFrameTimeout);
    }
  }

  private void processFirstBuffer() throws InvalidMessageException {
    if (!limits.inboundRate().hasCredit()) {
      throttleReading();
      return;
    }
    if (turnMessageCount >= MAX_MESSAGES_PER_TURN) {
      pauseReading();
      loop.executeAfterIteration(() -> loop.defer(this::resumeReading));
      return;
    }
    switch (decoder.decodeFrame(input.element())) {
      case DELIVERED -> {
        turnMessageCount++;
        counters.receivedMessages().accept(1);
        limits.inboundRate().chargeBytes(RateLimit.MESSAGE_COST_BYTES);
      }
      case NEEDS_MEMORY -> {
        throttleReading();
        return;
      }
      case NEEDS_CREDIT -> {
        waitForCredit();
        return;
      }
      case NEEDS_INPUT -> {}
    }
    // The listener can have closed this connection, which empties the queue.
    if (!input.isEmpty() && !input.element().isReadable()) {
      input.remove().release();
    }
  }

  private boolean admitMessage(int byteCount) {
    addOverhead(-2 * MIN_READ_BYTES);
    admissionDelayMs = listener.admitMessage(byteCount);
    return admissionDelayMs == 0;
  }

  private void waitForCredit() {
    Object wait = new Object();
    creditWait = wait;

    pauseReading();
    loop.schedule(admissionDelayMs, () -> endCreditWait(wait));
  }

  /** Reads the message that waits for its domain's budget, if there is one. */
  void cancelCreditWait() {
    if (creditWait instanceof Object wait) {
      loop.defer(() -> endCreditWait(wait));
    }
  }

  private void endCreditWait(Object wait) {
    if (wait.equals(creditWait)) {
      creditWait = null;
      resumeReading();
    }
  }

  private void addOverhead(long byteCount) {
    overheadBytes = Math.max(0, overheadBytes + byteCount);
    if (overheadBytes > MAX_OVERHEAD_BYTES) {
      listener.chargeCost(overheadBytes / MIN_READ_BYTES * TrafficBudget.MESSAGE_COST_BYTES);
      overheadBytes = 0;
      // Without this, a peer could pad or trickle one frame for ever.
      admissionDelayMs = listener.admitMessage(0);
      if (admissionDelayMs > 0 && !readingPaused) {
        waitForCredit();
      }
    }
  }

  private void throttleReading() {
    counters.throttledReads().accept(1);
    pauseReading();
    loop.schedule(THROTTLE_DELAY_MS, this::resumeReading);
  }

  private void pauseReading() {
    readingPaused = true;
    socket.config().setAutoRead(false);
  }

  private void resumeReading() {
    readingPaused = false;
    turnMessageCount = 0;
    processInput();
    if (!readingPaused && !closed) {
      turnMessageCount = 0;
      socket.config().setAutoRead(true);
    }
  }

  private void checkFrameTimeout() {
    long remainingMs = LARGE_FRAME_TIMEOUT_MS - decoder.getReservationAgeMs();
    frameTimerScheduled = decoder.hasReservation();
    if (remainingMs <= 0) {
      rejectPeer("a frame was incomplete after " + LARGE_FRAME_TIMEOUT_MS + " ms");
    } else if (frameTimerScheduled) {
      loop.schedule(remainingMs, this::checkFrameTimeout);
    }
  }

  private void rejectPeer(String reason) {
    counters.rejectedConnections().accept(1);
    LOG.atDebug()
        .addKeyValue("address", socket.remoteAddress())
        .addKeyValue("reason", reason)
        .log("connection rejected");
    close();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.executeAfterIteration(this::flushFrames);
    }
  }

  private void flushFrames() {
    flushScheduled = false;
    if (outbound.isEmpty() || !socket.isWritable()) {
      return;
    }
    do {
      int capacity = (int) Math.min(MAX_WRITE_BYTES, outbound.getQueuedBytes());
      ByteBuf buffer = socket.alloc().directBuffer(capacity, capacity);
      outbound.writeFrames(buffer);
      counters.sentBytes().accept(buffer.readableBytes());
      socket.write(buffer);
    } while (!outbound.isEmpty() && socket.isWritable());
    counters.flushes().accept(1);
    socket.flush();
  }

  /** Charges bytes before decryption, so that TLS padding is not free. */
  private final class CiphertextMeter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      int byteCount = ((ByteBuf) bytes).readableBytes();
      limits.inboundRate().chargeBytes(byteCount);
      counters.receivedBytes().accept(byteCount);
      addOverhead(Math.max(byteCount, MIN_READ_BYTES));
      context.fireChannelRead(bytes);
    }
  }
}
