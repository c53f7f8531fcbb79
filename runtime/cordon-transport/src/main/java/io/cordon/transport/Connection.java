package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostScheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
 * Exchanges frames over a socket whose handshake is complete. Each inbound message is decoded and
 * delivered in a task of the {@link InboundScheduler}. While that task waits, the connection stops
 * reading, so that TCP slows the sender and no message is lost.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final long MEMORY_RETRY_DELAY_MS = 20;
  private static final long LARGE_FRAME_TIMEOUT_MS = 30_000;
  private static final int MAX_WRITE_BYTES = 64 << 10;
  private static final int MAX_READ_AHEAD_BYTES = 64 << 10;

  /** A socket read counts as at least this long, and each message explains two such reads. */
  private static final int MIN_READ_BYTES = 1 << 10;

  /** Exceeds what can be read ahead of the decoder. */
  private static final int MAX_OVERHEAD_BYTES = 512 << 10;

  interface Listener {
    void onMessage(Channel channel, ByteString message);

    void onClosed(Connection connection);

    /** While this returns true, the connection starts to decode no further message. */
    default boolean isInputPaused() {
      return false;
    }

    /** Counts a socket buffer until the returned action runs. It may close the connection. */
    default Runnable reserveBuffer(int byteCount) {
      return () -> {};
    }
  }

  private record InputBuffer(ByteBuf bytes, Runnable releaseAction) {
    void releaseBuffer() {
      bytes.release();
      releaseAction.run();
    }
  }

  private final IoLoop loop;
  private final SocketChannel socket;
  private final InboundScheduler scheduler;
  private final TransportCounters counters;
  private final Listener listener;
  private final FrameDecoder decoder;
  private final OutboundQueue outbound;
  private final AcknowledgementMonitor acknowledgements;
  private final KeepAliveMonitor keepAlives = new KeepAliveMonitor();
  private final Queue<InputBuffer> input = new ArrayDeque<>();
  private final long establishedAtMs = IoLoop.getMonotonicTimeMs();

  /** The bytes that were read since {@link #input} was last empty. */
  private long readAheadBytes;

  /** Padding and undersized packets that the sizes of the messages do not explain. */
  private long overheadBytes;

  private long decryptionCostUs;
  private boolean taskPending;

  /** Whether the input of an earlier loop iteration is still not decoded. */
  private boolean backlogged;

  private boolean frameTimerScheduled;
  private boolean keepAliveCheckScheduled;
  private boolean flushScheduled;
  private boolean closed;

  Connection(
      IoLoop loop,
      SocketChannel socket,
      ConnectionLimits limits,
      InboundScheduler scheduler,
      TransportCounters counters,
      Listener listener) {
    this.loop = loop;
    this.socket = socket;
    this.scheduler = scheduler;
    this.counters = counters;
    this.listener = listener;
    this.decoder = new FrameDecoder(limits, this::deliverMessage);
    this.outbound = new OutboundQueue(limits);
    this.acknowledgements = new AcknowledgementMonitor(loop, socket, this::close);
    socket.pipeline().addFirst(new CiphertextMeter()).addLast(this);
  }

  long getAgeMs() {
    return IoLoop.getMonotonicTimeMs() - establishedAtMs;
  }

  /** Returns whether input waits for the scheduler. */
  boolean hasPendingInput() {
    return taskPending;
  }

  /** Closes with a reset, so that the kernel delivers no buffered data afterwards. */
  void abort() {
    if (socket.isActive()) {
      socket.config().setSoLinger(0);
    }
    close();
  }

  OutboundQueue getOutboundQueue() {
    return outbound;
  }

  /** Queues a message for the end of this loop iteration. Returns false if it was dropped. */
  boolean sendMessage(Channel channel, ByteString message) {
    if (closed || !outbound.offerMessage(channel, message)) {
      counters.droppedMessages().accept(1);
      return false;
    }
    counters.sentMessages().accept(1);
    keepAlives.onMessageQueued();
    scheduleKeepAliveCheck();
    scheduleFlush();
    return true;
  }

  /** Discards unsent and undelivered messages. */
  void close() {
    if (closed) {
      return;
    }
    closed = true;
    counters.droppedMessages().accept(outbound.discardMessages());
    counters.closedConnections().accept(1);
    decoder.reset();
    input.forEach(InputBuffer::releaseBuffer);
    input.clear();
    closeSocket();
    listener.onClosed(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    InputBuffer buffer =
        new InputBuffer((ByteBuf) bytes, listener.reserveBuffer(((ByteBuf) bytes).capacity()));
    if (closed) {
      buffer.releaseBuffer();
      return;
    }
    int byteCount = buffer.bytes().readableBytes();
    addOverhead(-byteCount - byteCount / 16);
    input.add(buffer);
    readAheadBytes += byteCount;
    submitNextTask();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (socket.isWritable() && !outbound.isEmpty()) {
      loop.defer(this::scheduleFlush);
    }
  }

  /** The messages that arrived before the end of the stream are still delivered. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!taskPending || loop.isClosing()) {
      close();
    }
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
    closeSocket();
  }

  /** Closing below the TLS handler does not wait for a peer that has stopped reading. */
  private void closeSocket() {
    ChannelHandlerContext firstContext = socket.pipeline().firstContext();
    if (firstContext != null) {
      firstContext.close();
    }
  }

  private void submitNextTask() {
    if (taskPending || closed) {
      return;
    }
    try {
      if (overheadBytes > MAX_OVERHEAD_BYTES) {
        taskPending = true;
        scheduleKeepAliveCheck();
        scheduler.submitTask(null, this::chargeOverhead);
      } else if (readNextChannel() instanceof Channel channel) {
        submitDecoding(channel);
      } else if (socket.isActive()) {
        backlogged = false;
        readAheadBytes = 0;
        socket.config().setAutoRead(true);
      } else {
        close();
      }
    } catch (InvalidMessageException e) {
      rejectPeer(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the channel of the frame that the input continues, or null if it needs more input. */
  private @Nullable Channel readNextChannel() throws InvalidMessageException {
    Channel channel = null;
    while (channel == null && !input.isEmpty()) {
      channel = decoder.decodeHeader(input.element().bytes());
      releaseConsumedBuffer();
    }
    return channel;
  }

  private void submitDecoding(Channel channel) {
    taskPending = true;
    keepAlives.onMessageProgress();
    scheduleKeepAliveCheck();
    scheduler.submitTask(channel, () -> decodeFrame(channel));
  }

  private long chargeOverhead() {
    long costUs = overheadBytes / MIN_READ_BYTES * HostScheduler.PACKET_COST_US;
    overheadBytes = 0;
    taskPending = false;
    submitNextTask();
    return costUs;
  }

  /** Decodes the available part of one frame. Returns the cost of the reads since the last call. */
  private long decodeFrame(Channel channel) {
    FrameDecoder.Progress progress = FrameDecoder.Progress.NEEDS_INPUT;
    try {
      while (!closed) {
        if (listener.isInputPaused() && socket.isActive() && !decoder.hasReservation()) {
          progress = FrameDecoder.Progress.NEEDS_MEMORY;
          break;
        }
        progress =
            decoder.decodeFrame(input.isEmpty() ? Unpooled.EMPTY_BUFFER : input.element().bytes());
        releaseConsumedBuffer();
        if (progress != FrameDecoder.Progress.NEEDS_INPUT || input.isEmpty()) {
          break;
        }
      }
    } catch (InvalidMessageException e) {
      rejectPeer(String.valueOf(e.getMessage()));
    } catch (RuntimeException | OutOfMemoryError e) {
      // The scheduler's other tasks must still run.
      socket.pipeline().fireExceptionCaught(e);
      close();
    }
    if (progress == FrameDecoder.Progress.NEEDS_MEMORY) {
      counters.throttledReads().accept(1);
      loop.schedule(MEMORY_RETRY_DELAY_MS, () -> submitDecoding(channel));
    } else {
      taskPending = false;
      submitNextTask();
    }
    if (decoder.hasReservation() && !frameTimerScheduled) {
      frameTimerScheduled = true;
      loop.schedule(LARGE_FRAME_TIMEOUT_MS, this::checkFrameTimeout);
    }
    long costUs = decryptionCostUs;
    decryptionCostUs = 0;
    return costUs;
  }

  private void releaseConsumedBuffer() {
    if (!input.isEmpty() && !input.element().bytes().isReadable()) {
      input.remove().releaseBuffer();
    }
  }

  private void deliverMessage(Channel channel, ByteString message) {
    addOverhead(-2 * MIN_READ_BYTES);
    counters.receivedMessages().accept(1);
    listener.onMessage(channel, message);
  }

  private void addOverhead(long byteCount) {
    overheadBytes = Math.max(0, overheadBytes + byteCount);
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

  private void scheduleKeepAliveCheck() {
    if (!keepAliveCheckScheduled && !loop.isClosing()) {
      keepAliveCheckScheduled = true;
      loop.schedule(loop.getKeepAliveIntervalMs(), this::checkKeepAlives);
    }
  }

  private void checkKeepAlives() {
    keepAliveCheckScheduled = false;
    if (closed || !socket.isActive()) {
      return;
    }
    switch (keepAlives.checkConnection(taskPending, !outbound.isEmpty())) {
      case NONE -> {}
      case SEND_KEEP_ALIVE -> sendKeepAlive();
      case CLOSE -> {
        LOG.atInfo().addKeyValue("address", socket.remoteAddress()).log("connection stalled");
        abort();
      }
    }
    if (keepAlives.needsCheck() || taskPending) {
      scheduleKeepAliveCheck();
    }
  }

  private void sendKeepAlive() {
    if (socket.isWritable()) {
      socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[FrameDecoder.HEADER_BYTES]));
      keepAlives.onBytesWritten();
      acknowledgements.onDataWritten();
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
      int messageCount = outbound.writeFrames(buffer);
      counters.sentBytes().accept(buffer.readableBytes());
      Runnable releaseAction = listener.reserveBuffer(capacity);
      socket
          .write(buffer)
          .addListener(
              write -> {
                releaseAction.run();
                if (write.isSuccess()) {
                  acknowledgements.onDataWritten();
                } else {
                  counters.droppedMessages().accept(messageCount);
                }
              });
    } while (!outbound.isEmpty() && socket.isWritable());
    counters.flushes().accept(1);
    keepAlives.onBytesWritten();
    socket.flush();
  }

  /** Measures bytes and time before decryption, so that TLS padding is not free. */
  private final class CiphertextMeter extends PausableReader {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      int byteCount = ((ByteBuf) bytes).readableBytes();
      long keepAliveCount = decoder.getKeepAliveCount();
      keepAlives.onBytesRead();
      addOverhead(Math.max(byteCount, MIN_READ_BYTES));
      long startUs = loop.getCpuTimeUs();
      context.fireChannelRead(bytes);
      decryptionCostUs += loop.getCpuTimeUs() - startUs;
      submitNextTask();
      if (taskPending || decoder.getKeepAliveCount() == keepAliveCount) {
        counters.receivedBytes().accept(byteCount);
      } else {
        // A keep-alive is no overhead, and no progress of a download.
        addOverhead(-MIN_READ_BYTES);
      }
      if (taskPending && (backlogged || readAheadBytes > MAX_READ_AHEAD_BYTES)) {
        socket.config().setAutoRead(false);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      backlogged = taskPending;
      context.fireChannelReadComplete();
    }
  }
}
